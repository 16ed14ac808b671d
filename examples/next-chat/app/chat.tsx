"use client";

import { useRunnelChat } from "runnel-client/ai-sdk/react";

import { Message } from "./message";
import { Notices } from "./notices";

export function Chat({ id }: { id: string }) {
  const chat = useRunnelChat(`/api/chat/${id}`);
  function send(form: FormData): void {
    const text = `${form.get("text")}`;
    if (text.trim()) void chat.sendMessage({ text });
  }
  return (
    <main data-status={chat.status}>
      <div className="scroller">
        <div role="log">
          {chat.messages.map((message) => (
            <Message key={message.id} chat={chat} message={message} />
          ))}
        </div>
      </div>
      <Notices chat={chat} />
      <form action={send}>
        <label>
          Message <input name="text" autoComplete="off" required />
        </label>
        <button>Send</button>
        <button type="button" onClick={chat.stop}>
          Stop
        </button>
        <button type="button" disabled={!chat.messages.length} onClick={() => chat.regenerate()}>
          Regenerate
        </button>
      </form>
    </main>
  );
}
