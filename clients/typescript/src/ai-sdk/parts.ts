/** The parts of an answer that `run` yields, and that a page and a later turn read. The Python adapters have the same. */

import type { Part, TurnState } from "../turns/browser.js";
import { isObject } from "./content.js";

export interface CallPart extends Part {
  type: "tool_call";
  id: string;
  name: string;
  arguments: unknown;
  /** Whether the model's provider has run the tool. */
  provider_executed?: true;
  /** A page's `toolCallId`, if it is to run the tool. Some models reuse `id`, so a late output would reach another turn. */
  page_id?: string;
  /** Whether the tool's types are unknown, as those of MCP's are. */
  dynamic?: true;
  /** The step that stores the call's outcome. */
  step?: string;
  /** Marks `arguments` that are no object and fit the tool's schema. Others of that kind were no JSON. */
  is_valid?: true;
  /** In a request for approval, why the application asks. */
  reason?: string;
}

export interface ResultPart extends Part {
  type: "tool_result";
  id: string;
  /** If the part has a `state`, this is the step's `Outcome`, which is null for readers. */
  result?: unknown;
  state?: "output-available" | "output-error" | "output-denied";
  /** The output or the error's text, if readers may see it. */
  shown?: unknown;
}

/** The `type` of a wait's prompt that asks the page to run a tool. A `CallPart` as the prompt asks for approval. */
export const TOOL_REQUEST = "tool_request";

/** Follows a response that has more than its parts can say. Its `result` is the SDK's own content of that response. */
export const OWN_RESPONSE = "model_response";
/** Ends a run whose last `reason` is not "stop", or whose text has been `rejected` by the option `output`. */
export const FINISH = "finish";

/** What a model and a page are told of a call that was begun and has no result. */
export const CUT_SHORT = "The call was cut short, and may have had its effect.";

/** A handler may have used the type's name for something else. */
export function isCall(part: unknown): part is CallPart {
  return (
    isObject(part) &&
    part.type === "tool_call" &&
    typeof part.id === "string" &&
    typeof part.name === "string"
  );
}

/** Pairs each result with the latest call of its id, since some models reuse theirs. */
export function resultsByCall(parts: readonly Part[]): Map<CallPart, ResultPart> {
  const [calls, results] = [new Map<unknown, CallPart>(), new Map<CallPart, ResultPart>()];
  for (const part of parts) {
    if (isCall(part)) calls.set(part.id, part);
    const call = part.type === "tool_result" && calls.get(part.id);
    if (call) results.set(call, part as ResultPart);
  }
  return results;
}

/** The calls of an ended turn that have no result and may have had an effect, and whether one has not even a part. */
export function cutCallsOf(turn: Pick<TurnState, "parts" | "steps" | "replies" | "status">): {
  calls: Set<CallPart>;
  hasUnseen: boolean;
} {
  const results = resultsByCall(turn.parts);
  const open = turn.parts.filter(isCall).filter((call) => !results.has(call));
  const names = (turn.steps ?? []).map(({ name }) => name);
  const begun = names.filter((it) => /\/(tool|effect)-\d+$/.test(it)).map((it) => renamed(it, "tool"));
  const seen = new Set(turn.parts.map((part) => (isCall(part) ? part.step : part.result_step)));
  const hasUnseen = begun.some((name) => !seen.has(name));
  function mayHaveRun({ step, page_id, provider_executed }: CallPart): boolean {
    // The parts that 38686322 wrote name no step.
    if (step === undefined) return hasUnseen;
    if (!provider_executed && (page_id === undefined || turn.status === "completed"))
      return begun.includes(step);
    // A page or a provider runs its tool unseen.
    const reply = turn.replies[renamed(step, "approval")];
    return !names.includes(renamed(step, "asked")) || verdictOf(reply).approved;
  }
  const calls = open.filter(mayHaveRun);
  return { calls: new Set(calls), hasUnseen: hasUnseen && calls.every(({ step }) => step !== undefined) };
}

/** The name of another of the same call's steps or waits. */
function renamed(step: string, kind: string): string {
  return step.replace(/[a-z]+(?=-\d+$)/, kind);
}

/** Only `true` and `{ approved: true }` approve. A timeout is null. */
export function verdictOf(reply: unknown): { approved: boolean; reason?: string } {
  const { approved, reason } = isObject(reply) ? reply : { approved: reply, reason: undefined };
  return { approved: approved === true, ...(typeof reason === "string" && { reason }) };
}
