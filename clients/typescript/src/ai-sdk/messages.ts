/** Shows turns as `useChat`'s messages. A user's message has its turn's id. */

import type { ToolUIPart, UIMessage } from "ai";

import type { Part, TurnState } from "../turns/browser.js";
import { type CallPart, type ResultPart, isCall, resultsByCall, verdictOf } from "./parts.js";

type UIPart = UIMessage["parts"][number];

/** The `metadata` of an assistant's message. */
export type AnswerMetadata = Pick<TurnState, "status" | "until" | "usage" | "error" | "steps">;

/** Names one wait of one turn, so that a late click approves nothing else. */
export function approvalIdOf({ cursor, wait }: TurnState): string | undefined {
  return isCall(wait?.prompt) ? `${cursor} ${wait.name}` : undefined;
}

/**
 * The assistant's message, once there is anything to tell.
 *
 * @param reply This page's reply to what the turn is still seen to ask.
 */
export function answerOf(turn: TurnState, reply: unknown): UIMessage | undefined {
  const { id, status, until, usage, error, steps, ended_at } = turn;
  if (!turn.parts.length && (status === "queued" || status === "running")) return undefined;
  const results = resultsByCall(turn.parts);
  const parts = turn.parts.flatMap((part, index): UIPart[] => {
    if (isCall(part)) return [toolOf(turn, part, results.get(part), reply)];
    return otherOf(part, ended_at === null && status === "running" && index === turn.parts.length - 1);
  });
  const metadata: AnswerMetadata = { status, until, usage, error, ...(steps && { steps }) };
  return { id: `${id}:answer`, role: "assistant", parts, metadata };
}

function otherOf({ type, text, ...fields }: Part, isStreaming: boolean): UIPart[] {
  if ((type === "text" || type === "reasoning") && text !== undefined)
    return fields.break ? [] : [{ type, text, state: isStreaming ? "streaming" : "done" }];
  return /^(file$|source-|data-)/.test(type) ? [{ type, ...fields } as UIPart] : [];
}

function toolOf(turn: TurnState, call: CallPart, result: ResultPart | undefined, reply: unknown): ToolUIPart {
  const part = {
    type: `tool-${call.name}` as const,
    toolCallId: call.page_id ?? call.id,
    input: call.arguments,
    ...(call.provider_executed && { providerExecuted: true }),
  };
  if (result) {
    const { state, shown = result.result ?? null } = result;
    if (state === "output-denied") return { ...part, state, approval: { id: call.id, approved: false } };
    if (state !== "output-error") return { ...part, state: "output-available", output: shown };
    return { ...part, state, errorText: typeof shown === "string" ? shown : "The tool has failed." };
  }
  if (turn.ended_at !== null)
    return { ...part, state: "output-error", errorText: "The answer ended before this call had a result." };
  const id = approvalIdOf(turn);
  if (id === undefined || (turn.wait!.prompt as CallPart).id !== call.id)
    return { ...part, state: "input-available" };
  return reply === undefined
    ? { ...part, state: "approval-requested", approval: { id } }
    : { ...part, state: "approval-responded", approval: { id, ...verdictOf(reply) } };
}
