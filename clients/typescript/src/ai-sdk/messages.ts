/** Shows turns as `useChat`'s messages. A user's message has its turn's id. */

import type { DynamicToolUIPart, FinishReason, ToolUIPart, UIMessage } from "ai";

import type { Part, TurnState } from "../turns/browser.js";
import { filesIn } from "./content.js";
import {
  CUT_SHORT,
  type CallPart,
  FINISH,
  type ResultPart,
  cutCallsOf,
  isCall,
  resultsByCall,
  verdictOf,
} from "./parts.js";

type UIPart = UIMessage["parts"][number];

/** The `metadata` of an assistant's message. */
export type AnswerMetadata = Pick<TurnState, "status" | "until" | "usage" | "error" | "steps"> & {
  /** Why the model has ended its answer, unless that is "stop". */
  finishReason?: FinishReason;
  /** Present if a tool may have had its effect, although the answer has no result for it. */
  hasCutCall?: true;
};

/** What this page has done about the question that a turn is seen to ask. */
export interface Asking {
  /** Its reply, once that can no longer be changed. */
  reply?: unknown;
  /** Whether a stop has been given, after which no reply counts. */
  isStopped?: boolean;
}

export function finishReasonOf({ parts }: TurnState): FinishReason | undefined {
  const last = parts.findLast(({ type, text }) => type === FINISH || text !== undefined);
  return last?.type === FINISH && typeof last.reason === "string" ? (last.reason as FinishReason) : undefined;
}

/** Names one wait of one turn, so that a late click approves nothing else. */
export function approvalIdOf({ cursor, wait }: TurnState): string | undefined {
  return isCall(wait?.prompt) ? `${cursor} ${wait.name}` : undefined;
}

/** The assistant's message, once there is anything to tell. */
export function answerOf(turn: TurnState, asking: Asking): UIMessage | undefined {
  const { id, status, until, usage, error, steps, ended_at } = turn;
  if (!turn.parts.length && (status === "queued" || status === "running")) return undefined;
  const [results, finishReason] = [resultsByCall(turn.parts), finishReasonOf(turn)];
  const cut = ended_at === null ? undefined : cutCallsOf(turn);
  const parts = turn.parts.flatMap((part, index): UIPart[] => {
    if (isCall(part)) {
      const result = results.get(part);
      // Only a call that names its step is known not to have run.
      const unrun = part.step ? "The call was not made." : "The answer ended before this call had a result.";
      const ending = cut?.calls.has(part) ? CUT_SHORT : unrun;
      const state = result
        ? stateOf(part, result)
        : cut
          ? { state: "output-error", errorText: ending }
          : openStateOf(turn, part, asking);
      return [{ ...toolOf(part), ...state } as ToolUIPart | DynamicToolUIPart];
    }
    return otherOf(part, ended_at === null && status === "running" && index === turn.parts.length - 1);
  });
  const metadata: AnswerMetadata = { status, until, usage, error, ...(steps && { steps }) };
  if (finishReason) metadata.finishReason = finishReason;
  if (cut?.hasUnseen || cut?.calls.size) metadata.hasCutCall = true;
  return { id: `${id}:answer`, role: "assistant", parts, metadata };
}

function otherOf({ type, text, ...fields }: Part, isStreaming: boolean): UIPart[] {
  if ((type === "text" || type === "reasoning") && text !== undefined)
    return fields.break ? [] : [{ type, text, state: isStreaming ? "streaming" : "done" }];
  return /^((reasoning-)?file$|source-|data-)/.test(type)
    ? [{ type, ...fields } as UIPart]
    : filesIn({ type, ...fields });
}

function toolOf(call: CallPart): object {
  return {
    ...(call.dynamic ? { type: "dynamic-tool", toolName: call.name } : { type: `tool-${call.name}` }),
    toolCallId: call.page_id ?? call.id,
    input: call.arguments,
    ...(call.provider_executed && { providerExecuted: true }),
  };
}

function stateOf(call: CallPart, { state, result, shown = result ?? null }: ResultPart): object {
  if (state === "output-denied") return { state, approval: { id: call.id, approved: false } };
  if (state !== "output-error") return { state: "output-available", output: shown };
  return { state, errorText: typeof shown === "string" ? shown : "The tool has failed." };
}

function openStateOf(turn: TurnState, call: CallPart, { reply, isStopped }: Asking): object {
  const [id, asked] = [approvalIdOf(turn), turn.wait?.prompt as CallPart];
  if (id === undefined || asked.id !== call.id) return { state: "input-available" };
  const approval = { id, ...(typeof asked.reason === "string" && { requestReason: asked.reason }) };
  if (reply !== undefined)
    return { state: "approval-responded", approval: { ...approval, ...verdictOf(reply) } };
  return isStopped ? { state: "input-available" } : { state: "approval-requested", approval };
}
