/**
 * Answers a turn with the Vercel AI SDK, as `runnel-client/ai-sdk`. docs/build/turns-ai-sdk.md is the guide.
 *
 * The SDK runs its own loop. Each response of the model and each call of a tool is a step, so a later attempt gets to
 * where the last one was without calling either (journal 4190).
 */

import {
  type ModelMessage,
  type TextStreamPart,
  type ToolContent,
  type ToolSet,
  isStepCount,
  streamText,
} from "ai";

import * as limits from "../limits.js";
import type { Turn } from "../turns/attempt.js";
import type { Part } from "../turns/browser.js";
import { Calls, type Outcome, modelOutputOf } from "./calls.js";
import { mayBeRefusal, postponementFor } from "./failures.js";
import type { CallPart } from "./parts.js";
import { messagesOf, withoutEarlierMedia } from "./prompt.js";
import { Responses } from "./responses.js";

export { messagesOf };

/** The same as that of the SDK's `ToolLoopAgent`. */
const DEFAULT_MAX_STEPS = 20;
/** The turn gives the signal and gets the error, and text that readers have had cannot be taken back. */
const REFUSED_OPTIONS = [
  "prompt",
  "abortSignal",
  "onError",
  "streamRetries",
  "experimental_steering",
] as const;

type StreamOptions<Tools extends ToolSet> = Parameters<typeof streamText<Tools>>[0];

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
  yield* new Run(turn, options as unknown as RunOptions).answer();
}

/** How one call of `streamText` has ended. */
interface Round {
  /** The prompt of its last step, or once it has succeeded, that and the step's own messages. */
  messages: ModelMessage[];
  /** The calls that have had no result, by their ids. */
  open: Map<string, CallPart>;
  /** The ids of the SDK's requests for approval, by the calls' ids. */
  approvals: Map<string, string>;
  /** Whether it has failed between preparing a prompt and the start of the model's response. */
  hasFailedToAsk: boolean;
}

class Run {
  readonly #turn: Turn;
  readonly #options: Omit<RunOptions, "name" | "showResults" | "showSources" | "approvalTimeout">;
  readonly #showResults: NonNullable<RunOptions["showResults"]>;
  readonly #showSources: boolean;
  readonly #calls: Calls;
  readonly #responses: Responses;
  /** The names of the calls' tools, by the calls' ids. */
  readonly #toolNames = new Map<string, string>();
  /** Whether the last text would run into that of the next response. */
  #isMidWord = false;
  /** How many responses have begun, stored or new. */
  #begun = 0;
  #isPlayingBack: boolean;

