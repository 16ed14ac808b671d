/**
 * Makes each call of a tool a step.
 *
 * A call has one outcome, which is stored before readers or the model get it. They always get the stored one, whatever
 * the SDK makes of the call in a later attempt. So a deploy may drop a tool, or change its schema or its approval.
 *
 * A transform may change a result, so with one the tool's own is a step apart, its effect. That stands in for the tool
 * and for nothing else, and the outcome is what has come out of the transforms (journal 4731).
 */

import { createHash } from "node:crypto";
import { isDeepStrictEqual } from "node:util";

import {
  type ModelMessage,
  type TextStreamPart,
  type TimeoutConfiguration,
  type Tool,
  type ToolCallRepairFunction,
  type ToolResultPart,
  type ToolSet,
  getToolTimeoutMs,
} from "ai";

import { Fail, Postpone, type Turn } from "../turns/attempt.js";
import { isObject } from "./content.js";
import { delegate, originalOf } from "./delegate.js";
import {
  type Outcome,
  denial,
  failure,
  modelOutputOf,
  replay,
  shownOf,
  stateOf,
  success,
} from "./outcomes.js";
import { CUT_SHORT, type CallPart, type ResultPart, TOOL_REQUEST, verdictOf } from "./parts.js";
import { withTimeout } from "./timeouts.js";
import type { Usage } from "./usage.js";

const CHANGED = "The call was not made, since its input has changed after approval was asked for.";
/** An effect is for the transforms, so `toModelOutput` is not asked about it. */
const UNRENDERED: Pick<Tool, "toModelOutput"> = { toModelOutput: () => ({ type: "json", value: null }) };

type Event = TextStreamPart<ToolSet>;
/** What the SDK says has become of a call. */
type Ending = Extract<Event, { type: "tool-result" | "tool-error" }>;
/** A tool that calls others, as in the SDK's code mode, is made anew for them by `bind`. */
type Caller = Tool & { experimental_toolCaller?: { bind?(tools: ToolSet): Tool } };
/**
 * The steps of a call that hold an `Outcome`. `tool` is the call's outcome. With a transform there is also its `effect`,
 * and after an approval what the model is `told` in this turn, which the SDK does not pass through the transforms.
 */
type Kind = "tool" | "effect" | "told";

/** What decides whether a tool runs, and for how long. One that throws after `signal` has aborted has no outcome. */
interface Bounds {
  toolApproval: unknown;
  signal: AbortSignal;
  timeout: TimeoutConfiguration<ToolSet> | undefined;
}

/** The calls of one run. They are numbered in the order of the stored responses, which no attempt changes. */
export class Calls {
  readonly #numbers = new Map<string, number>();
  /** The ids of the calls in the response that is streaming. */
  #expected: readonly string[] = [];
  /** By the steps' names. */
  readonly #outcomes = new Map<string, Promise<Outcome>>();
  /** The calls whose tools the SDK has called in this attempt. */
  readonly #executed = new Set<string>();
  /** The calls that the SDK makes before a round's first response, since they were approved. */
  readonly #resumed = new Set<string>();
  /** The calls whose results have had their outcomes put in their place. */
  readonly #replaced = new Set<string>();
  /** What a tool has thrown to end the attempt. */
  #halt: Fail | Postpone | undefined;

  #hasInexact = false;

  constructor(
    private readonly turn: Turn,
    private readonly run: string,
    private readonly waiting: { timeout?: number },
    private readonly hasTransform: boolean,
    private readonly usage: Usage,
  ) {}

  /** Whether a tool has given a value or an error that a later attempt would get in another form. */
  get hasInexact(): boolean {
    return this.#hasInexact;
  }

  /** Takes note of the calls so far of a response that is not stored yet. */
  expect(ids: readonly string[]): void {
    this.#expected = ids;
  }

  /** Takes note of a call in a stored response. */
  add(id: string): void {
    if (!this.has(id)) this.#numbers.set(id, this.#numbers.size + 1);
    this.#expected = [];
  }

  has(id: string): boolean {
    return this.#numbers.has(id);
  }

