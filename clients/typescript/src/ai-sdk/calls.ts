/**
 * Makes each call of a tool a step.
 *
 * A call has one outcome, which is stored before readers or the model get it. They always get the stored one, whatever
 * the SDK makes of the call in a later attempt. So a deploy may drop a tool, or change its schema or its approval.
 */

import { createHash } from "node:crypto";
import { isDeepStrictEqual } from "node:util";

import type {
  JSONValue,
  ModelMessage,
  TextStreamPart,
  Tool,
  ToolCallRepairFunction,
  ToolResultPart,
  ToolSet,
} from "ai";

import { Fail, Postpone, type Turn } from "../turns/attempt.js";
import { isObject } from "./content.js";
import { revived, storable } from "./files.js";
import { type CallPart, type ResultPart, TOOL_REQUEST, verdictOf } from "./parts.js";

const CHANGED = "The call was not made, since its input has changed after approval was asked for.";

export interface Outcome {
  forModel: ToolResultPart["output"];
  /** What the tool has returned, if its `toModelOutput` has made something else of that. */
  output?: unknown;
}

type Event = TextStreamPart<ToolSet>;
/** What the SDK says has become of a call. */
type Ending = Extract<Event, { type: "tool-result" | "tool-error" }>;

/** The calls of one run. They are numbered in the order of the stored responses, which no attempt changes. */
export class Calls {
  readonly #numbers = new Map<string, number>();
  readonly #outcomes = new Map<string, Promise<Outcome>>();

  constructor(
    private readonly turn: Turn,
    private readonly run: string,
    private readonly waiting: { timeout?: number },
  ) {}

  /** Takes note of a call in a stored response. */
  add(id: string): void {
    if (!this.has(id)) this.#numbers.set(id, this.#numbers.size + 1);
  }

  has(id: string): boolean {
    return this.#numbers.has(id);
  }

  /**
   * The SDK's events. It ends some calls while their response is still streaming, such as an invalid one or a
   * provider's own. Those endings are held back until the response is stored, since a later one may have other calls.
   */
  async *onceStored(events: AsyncIterable<Event>): AsyncGenerator<Event, void> {
    const held: Event[] = [];
    for await (const event of events) {
      const id = endedBy(event);
      if (event.type === "finish-step") yield* held.splice(0);
      if (id === undefined || (this.has(id) && !held.length)) yield event;
      else held.push(event);
    }
  }

  /** Copies of the tools, each of whose calls is a step. */
  stepped<Tools extends ToolSet>(tools: Tools): Tools {
    const entries = Object.entries(tools).map(([name, tool]) => [name, this.#stepped(name, tool)]);
    return Object.fromEntries(entries);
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

  #stepped(name: string, tool: Tool): Tool {
    const { execute } = tool;
    if (!execute) return tool;
    const stepped: typeof execute = async (input, options) => {
      const { toolCallId: id } = options;
      const outcome = await this.#settle(id, async () => {
        if (this.#hasChanged(id, name, input)) return denial(CHANGED);
        let output: unknown;
        try {
          output = await lastOf(execute.call(tool, input, options));
        } catch (error) {
          // These end the attempt, and say nothing about the call.
          if (this.turn.signal.aborted || error instanceof Postpone || error instanceof Fail) throw error;
          return failure(error);
        }
        return success(tool, id, input, output);
      });
      if (stateOf(outcome) !== "output-available") throw shownOf(outcome) ?? "The call was denied.";
      return shownOf(outcome);
    };
    // The outcome has what `toModelOutput` has made, and the output in it has been through JSON.
    return { ...tool, execute: stepped, toModelOutput: undefined } as Tool;
  }

  /** The outcome of a call that the SDK has ended, as it does by itself if the input is invalid. */
  ended(ending: Ending): Promise<Outcome> {
    return this.#settle(ending.toolCallId, () =>
      ending.type === "tool-error"
        ? failure(ending.error)
        : success(undefined, ending.toolCallId, ending.input, ending.output),
    );
  }