  constructor(
    turn: Turn,
    { name = "ai", showResults = false, showSources, approvalTimeout, ...options }: RunOptions,
  ) {
    limits.name("a run's name", name, 1);
    if (typeof showResults !== "boolean" && !Array.isArray(showResults))
      throw new TypeError("`showResults` must be true, false or a list of tools' names");
    [this.#turn, this.#options, this.#showResults] = [turn, options, showResults];
    this.#showSources = showSources === true;
    this.#calls = new Calls(turn, name, approvalTimeout === undefined ? {} : { timeout: approvalTimeout });
    this.#responses = new Responses(turn, name, this.#calls);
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
      const round: Round = { messages, open: new Map(), approvals: new Map(), hasFailedToAsk: false };
      try {
        yield* this.#stream(round);
      } catch (error) {
        // An earlier turn's image that the model refuses would otherwise fail every later turn.
        messages =
          round.hasFailedToAsk && mayBeRefusal(error) ? withoutEarlierMedia(round.messages) : undefined;
        if (!messages) throw postponementFor(error, this.#turn.attempt) ?? error;
        console.warn("runnel: a model is asked again without earlier images and files: %s", String(error));
        continue;
      }
      const content: ToolContent = yield* this.#ask(round);
      messages = content.length ? [...round.messages, { role: "tool", content }] : undefined;
    }
  }

  /** Yields after each of the SDK's events, with its part if it has one. */
  async *#stream(round: Round): AsyncGenerator<Part | undefined, void> {
    const [{ tools, prepareStep, stopWhen = isStepCount(DEFAULT_MAX_STEPS) }, calls] = [
      this.#options,
      this.#calls,
    ];
    const repair = this.#options.repairToolCall ?? this.#options.experimental_repairToolCall;
    const ending = new AbortController();
    let unanswered = 0;
    const result = streamText({
      ...this.#options,
      messages: round.messages,
      tools: tools && calls.stepped(tools),
      stopWhen,
      repairToolCall: repair && calls.steppedRepair(repair),
      abortSignal: AbortSignal.any([this.#turn.signal, ending.signal]),
      // The stream has the error too.
      onError() {},
      prepareStep: async (step) => {
        const messages = await calls.withOutcomes(step.messages);
        const own = await prepareStep?.({ ...step, messages });
        round.messages = own?.messages ?? messages;
        unanswered++;
        return { ...own, messages: round.messages, model: this.#responses.stepped(own?.model ?? step.model) };
      },
    });
    try {
      let isNewResponse = true;
      for await (const event of calls.onceStored(result.stream)) {
        if (event.type === "error") {
          round.hasFailedToAsk = unanswered > 0;
          throw event.error;
        }
        if (event.type === "abort") throw new Error(`the model's answer was aborted: ${event.reason}`);
        if (event.type === "start-step") {
          [isNewResponse, unanswered] = [true, unanswered - 1];
          this.#begun++;
        }
        const part = await this.#partOf(event, round);
        if (event.type === "finish-step") this.#isPlayingBack &&= this.#begun < this.#responses.stored;
        if (part?.type === "text") {
          if (isNewResponse && this.#isMidWord) yield { type: "text", text: "\n\n", break: true };
          [isNewResponse, this.#isMidWord] = [false, /\S/.test(part.text!.slice(-1))];
        }
        yield part;
      }
      const last = await result.finalStep;
      round.messages = [...round.messages, ...last.response.messages];
      // The SDK runs no tool of a response that was cut short, so nobody is asked about one either.
      if (last.finishReason !== "stop" && last.finishReason !== "tool-calls") round.open.clear();
    } catch (error) {
      await calls.idle();
      // Later turns must know of the calls that have ended meanwhile, or the model would make them again.
      for (const id of round.open.keys()) {
        const outcome = calls.storedOutcomeOf(id);
        if (outcome) yield this.#resultOf(id, outcome);
      }
      throw error;
    } finally {
      ending.abort();
    }
  }

  async #partOf(event: TextStreamPart<ToolSet>, round: Round): Promise<Part | undefined> {
    switch (event.type) {
      case "text-delta":
      case "reasoning-delta":
        return event.text ? { type: event.type.replace("-delta", ""), text: event.text } : undefined;
      case "file": {
        const { mediaType, base64 } = event.file;
        return { type: "file", mediaType, url: `data:${mediaType};base64,${base64}` };
      }
      case "source": {
        if (!this.#showSources) return undefined;
        const { id: sourceId, sourceType, providerMetadata: _, ...source } = event;
        return { ...source, type: `source-${sourceType}`, sourceId };
      }
      case "tool-call": {
        const { toolCallId: id, toolName: name, input, providerExecuted } = event;
        const call: CallPart = { type: "tool_call", id, name, arguments: input ?? null };
        if (providerExecuted) call.provider_executed = true;
        else if (!this.#options.tools?.[name]?.execute) call.page_id = `${this.#turn.id}/${id}`;
        this.#toolNames.set(id, name);
        round.open.set(id, call);
        return call;
      }
      case "tool-approval-request":
        if (!event.isAutomatic) round.approvals.set(event.toolCall.toolCallId, event.approvalId);
        return undefined;
      case "tool-approval-response":
        // The application's own policy has decided.
        if (!event.approved) await this.#calls.denied(event.toolCall.toolCallId, event.reason);
        return undefined;
      case "tool-output-denied":
        round.open.delete(event.toolCallId);
        return this.#resultOf(event.toolCallId, await this.#calls.denied(event.toolCallId, undefined));
      case "tool-result":
      case "tool-error": {
        if (event.type === "tool-result" && event.preliminary) return undefined;
        round.open.delete(event.toolCallId);
        return this.#resultOf(event.toolCallId, await this.#calls.ended(event));
      }
      default:
        return undefined;
    }
  }

  /** Waits for people and pages, one call after another, and gives what the model is to be told. */
  async *#ask({ open, approvals }: Round): AsyncGenerator<Part, ToolContent> {
    const content: ToolContent = [];
    for (const [toolCallId, call] of open) {
      const [approvalId, providerExecuted] = [approvals.get(toolCallId), call.provider_executed];
      if (approvalId !== undefined) {
        const verdict = await this.#calls.approval(call);
        content.push({ type: "tool-approval-response", approvalId, providerExecuted, ...verdict });
        if (!verdict.approved) continue;
      }
      const tool = this.#options.tools?.[call.name];
      if (providerExecuted || tool?.execute) continue;
      const outcome = await this.#calls.fromPage(call, tool);
      content.push({ type: "tool-result", toolCallId, toolName: call.name, output: modelOutputOf(outcome) });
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