  isExecuted(id: string): boolean {
    return this.#executed.has(id);
  }

  /** The name that the step of the call's outcome has, or will have once its response is stored. */
  stepOf(id: string): string | undefined {
    if (this.has(id)) return this.#nameOf("tool", id);
    const coming = this.#expected.filter((it) => !this.has(it)).indexOf(id);
    return coming < 0 ? undefined : `${this.run}/tool-${this.#numbers.size + coming + 1}`;
  }

  /**
   * The SDK's events. It ends some calls while their response is still streaming, such as an invalid one or a
   * provider's own. Those endings are held back until the response is stored, since a later one may have other calls.
   */
  async *onceStored(events: AsyncIterable<Event>): AsyncGenerator<Event, void> {
    const held: Event[] = [];
    let isResponding = false;
    for await (const event of events) {
      const id = endedBy(event);
      if (event.type === "start-step") isResponding = true;
      if (event.type === "finish-step" || (id !== undefined && this.isExecuted(id))) {
        isResponding = false;
        yield* held.splice(0);
      }
      if (id !== undefined && isResponding) held.push(event);
      else yield event;
    }
  }

  /** The tools, with each call as a step. */
  stepped(tools: ToolSet, bounds: Bounds): ToolSet {
    return mapTools(tools, (tool, name) => this.#stepped(name, tool, bounds));
  }

  /** A repair usually asks a model, which would make another call of it in each attempt. */
  steppedRepair(repair: ToolCallRepairFunction<ToolSet>): ToolCallRepairFunction<ToolSet> {
    return (options) => {
      // The call has no number yet, since its response is still streaming.
      const { toolCallId, toolName, input } = options.toolCall;
      const hash = createHash("sha256")
        .update(JSON.stringify([toolCallId, toolName, input]))
        .digest("hex");
      return this.turn.step(`${this.run}/repair-${hash.slice(0, 32)}`, () => repair(options));
    };
  }

  #stepped(name: string, tool: Caller, bounds: Bounds): Tool {
    const [own, caller] = [{} as Partial<Caller>, tool.experimental_toolCaller];
    if (caller?.bind) {
      // The inner calls are in no response, so they are part of the caller's step.
      const bind = (inner: ToolSet) => this.#stepped(name, caller.bind!(mapTools(inner, originalOf)), bounds);
      own.experimental_toolCaller = delegate(caller, { bind });
    }
    if (typeof tool.needsApproval === "function")
      own.needsApproval = this.usage.counting(tool.needsApproval, tool);
    if (tool.execute) {
      own.execute = (input: unknown, options) =>
        this.#execute(name, tool, options.toolCallId, input, bounds, () =>
          withTimeout(getToolTimeoutMs(bounds.timeout, name), options.abortSignal, async (abortSignal) =>
            this.usage.count(() => lastOf(tool.execute!(input, { ...options, abortSignal }))),
          ),
        );
      own.toModelOutput = ({ toolCallId: id, input, output }) =>
        this.#forModel(id, () => success(tool, id, input, output));
    }
    return delegate<Caller>(tool, own);
  }

  /** Gives the SDK the tool's own value or error, or in a later attempt what was stored of it. */
  async #execute(
    name: string,
    tool: Tool,
    id: string,
    input: unknown,
    { signal, toolApproval }: Bounds,
    call: () => unknown,
  ): Promise<unknown> {
    this.#executed.add(id);
    const hasEffect = this.#has("effect", id) || (this.hasTransform && !this.#has("tool", id));
    let live: { output: unknown } | { error: unknown } | undefined;
    // `toolCallConcurrency` may have kept this call in a queue.
    if (this.#halt) throw this.#halt;
    // A transform might not recognise the stored copy, and let it pass. So such a call counts as cut short.
    const effect = this.turn.steps.get(this.#nameOf("effect", id)) as Outcome | undefined;
    this.#hasInexact ||= effect?.isInexact === true;
    if (effect?.isInexact && !this.#has("tool", id)) return this.#repeat(signal, call);
    const outcome = await this.#settle(hasEffect ? "effect" : "tool", id, async () => {
      if (this.#hasChanged(id, name, input)) return denial(CHANGED);
      // A policy that is a function may judge otherwise once the call has had its effect, as if its server dies now.
      const policies = [
        toolApproval,
        (toolApproval as Record<string, unknown> | undefined)?.[name],
        tool.needsApproval,
      ];
      if (policies.some((it) => typeof it === "function"))
        await this.turn.step(this.#nameOf("allowed", id), () => null);
      signal.throwIfAborted();
      try {
        live = { output: await call() };
      } catch (error) {
        // These end the attempt, and say nothing about the call.
        if (error instanceof Postpone || error instanceof Fail) throw (this.#halt = error);
        if (signal.aborted) throw error;
        live = { error };
        return failure(error);
      }
      return success(hasEffect ? UNRENDERED : tool, id, input, live.output);
    });
    this.#hasInexact ||= outcome.isInexact === true;
    if (!live) return replay(outcome);
    if ("error" in live) throw live.error;
    return live.output;
  }

  /** Makes a call again whose effect is stored. Its result is stored only as its outcome. */
  async #repeat(signal: AbortSignal, call: () => unknown): Promise<unknown> {
    signal.throwIfAborted();
    try {
      return await call();
    } catch (error) {
      if (error instanceof Postpone || error instanceof Fail) this.#halt = error;
      throw error;
    }
  }

  async #forModel(id: string, make: () => Outcome | Promise<Outcome>): Promise<ToolResultPart["output"]> {
    const kind = this.#resumed.has(id) && this.#has("effect", id) ? "told" : "tool";
    return modelOutputOf(await this.#conclude(kind, id, make));
  }

  /** The SDK's verdict on a call counts only if it has been told of the call's effect. */
  async #conclude(kind: Kind, id: string, make: () => Outcome | Promise<Outcome>): Promise<Outcome> {
    const effect = await this.#outcomes.get(this.#nameOf("effect", id));
    if (this.#halt && this.isExecuted(id) && !effect && !this.#outcomes.has(this.#nameOf("tool", id)))
      throw this.#halt;
    if (effect && stateOf(effect) === "output-denied") return this.#settle(kind, id, () => effect);
    const isUntold = !this.isExecuted(id) && (this.#has("effect", id) || this.#has("allowed", id));
    return this.#settle(kind, id, isUntold ? () => failure(CUT_SHORT) : make);
  }

  /** The outcome of a call that the SDK has ended, as it does by itself if the input is invalid. */
  ended(ending: Ending, tool: Tool | undefined): Promise<Outcome> {
    return this.#conclude("tool", ending.toolCallId, () =>
      ending.type === "tool-error"
        ? failure(ending.error)
        : success(tool, ending.toolCallId, ending.input, ending.output),
    );
  }

  denied(id: string, reason: string | undefined): Promise<Outcome> {
    return this.#conclude("tool", id, () => denial(reason));
  }

  /** Waits for a person, unless the call has run when it needed no approval. */
  async approval(call: CallPart, reason?: string): Promise<{ approved: boolean; reason?: string }> {
    const [{ id }, name] = [call, this.#nameOf("approval", call.id)];
    if (this.#has("told", id) || !this.#has("tool", id)) this.#resumed.add(id);
    if (
      (["tool", "effect", "allowed"] as const).some((kind) => this.#has(kind, id)) &&
      !this.turn.replies.has(name)
    )
      return { approved: true };
    await this.turn.step(this.#nameOf("asked", id), () => [call.name, call.arguments]);
    if (!this.#hasChanged(id, call.name, call.arguments))
      return verdictOf(await this.turn.wait(name, { ...call, reason }, this.waiting));
    await this.denied(id, CHANGED);
    return { approved: false };
  }

  /** The SDK parses a call anew in each attempt, and a person's approval is only for the input that was shown. */
  #hasChanged(id: string, name: string, input: unknown): boolean {
    const asked = this.turn.steps.get(this.#nameOf("asked", id));
    return asked !== undefined && !isDeepStrictEqual(asked, JSON.parse(JSON.stringify([name, input])));
  }

  /** Waits for the page to run a tool that has no `execute`. */
  async fromPage(call: CallPart, tool: Tool | undefined): Promise<Outcome> {
    if (this.#hasChanged(call.id, call.name, call.arguments)) return this.denied(call.id, CHANGED);
    const prompt = { ...call, type: TOOL_REQUEST };
    const reply = this.#has("tool", call.id)
      ? null
      : await this.turn.wait(this.#nameOf("output", call.id), prompt, this.waiting);
    return this.#settle("tool", call.id, () => {
      if (isObject(reply) && typeof reply.errorText === "string") return failure(reply.errorText);
      if (isObject(reply)) return success(tool, call.id, call.arguments, reply.output);
      return failure("The page has given no result.");
    });
  }

  /** The messages, with the stored outcomes in the place of new results. `prepareStep` may have changed earlier ones. */
  async withOutcomes(messages: ModelMessage[]): Promise<ModelMessage[]> {
    const said = messages.findLastIndex(({ role }) => role !== "tool");
    const stored = async <Each extends { type: string }>(part: Each): Promise<Each> => {
      const { toolCallId: id, output } = part as Each & ToolResultPart;
      if (part.type !== "tool-result" || !this.has(id) || this.#replaced.has(id)) return part;
      this.#replaced.add(id);
      return { ...part, output: await this.#forModel(id, () => ({ forModel: output })) };
    };
    return Promise.all(
      messages.map(async (message, index) =>
        message.role === "tool" && index > said
          ? { ...message, content: await Promise.all(message.content.map(stored)) }
          : message,
      ),
    );
  }

  /** Returns once no tool runs. One that is cut short would run again in the next attempt. */
  async idle(): Promise<void> {
    await Promise.allSettled(this.#outcomes.values());
  }

  storedOutcomeOf(id: string): Outcome | undefined {
    return this.has(id) ? (this.turn.steps.get(this.#nameOf("tool", id)) as Outcome | undefined) : undefined;
  }

  /** A person's refusal stands, even if the tool needs no approval any more. */
  #settle(kind: Kind, id: string, make: () => Outcome | Promise<Outcome>): Promise<Outcome> {
    const name = this.#nameOf(kind, id);
    if (!this.#outcomes.has(name)) {
      const reply = this.turn.replies.get(this.#nameOf("approval", id));
      const { approved, reason } = verdictOf(reply === undefined ? true : reply);
      this.#outcomes.set(name, this.turn.step(name, approved ? make : () => denial(reason)));
    }
    return this.#outcomes.get(name)!;
  }

  #has(kind: Kind | "allowed", id: string): boolean {
    return this.turn.steps.has(this.#nameOf(kind, id));
  }

  #nameOf(kind: string, id: string): string {
    if (!this.has(id)) throw new Error(`the call ${id} is in no stored response of the model`);
    return `${this.run}/${kind}-${this.#numbers.get(id)}`;
  }

  resultPart(id: string, outcome: Outcome, isShown: boolean): ResultPart {
    const part = { id, state: stateOf(outcome), result_step: this.#nameOf("tool", id) };
    return { type: "tool_result", ...part, ...(isShown && { shown: shownOf(outcome) }) };
  }
}

/** The id of the call that the event ends, if any. */
function endedBy(event: Event): string | undefined {
  if (event.type === "tool-approval-response") return event.toolCall.toolCallId;
  const isEnding =
    event.type === "tool-result" || event.type === "tool-error" || event.type === "tool-output-denied";
  return isEnding ? event.toolCallId : undefined;
}

/** A tool that is a generator yields its progress, and its result last. */
async function lastOf(result: unknown): Promise<unknown> {
  if (!(Symbol.asyncIterator in Object(result))) return result;
  let last: unknown;
  for await (last of result as AsyncIterable<unknown>);
  return last;
}

function mapTools(tools: ToolSet, change: (tool: Tool, name: string) => Tool): ToolSet {
  return Object.fromEntries(Object.entries(tools).map(([name, tool]) => [name, change(tool, name)]));
}
