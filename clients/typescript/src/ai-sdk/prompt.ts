/** Makes a model's prompt of a turn and its branch. */

import type { FilePart, ModelMessage, TextPart } from "ai";

import type { Turn } from "../turns/attempt.js";
import { userMessageOf } from "./content.js";
import { answerOf } from "./history.js";
import { fileOf, noteOf, textOf } from "./prompt-parts.js";

/** The turn's history and its message. A failed turn's images and files are left out, as they may be why it failed. */
export function messagesOf(turn: Pick<Turn, "history" | "content">): ModelMessage[] {
  const earlier = turn.history.flatMap((it) => {
    const messages = [...questionOf(it.content), ...answerOf(it)];
    return it.status === "failed" ? messages.map(withoutMedia) : messages;
  });
  return [...earlier, ...questionOf(turn.content)];
}

/** Models refuse empty text, which would then fail every later turn. */
function questionOf(value: unknown): ModelMessage[] {
  const content = userMessageOf("", value).parts.flatMap((part): (TextPart | FilePart)[] => {
    if (part.type === "text") return part.text.trim() ? [textOf(part.text)] : [];
    return part.type === "file" ? [fileOf(part)] : [];
  });
  return [{ role: "user", content: content.length ? content : [textOf("[The message is empty.]")] }];
}

/**
 * The messages, with less before the user's last one, for a model that has refused them. Notes first take the place of
 * images and files. Then what only one provider may know is left out. Gives nothing if there is neither.
 */
export function plainer(messages: ModelMessage[]): ModelMessage[] | undefined {
  const asked = messages.findLastIndex(({ role }) => role === "user");
  const [earlier, own] = [messages.slice(0, Math.max(asked, 0)), messages.slice(Math.max(asked, 0))];
  const isChanged = (fewer: ModelMessage[]) => fewer.some((message, index) => message !== earlier[index]);
  const withNotes = earlier.map(withoutMedia);
  if (isChanged(withNotes)) return [...withNotes, ...own];
  const plain = earlier.map(withoutProvidersOwn);
  return isChanged(plain)
    ? [...withPlainIds(plain.filter(({ content }) => content.length)), ...own]
    : undefined;
}

/** Gives each call an id that every model takes, and takes the provider's metadata off its result. */
function withPlainIds(messages: ModelMessage[]): ModelMessage[] {
  const ids = new Map<string, string>();
  let count = 0;
  return messages.map((message) => {
    if (typeof message.content === "string") return message;
    const content = message.content.map((part) => {
      if (part.type === "tool-call") ids.set(part.toolCallId, `c${`${++count}`.padStart(8, "0")}`);
      if (!("toolCallId" in part)) return part;
      return { ...part, toolCallId: ids.get(part.toolCallId) ?? part.toolCallId, providerOptions: undefined };
    });
    return { ...message, content } as ModelMessage;
  });
}

/** Gives the message itself if it has no reasoning, no provider's metadata and no call that a provider has made. */
function withoutProvidersOwn(message: ModelMessage): ModelMessage {
  if (message.role !== "assistant" || typeof message.content === "string") return message;
  const kept = message.content.filter(
    (part) =>
      part.type === "text" || part.type === "file" || (part.type === "tool-call" && !part.providerExecuted),
  );
  if (
    kept.length === message.content.length &&
    !kept.some((it) => "providerOptions" in it && it.providerOptions)
  )
    return message;
  return { ...message, content: kept.map((part) => ({ ...part, providerOptions: undefined })) };
}

/** Gives the message itself if it has no media. */
function withoutMedia(message: ModelMessage): ModelMessage {
  if (typeof message.content === "string") return message;
  const content = message.content.map((part) => {
    if (part.type === "file" || part.type === "image") return noteOf(part);
    if (part.type !== "tool-result" || part.output.type !== "content") return part;
    if (part.output.value.every(({ type }) => type === "text")) return part;
    const texts = part.output.value.map((item) => (item.type === "text" ? item : noteOf(item)).text);
    return { ...part, output: { type: "text", value: texts.join("\n") } };
  });
  const isSame = content.every((part, index) => part === message.content[index]);
  return isSame ? message : ({ ...message, content } as ModelMessage);
}
