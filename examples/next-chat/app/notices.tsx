/** What the messages do not show: the connection, replies on their way, and the calls of replaced answers. */

import { type UIMessage, isToolUIPart } from "ai";
import { type AnswerMetadata, CUT_SHORT } from "runnel-client/ai-sdk/react";
import type { PendingReply, TurnState } from "runnel-client/browser";

import { type Chat, describe, once } from "./message";

export function Notices({ chat }: { chat: Chat }) {
  const { conversation, error, status } = chat;
  const last = conversation?.turns.at(-1);
  const reply = conversation?.pendingReplies.findLast(
    ({ id }) => !last || [last.id, conversation.current?.id].includes(id),
  );
  const isConnected = conversation?.connection === "connected";
  const replaced = chat.chat.replaced.flatMap(effectsOf);
  return (
    <div role="status">
      {conversation?.connection === "connecting" && <p>Connecting…</p>}
      {isConnected && status === "submitted" && <p>Waiting for the answer…</p>}
      {replaced.length > 0 && <p>In answers that you have replaced: {replaced.join(" ")}</p>}
      {reply && <p>{noteOn(reply)}</p>}
      {reply?.status === "unsent" && !last && <Change chat={chat} reply={reply} />}
      {error && <p className="error">{error.message}</p>}
    </div>
  );
}

/** Offers the other answer in place of an unsent reply whose turn has not loaded, as after a reload in an outage. */
function Change({ chat, reply }: { chat: Chat; reply: PendingReply }) {
  const turn = { id: reply.id, cursor: reply.cursor, wait: { name: reply.name } } as TurnState;
  const approved = !approves(reply);
  // A reply that fails stays in `pendingReplies`, with its error.
  const change = () => chat.conversation?.reply(turn, { approved }).catch(() => {});
  return <button onClick={once(change)}>{approved ? "Approve" : "Deny"}</button>;
}

function effectsOf({ parts, metadata }: UIMessage): string[] {
  const calls = parts.filter(isToolUIPart);
  const made = calls.filter((it) => it.state === "output-available" || it.errorText === CUT_SHORT);
  const isUnseen = (metadata as AnswerMetadata).hasCutCall && !made.some((it) => it.errorText);
  return [...made.map(describe), ...(isUnseen ? ["A tool may have had its effect."] : [])];
}

function approves({ value }: PendingReply): boolean {
  return (value as { approved?: boolean }).approved === true;
}

function noteOn(reply: PendingReply): string {
  const what = approves(reply) ? "Your approval" : "Your denial";
  return {
    unsent: `${what} has not been sent yet, so you can still change it.`,
    sending: `${what} may have arrived, so it can no longer be changed.`,
    unknown: `${what} may have arrived (${reply.error}).`,
    sent: `${what} has arrived.`,
    failed: `${what} did not count: ${reply.error}.`,
    lost: `${what} did not count: ${reply.error}.`,
  }[reply.status];
}