  denied(id: string, reason: string | undefined): Promise<Outcome> {
    return this.#settle(id, () => denial(reason));
  }

  /** Waits for a person, unless the call has run when it needed no approval. */
  async approval(call: CallPart): Promise<{ approved: boolean; reason?: string }> {
    const [{ steps, replies }, name] = [this.turn, this.#nameOf("approval", call.id)];
    if (steps.has(this.#nameOf("tool", call.id)) && !replies.has(name)) return { approved: true };
    await this.turn.step(this.#nameOf("asked", call.id), () => [call.name, call.arguments]);
    if (!this.#hasChanged(call.id, call.name, call.arguments))
      return verdictOf(await this.turn.wait(name, call, this.waiting));
    await this.denied(call.id, CHANGED);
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
    const reply = this.turn.steps.has(this.#nameOf("tool", call.id))
      ? null
      : await this.turn.wait(this.#nameOf("output", call.id), prompt, this.waiting);
    return this.#settle(call.id, () => {
      if (isObject(reply) && typeof reply.errorText === "string") return failure(reply.errorText);
      if (isObject(reply)) return success(tool, call.id, call.arguments, reply.output);
      return failure("The page has given no result.");
    });
  }

  /** The messages, with the stored outcomes in the place of the SDK's results. */
  async withOutcomes(messages: ModelMessage[]): Promise<ModelMessage[]> {
    const asked = messages.findLastIndex(({ role }) => role === "user");
    const stored = async <Each extends { type: string }>(part: Each): Promise<Each> => {
      const result = part as Each & ToolResultPart;
      if (part.type !== "tool-result" || !this.has(result.toolCallId)) return part;
      const outcome = await this.#settle(result.toolCallId, () => ({ forModel: result.output }));
      return { ...part, output: modelOutputOf(outcome) };
    };
    return Promise.all(
      messages.map(async (message, index) =>
        message.role === "tool" && index > asked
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
  #settle(id: string, make: () => Outcome | Promise<Outcome>): Promise<Outcome> {
    if (!this.#outcomes.has(id)) {
      const reply = this.turn.replies.get(this.#nameOf("approval", id));
      const { approved, reason } = verdictOf(reply === undefined ? true : reply);
      this.#outcomes.set(
        id,
        this.turn.step(this.#nameOf("tool", id), approved ? make : () => denial(reason)),
      );
    }
    return this.#outcomes.get(id)!;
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

async function success(
  tool: Tool | undefined,
  toolCallId: string,
  input: unknown,
  output: unknown = null,
): Promise<Outcome> {
  const made = await tool?.toModelOutput?.({ toolCallId, input, output });
  if (made)
    return {
      forModel: made.type === "content" ? { ...made, value: made.value.map(storable) } : made,
      output,
    };
  if (typeof output === "string") return { forModel: { type: "text", value: output.toWellFormed() } };
  // As in the SDK, a number that JSON lacks becomes null.
  return { forModel: { type: "json", value: JSON.parse(JSON.stringify(output)) as JSONValue } };
}

function failure(error: unknown): Outcome {
  const text = typeof error === "string" || error instanceof Error ? String(error) : JSON.stringify(error);
  return { forModel: { type: "error-text", value: (text ?? "unknown error").toWellFormed() } };
}

function denial(reason: string | undefined): Outcome {
  return { forModel: { type: "execution-denied", reason } };
}

export function modelOutputOf({ forModel }: Outcome): ToolResultPart["output"] {
  return forModel.type === "content" ? { ...forModel, value: forModel.value.map(revived) } : forModel;
}

function stateOf({ forModel: { type } }: Outcome): NonNullable<ResultPart["state"]> {
  if (type === "execution-denied") return "output-denied";
  return type.startsWith("error") ? "output-error" : "output-available";
}

function shownOf(outcome: Outcome): unknown {
  if ("output" in outcome) return outcome.output;
  return outcome.forModel.type === "execution-denied" ? outcome.forModel.reason : outcome.forModel.value;
}
