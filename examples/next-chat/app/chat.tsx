"use client";

import { isToolUIPart } from "ai";
import { useRunnelChat } from "runnel-client/ai-sdk/react";

export function Chat({ id }: { id: string }) {
  const chat = useRunnelChat(`/api/chat/${id}`);
  return (
    <main data-status={chat.status}>
      {chat.messages.map((message) => (
        <p key={message.id}>
          {message.parts.map((part, index) => {
            if (part.type === "text") return part.text;
            if (!isToolUIPart(part) || part.state !== "approval-requested") return null;
            const reply = (approved: boolean) =>
              chat.addToolApprovalResponse({ id: part.approval.id, approved });
            return (
              <span key={index}>
                {JSON.stringify(part.input)} <button onClick={() => reply(true)}>Approve</button>
                <button onClick={() => reply(false)}>Deny</button>
              </span>
            );
          })}
        </p>
      ))}
      <form action={(form) => void chat.sendMessage({ text: `${form.get("text")}` })}>
        <input name="text" aria-label="Message" />
      </form>
      <button onClick={chat.stop}>Stop</button> <button onClick={() => chat.regenerate()}>Regenerate</button>
      <output>{chat.error?.message}</output>
    </main>
  );
}
