/**
 * Answers a turn with the Vercel AI SDK, as `runnel-client/ai-sdk`. docs/build/turns-ai-sdk.md is the guide.
 *
 * The SDK runs its own loop. Each response of the model and each call of a tool is a step, so a later attempt gets to
 * where the last one was without calling either (journal 4190).
 */

import { once } from "node:events";

import {
  type ModelMessage,
  type Output,
  type StepResult,
  type TextStreamPart,
  type ToolContent,
  type ToolSet,
  getChunkTimeoutMs,
  getTotalTimeoutMs,
  isStepCount,
  streamText,
} from "ai";

import * as limits from "../limits.js";
import type { Turn } from "../turns/attempt.js";
import type { Part } from "../turns/browser.js";
import { Calls } from "./calls.js";
import { isObject } from "./content.js";
import { delegate } from "./delegate.js";
import { mayBeRefusal, postponeIfLimited } from "./failures.js";
import { ownContentOf } from "./history.js";
import { type Outcome, modelOutputOf } from "./outcomes.js";
import { CUT_SHORT, type CallPart, FINISH, OWN_RESPONSE } from "./parts.js";
import { messagesOf, plainer } from "./prompt.js";
import { Responses } from "./responses.js";
import { ChunkTimer, abortAfter } from "./timeouts.js";
import { Usage, uncounted } from "./usage.js";

export { messagesOf };

/** The same as that of the SDK's `ToolLoopAgent`. */
const DEFAULT_MAX_STEPS = 20;
/** How long the tools beside an error may go on, as in the Python adapters. */
const SIBLING_TIMEOUT_MS = 300_000;
/** The turn gives the signal and gets the error, and text that readers have had cannot be taken back. */
const REFUSED_OPTIONS = [
  "prompt",
  "abortSignal",
  "onError",
  "streamRetries",
  "experimental_steering",
] as const;

type StreamOptions<Tools extends ToolSet> = Parameters<
  typeof streamText<Tools, Record<string, unknown>, Output.Output>
>[0];

/** The options of `streamText`, and some more. */
export type RunOptions<Tools extends ToolSet = ToolSet> = Omit<
  StreamOptions<Tools>,
  (typeof REFUSED_OPTIONS)[number] | "messages"
> & {
  /** By default `messagesOf(turn)`. */
  messages?: ModelMessage[];
  /** Tells this run from the turn's others in every attempt, as a step's name does. Default "ai". */
  name?: string;
  /** The tools whose results and errors every reader of the conversation sees, or true for all. By default none. */
  showResults?: boolean | readonly (keyof NoInfer<Tools> & string)[];
  /** Whether readers see the model's sources, which can tell what a provider's search has found. Default false. */
  showSources?: boolean;
  /** A call that nobody has approved after so many milliseconds is denied. Default 7 days. */
  approvalTimeout?: number;
};

/** Yields the model's answer. The turn waits at each call that needs approval, or whose tool has no `execute`. */
export async function* run<Tools extends ToolSet>(
  turn: Turn,
  options: RunOptions<Tools>,
): AsyncGenerator<Part, void> {
  const refused = REFUSED_OPTIONS.find((name) => name in options);
  if (refused) throw new TypeError(`\`run\` does not take the option \`${refused}\``);
  const usage = new Usage(turn);
  try {
    yield* new Run(turn, options as unknown as RunOptions, usage).answer();
  } finally {
    usage.close();
  }
}

/** How one call of `streamText` has ended. */
interface Round {
  /** The prompt of its last step, or once it has succeeded, that and the step's own messages. */
  messages: ModelMessage[];
  /** The SDK's requests for approval, by the calls' ids. */
  approvals: Map<string, { approvalId: string; reason?: string }>;
  /** Whether it has failed between preparing a prompt and the start of the model's response. */
  hasFailedToAsk: boolean;
  /** How many prompts have been prepared whose responses have not begun. */
  unanswered: number;
  /** The SDK's steps that have ended, and how many have been seen to begin. */
  steps: readonly StepResult<ToolSet>[];
  begunSteps: number;
}

