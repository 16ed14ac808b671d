/** Text and files, in forms that every model takes. */

import type { FilePart, FileUIPart, TextPart } from "ai";

export function fileOf(part: FileUIPart): FilePart | TextPart {
  const { url, mediaType, filename } = part;
  return URL.canParse(url) ? { type: "file", data: new URL(url), mediaType, filename } : noteOf(part);
}

export function noteOf({ type, mediaType }: { type: string; mediaType?: string | undefined }): TextPart {
  return textOf(`[The ${(mediaType ?? type).startsWith("image") ? "image" : "file"} is left out.]`);
}

/** Providers refuse half of a surrogate pair. */
export function textOf(text: string): TextPart {
  return { type: "text", text: text.toWellFormed() };
}
