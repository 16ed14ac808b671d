/**
 * A turn's `content`, as a page's message and a model's prompt have it.
 *
 * It is a string, or a list of items in AG-UI's form, which the Python adapters read too. A message that has `metadata`
 * or a `body` is an object, with either of those forms as its `message`.
 */

import type { FileUIPart, TextUIPart, UIMessage } from "ai";

type Fields = Record<string, unknown>;

export function isObject(value: unknown): value is Fields {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

export function contentOf({ parts, metadata }: UIMessage, body: object | undefined): unknown {
  const [first] = parts;
  const message = parts.length === 1 && first?.type === "text" ? first.text : parts.map(itemOf);
  return metadata === undefined && body === undefined ? message : { message, metadata, body };
}

function itemOf(part: UIMessage["parts"][number]): object {
  if (part.type === "text") return { type: "text", text: part.text };
  if (part.type !== "file") return part;
  const { url, mediaType: mimeType, filename } = part;
  const head = /^data:[^,]*;base64,/.exec(url)?.[0];
  return {
    type: /^(image|audio|video)\//.exec(mimeType)?.[1] ?? "document",
    source: { type: head ? "data" : "url", value: url.slice(head?.length), mimeType },
    metadata: filename === undefined ? undefined : { filename },
  };
}

/** Nothing has checked the content, so whatever has no known form becomes JSON text. */
export function userMessageOf(id: string, content: unknown): UIMessage {
  const { message, metadata } =
    isObject(content) && "message" in content ? content : { message: content, metadata: undefined };
  const parts = Array.isArray(message) ? message.map(partOf) : [textOf(message)];
  return { id, role: "user", parts, ...(metadata !== undefined && { metadata }) };
}

function partOf(item: unknown): UIMessage["parts"][number] {
  if (!isObject(item)) return textOf(item);
  if (item.type === "text" && typeof item.text === "string") return textOf(item.text);
  if (typeof item.type === "string" && item.type.startsWith("data-"))
    return { ...item, type: item.type as `data-${string}`, data: item.data };
  return fileOf(item) ?? textOf(item);
}

/** The files of a `media` part, in which the Python adapters give what a model has made. */
export function filesIn({ type, content }: Fields): FileUIPart[] {
  return type === "media" && Array.isArray(content)
    ? content.filter(isObject).flatMap((it) => fileOf(it) ?? [])
    : [];
}

function fileOf({ type, source, metadata }: Fields): FileUIPart | undefined {
  if (!isObject(source) || typeof source.value !== "string") return undefined;
  const unnamed = type === "image" ? "image/*" : "application/octet-stream";
  const mediaType = typeof source.mimeType === "string" ? source.mimeType : unnamed;
  const filename =
    isObject(metadata) && typeof metadata.filename === "string" ? metadata.filename : undefined;
  const file = { type: "file" as const, mediaType, ...(filename !== undefined && { filename }) };
  if (source.type === "data") return { ...file, url: `data:${mediaType};base64,${source.value}` };
  // A page may make a link of it, and a server may download it.
  return source.type === "url" && /^(https?:\/\/|data:|gs:\/\/|s3:\/\/)/i.test(source.value)
    ? { ...file, url: source.value }
    : undefined;
}

function textOf(value: unknown): TextUIPart {
  return { type: "text", text: typeof value === "string" ? value : JSON.stringify(value) };
}
