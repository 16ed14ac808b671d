/** One message, with its calls and with whatever keeps it from being whole. */

import { type DynamicToolUIPart, type ToolUIPart, type UIMessage, getToolName, isToolUIPart } from "ai";
import type { MouseEvent } from "react";
import type { AnswerMetadata, useRunnelChat } from "runnel-client/ai-sdk/react";

export type Chat = ReturnType<typeof useRunnelChat<UIMessage>>;
type Call = ToolUIPart | DynamicToolUIPart;

/** By the second click of a double click, another call or message may be under the pointer. */
export function once(action: () => unknown): (event: MouseEvent) => void {
  return (event) => void (event.detail > 1 || action());
}

export function Message({ chat, message }: { chat: Chat; message: UIMessage }) {
  const pending = chat.conversation?.pending.find(({ id }) => id === message.id);
  const note = message.role === "assistant" && noteOn(message.metadata as AnswerMetadata);
  return (
    <article data-role={message.role} data-pending={pending?.status}>
      {message.parts.map((part, index) => {
        if (part.type === "text") return <p key={index}>{part.text}</p>;
        if (part.type === "file" && part.url.startsWith("data:image/"))
          return <img key={index} src={part.url} alt={part.filename ?? "An image"} />;
        if (part.type === "file")
          return (
            <p key={index}>
              <a href={part.url} download={part.filename ?? ""}>
                {part.filename ?? "A file"}
              </a>
            </p>
          );
        return isToolUIPart(part) && <ToolCall key={index} chat={chat} call={part} />;
      })}
      {note && <small>{note}</small>}
      {pending?.status === "sending" && <small>Sending…</small>}
      {pending?.status === "failed" && (
        <small>
          Sending failed: {pending.error}.{" "}
          <button onClick={once(() => chat.regenerate({ messageId: message.id }))}>Try again</button>
          <button onClick={once(() => chat.conversation?.discard(message.id))}>Discard</button>
        </small>
      )}
    </article>
  );
}

function ToolCall({ chat, call }: { chat: Chat; call: Call }) {
  const reply = (approved: boolean) =>
    once(() => chat.addToolApprovalResponse({ id: call.approval!.id, approved }));
  return (
    <div className="call">
      {describe(call)}
      {call.state === "approval-requested" && (
        <div>
          <button onClick={reply(true)}>Approve</button>
          <button onClick={reply(false)}>Deny</button>
        </div>
      )}
    </div>
  );
}

export function describe(call: Call): string {
  const outcome = {
    "input-streaming": "",
    "input-available": "It has no result yet.",
    "approval-requested": call.approval?.requestReason ?? "It needs your approval.",
    "approval-responded": call.approval?.approved ? "You have approved it." : "You have denied it.",
    "output-available": "It has run.",
    "output-denied": "It was denied.",
    "output-error": call.errorText,
  }[call.state];
  return `${getToolName(call)}(${JSON.stringify(call.input)}): ${outcome}`;
}

function noteOn({ status, until, error, finishReason, hasCutCall }: AnswerMetadata): string {
  const notes: Partial<Record<AnswerMetadata["status"], string>> = {
    completed: finishReason && `This answer was cut off (${finishReason}).`,
    failed: `This answer has failed: ${error?.message}.`,
    stopped: "Stopped.",
    interrupted: "Stopped.",
    parked: "This answer waits for an operator.",
    postponed: `Postponed until ${new Date(until ?? 0).toLocaleTimeString()}.`,
  };
  return `${notes[status] ?? ""}${hasCutCall ? " A tool may have had its effect." : ""}`;
}
