/** The parts of an answer that `run` yields, and that a page and a later turn read. The Python adapters have the same. */

import type { Part } from "../turns/browser.js";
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

/** Only `true` and `{ approved: true }` approve. A timeout is null. */
export function verdictOf(reply: unknown): { approved: boolean; reason?: string } {
  const { approved, reason } = isObject(reply) ? reply : { approved: reply, reason: undefined };
  return { approved: approved === true, ...(typeof reason === "string" && { reason }) };
}