class Run {
  readonly #turn: Turn;
  readonly #name: string;
  readonly #options: RunOptions;
  readonly #showResults: NonNullable<RunOptions["showResults"]>;
  readonly #showSources: boolean;
  readonly #usage: Usage;
  readonly #calls: Calls;
  readonly #responses: Responses;
  /** The names of the calls' tools, by the calls' ids. */
  readonly #toolNames = new Map<string, string>();
  /** The calls that have had no result, by their ids. An approved one has it in the next round. */
  readonly #open = new Map<string, CallPart>();
  /** Whether the last text would run into that of the next response. */
  #isMidWord = false;
  /** How many responses have begun, stored or new. */
  #begun = 0;
  #isPlayingBack: boolean;

  constructor(turn: Turn, options: RunOptions, usage: Usage) {
    const { name = "ai", showResults = false, showSources, approvalTimeout: timeout } = options;
    limits.name("a run's name", name, 1);
    if (typeof showResults !== "boolean" && !Array.isArray(showResults))
      throw new TypeError("`showResults` must be true, false or a list of tools' names");
    [this.#turn, this.#name, this.#options, this.#showResults] = [turn, name, options, showResults];
    [this.#showSources, this.#usage] = [showSources === true, usage];
    const hasTransform = [options.experimental_transform ?? []].flat().length > 0;
    this.#calls = new Calls(turn, name, timeout === undefined ? {} : { timeout }, hasTransform, usage);
    this.#responses = new Responses(turn, name, this.#calls, usage);
    this.#isPlayingBack = this.#responses.stored > 0;
  }

  /**
   * The first part replaces the last attempt's answer, so the stored responses' parts are given all at once.
   * A stop or an error in between would otherwise take calls that have been made out of the conversation.
   */
  async *answer(): AsyncGenerator<Part, void> {
    const held: Part[] = [];
    for await (const part of this.#rounds()) {
      if (part) held.push(part);
      if (part?.type === "tool_result") this.#isPlayingBack &&= this.#begun < this.#responses.stored;
      if (!this.#isPlayingBack) yield* held.splice(0);
    }
    yield* held;
  }

  async *#rounds(): AsyncGenerator<Part | undefined, void> {
    let messages: ModelMessage[] | undefined = this.#options.messages ?? messagesOf(this.#turn);
    while (messages) {
      const round: Round = {
        ...{ messages, approvals: new Map() },
        ...{ hasFailedToAsk: false, unanswered: 0, steps: [], begunSteps: 0 },
      };
      let result: ReturnType<typeof streamText>;
      try {
        result = yield* this.#stream(round);
      } catch (error) {
        await postponeIfLimited(error, this.#turn, this.#name);
        // An earlier turn's image that the model refuses would otherwise fail every later turn.
        messages = round.hasFailedToAsk && mayBeRefusal(error) ? plainer(round.messages) : undefined;
        if (!messages) throw error;
        console.warn("runnel: a model is asked again with a plainer history: %s", String(error));
        continue;
      }
      const content: ToolContent = yield* this.#ask(round);
      messages = content.length ? [...round.messages, { role: "tool", content }] : undefined;
      if (!messages) yield* this.#finish(result);
    }
  }

  /** Says why the answer has ended, unless it is whole. An `output` that does not fit its schema fails the turn. */
  async *#finish(result: ReturnType<typeof streamText>): AsyncGenerator<Part, void> {
    const reason = await result.finishReason;

    try {
      if (this.#options.output && reason !== "tool-calls") await result.output;
    } catch (error) {
      yield { type: FINISH, reason: reason === "stop" ? "error" : reason, rejected: true };
      throw error;
    }
    if (reason !== "stop") yield { type: FINISH, reason };
  }

  #start(round: Round, abortSignal: AbortSignal, timer: ChunkTimer): ReturnType<typeof streamText> {
    const [options, calls, usage] = [this.#options, this.#calls, this.#usage];
    const { tools, toolApproval, timeout, stopWhen = isStepCount(DEFAULT_MAX_STEPS) } = options;
    const prepareStep = usage.counting(options.prepareStep, options);
    const repair = options.repairToolCall ?? options.experimental_repairToolCall;
    return streamText(
      delegate(options as StreamOptions<ToolSet>, {
        messages: round.messages,
        tools:
          tools &&
          calls.stepped(tools, {
            signal: abortSignal,
            timeout,
            toolApproval,
          }),
        toolApproval: usage.countingAll(toolApproval),
        stopWhen: [stopWhen]
          .flat()
          .map((it, index) => this.#responses.steppedCondition(usage.counting(it), index)),
        repairToolCall: repair && calls.steppedRepair(usage.counting(repair, options)),
        abortSignal,
        timeout: typeof timeout === "object" && timeout ? delegate(timeout, { chunkMs: undefined }) : timeout,
        // The stream has the error too.
        onError() {},
        prepareStep: async (step) => {
          round.steps = [...step.steps];
          const messages = await calls.withOutcomes(step.messages);
          const own = (await prepareStep?.({ ...step, messages })) ?? {};
          round.messages = own.messages ?? messages;
          round.unanswered++;
          const model = this.#responses.stepped(own.model ?? step.model, timer);
          return delegate(own, { messages: round.messages, model });
        },
      }),
    );
  }

  /** Yields after each of the SDK's events, with its part if it has one. */
  async *#stream(round: Round): AsyncGenerator<Part | undefined, ReturnType<typeof streamText>> {
    const [calls, ending] = [this.#calls, new AbortController()];
    const signal = AbortSignal.any([this.#turn.signal, ending.signal]);
    const timer = new ChunkTimer(getChunkTimeoutMs(this.#options.timeout), ending);
    const result = uncounted(() => this.#start(round, signal, timer));
    const deadline = abortAfter(getTotalTimeoutMs(this.#options.timeout), ending);
    let [failure, patience]: [{ error: unknown } | undefined, NodeJS.Timeout | undefined] = [
      undefined,
      undefined,
    ];
    function fail(error: unknown): undefined {
      failure ??= { error };
      patience ??= abortAfter(SIBLING_TIMEOUT_MS, ending);
    }
    try {
      let isNewResponse = true;
      for await (const event of calls.onceStored(result.stream)) {
        if (event.type === "error") {
          round.hasFailedToAsk = round.unanswered > 0;
          throw event.error;
        }
        if (event.type === "abort") {
          // The application's own timeout has passed, so no tool is waited for.
          ending.abort();
          throw new Error(`the model's answer was aborted: ${event.reason}`);
        }
        if (event.type === "start-step") {
          [isNewResponse, round.unanswered] = [true, round.unanswered - 1];
          yield* this.#ownResponse(round);
          this.#begun++;
          round.begunSteps++;
        }
        const part = await this.#partOf(event, round).catch(fail);
        if (event.type === "finish-step") this.#isPlayingBack &&= this.#begun < this.#responses.stored;
        if (part?.type === "text") {
          if (isNewResponse && this.#isMidWord) yield { type: "text", text: "\n\n", break: true };
          [isNewResponse, this.#isMidWord] = [false, /\S/.test(part.text!.slice(-1))];
        }
        yield part;
        // The results of the tools beside a failed one must still pass through the transforms.
        if (failure && ![...this.#open.keys()].some((id) => calls.isExecuted(id))) break;
      }
      if (failure) throw (failure as { error: unknown }).error;
      round.steps = await result.steps;
      // A transform may have dropped a result, or stopped the stream. The call must not pass for one that was not made.
      for (const id of [...this.#open.keys()].filter((it) => calls.isExecuted(it))) {
        this.#open.delete(id);
        yield { type: "tool_result", id, state: "output-error", result: CUT_SHORT };
      }
      yield* this.#ownResponse(round);
      const last = await result.finalStep;
      round.messages = [...round.messages, ...last.response.messages];
      // The SDK runs no tool of a response that was cut short, so nobody is asked about one either.
      if (last.finishReason !== "stop" && last.finishReason !== "tool-calls") this.#open.clear();
      return result;
    } catch (error) {
      fail(error);
      if (!signal.aborted) await Promise.race([calls.idle(), once(signal, "abort")]);
      // Later turns must know of the calls that have ended meanwhile, or the model would make them again.
      for (const id of this.#open.keys()) {
        const outcome = calls.storedOutcomeOf(id);
        if (outcome) yield this.#resultOf(id, outcome);
      }
      if (!this.#turn.signal.aborted) yield* this.#ownResponse(round);
      throw failure!.error;
    } finally {
      clearTimeout(patience);
      clearTimeout(deadline);
      timer.clear();
      ending.abort();
    }
  }

  /** Stores what later turns need of the last response beyond its parts, such as the signature of its reasoning. */
  async *#ownResponse(round: Round): AsyncGenerator<Part, void> {
    const step = round.steps[round.begunSteps - 1];
    if (!step) return;
    const [content, name] = [ownContentOf(step.response.messages), `${this.#name}/said-${this.#begun}`];
    if (!content) return;
    await this.#turn.step(name, () => content);
    yield { type: OWN_RESPONSE, result_step: name };
  }

  async #partOf(event: TextStreamPart<ToolSet>, round: Round): Promise<Part | undefined> {
    switch (event.type) {
      case "text-delta":
      case "reasoning-delta":
        return event.text ? { type: event.type.replace("-delta", ""), text: event.text } : undefined;
      case "file":
      case "reasoning-file": {
        const { mediaType, base64 } = event.file;
        return { type: event.type, mediaType, url: `data:${mediaType};base64,${base64}` };
      }
      case "source": {
        if (!this.#showSources) return undefined;
        const { id: sourceId, sourceType, providerMetadata: _, ...source } = event;
        return { ...source, type: `source-${sourceType}`, sourceId };
      }
      case "tool-call": {
        const { toolCallId: id, toolName: name, input, providerExecuted } = event;
        const call: CallPart = { type: "tool_call", id, name, arguments: input ?? null };
        const tool = this.#options.tools?.[name];
        if (tool ? tool.type === "dynamic" : providerExecuted) call.dynamic = true;
        if (!event.invalid && !isObject(call.arguments) && input != null) call.is_valid = true;
        if (providerExecuted) call.provider_executed = true;
        else if (!tool?.execute) call.page_id = `${this.#turn.id}/${id}`;
        this.#toolNames.set(id, name);
        this.#open.set(id, call);
        return { ...call, step: this.#calls.stepOf(id) };
      }
      case "tool-approval-request":
        if (!event.isAutomatic) round.approvals.set(event.toolCall.toolCallId, event);
        return undefined;
      case "tool-approval-response":
        // The application's own policy has decided.
        if (!event.approved) await this.#calls.denied(event.toolCall.toolCallId, event.reason);
        return undefined;
      case "tool-output-denied":
        this.#open.delete(event.toolCallId);
        return this.#resultOf(event.toolCallId, await this.#calls.denied(event.toolCallId, undefined));
      case "tool-result":
      case "tool-error": {
        if (event.type === "tool-result" && event.preliminary) return undefined;
        this.#open.delete(event.toolCallId);
        const tool = this.#options.tools?.[event.toolName];
        return this.#resultOf(event.toolCallId, await this.#calls.ended(event, tool));
      }
      default:
        return undefined;
    }
  }

  /** Waits for people and pages, one call after another, and gives what the model is to be told. */
  async *#ask({ approvals }: Round): AsyncGenerator<Part, ToolContent> {
    const content: ToolContent = [];
    for (const [toolCallId, call] of this.#open) {
      const [request, providerExecuted] = [approvals.get(toolCallId), call.provider_executed];
      if (request) {
        const [{ approvalId }, verdict] = [request, await this.#calls.approval(call, request.reason)];
        content.push({ type: "tool-approval-response", approvalId, providerExecuted, ...verdict });
        if (!verdict.approved) continue;
      }
      const tool = this.#options.tools?.[call.name];
      if (providerExecuted || tool?.execute) continue;
      const outcome = await this.#calls.fromPage(call, tool);
      content.push({ type: "tool-result", toolCallId, toolName: call.name, output: modelOutputOf(outcome) });
      this.#open.delete(toolCallId);
      yield this.#resultOf(toolCallId, outcome);
    }
    return content;
  }

  #resultOf(id: string, outcome: Outcome): Part {
    const shown = this.#showResults;
    const isShown = typeof shown === "boolean" ? shown : shown.includes(this.#toolNames.get(id)!);
    return this.#calls.resultPart(id, outcome, isShown);
  }
}
