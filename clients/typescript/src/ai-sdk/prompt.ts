/** Makes a model's prompt of a turn and its branch. */

import { createHash } from "node:crypto";

import type { AssistantContent, FilePart, FileUIPart, ModelMessage, TextPart, ToolResultPart } from "ai";

import type { Turn } from "../turns/attempt.js";
import type { Part } from "../turns/browser.js";
import { type Outcome, modelOutputOf } from "./calls.js";
import { isObject, userMessageOf } from "./content.js";
import { type ResultPart, isCall, resultsByCall } from "./parts.js";

/** The turn's history and its message. A failed turn's images and files are left out, as they may be why it failed. */
export function messagesOf(turn: Pick<Turn, "history" | "content">): ModelMessage[] {
  const earlier = turn.history.flatMap(({ id, content, parts, status }) => {
    const messages = [...questionOf(content), ...answerOf(id, parts)];
    return status === "failed" ? messages.map(withoutMedia) : messages;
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

function fileOf(part: FileUIPart): FilePart | TextPart {
  const { url, mediaType, filename } = part;
  return URL.canParse(url) ? { type: "file", data: new URL(url), mediaType, filename } : noteOf(part);
}

/** Models refuse a call without a result, as a stop leaves, and know a provider's own tools only from that provider. */
function answerOf(turnId: string, parts: readonly Part[]): ModelMessage[] {
  const [messages, resultOf] = [[] as ModelMessage[], resultsByCall(parts)];
  let [said, results] = [[] as Exclude<AssistantContent, string>, [] as ToolResultPart[]];
  function endResponse(): void {
    if (said.length) messages.push({ role: "assistant", content: said });
    if (results.length) messages.push({ role: "tool", content: results });
    [said, results] = [[], []];
  }
  for (const [index, part] of parts.entries()) {
    if (part.type === "tool_result" && results.length) endResponse();
    if (part.type === "text" && part.text?.trim()) said.push(textOf(part.text));
    if (part.type === "file" && typeof part.url === "string" && typeof part.mediaType === "string")
      said.push(fileOf({ type: "file", url: part.url, mediaType: part.mediaType }));
    if (!isCall(part) || part.provider_executed || !resultOf.has(part)) continue;
    // Some models reuse their ids, and others want 9 characters.
    const toolCallId = createHash("sha256").update(`${turnId}/${index}`).digest("hex").slice(0, 9);
    const output = outputOf(resultOf.get(part)!);
    // A model may make up a tool, with a name that its provider then refuses.
    const toolName =
      output.type === "error-text" ? part.name.replace(/[^\w-]|^$/g, "_").slice(0, 64) : part.name;
    const call = { toolCallId, toolName };
    // A call whose arguments were no JSON has them as text, which models refuse.
    said.push({ type: "tool-call", ...call, input: isObject(part.arguments) ? part.arguments : {} });
    results.push({ type: "tool-result", ...call, output });
  }
  endResponse();
  return messages;
}

function outputOf({ state, result = null }: ResultPart): ToolResultPart["output"] {
  // Another handler's parts may have a `state` of their own.
  if (state && isObject(result) && isObject(result.forModel))
    return modelOutputOf(result as unknown as Outcome);
  return { type: "text", value: typeof result === "string" ? result : JSON.stringify(result) };
}

/** Puts a note in the place of each image and file before the user's last message. Gives nothing if there is none. */
export function withoutEarlierMedia(messages: ModelMessage[]): ModelMessage[] | undefined {
  const asked = messages.findLastIndex(({ role }) => role === "user");
  const fewer = messages.map((message, index) => (index < asked ? withoutMedia(message) : message));
  return fewer.some((message, index) => message !== messages[index]) ? fewer : undefined;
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

function noteOf({ type, mediaType }: { type: string; mediaType?: string | undefined }): TextPart {
  return textOf(`[The ${(mediaType ?? type).startsWith("image") ? "image" : "file"} is left out.]`);
}

/** Providers refuse half of a surrogate pair. */
function textOf(text: string): TextPart {
  return { type: "text", text: text.toWellFormed() };
}
