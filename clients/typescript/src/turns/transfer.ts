/** Passes lines between the application and the core. `crates/turns/src/conversation/transfer` has the rules. */

import { Refused } from "../errors.js";
import { type Link, encode } from "./link.js";

/** A batch ends with the line that takes it past so many characters. */
const BATCH = 4 << 20;

export interface ExportOptions {
  /** Only this conversation, which must exist. */
  conversation?: string | undefined;
  /** Only those whose names start so. */
  prefix?: string | undefined;
  /** Leaves out the names that sort before this one, to resume an export. */
  start?: string | undefined;
}

/** What an import has done so far. docs/build/turns-export.md describes the counts. */
export interface Imported {
  lines: number;
  stored: number;
  repeated: number;
  removed: number;
  spared: number;
}

export interface ImportOptions {
  /** Called after each batch. */
  onProgress?: (counts: Imported) => void;
}

/** Each is a line of JSON, as text or as its bytes, or the object that it would have. */
export type Lines = Iterable<string | object> | AsyncIterable<string | object>;

export async function* exportLines(link: Link, options: ExportOptions): AsyncGenerator<string, void> {
  for await (const piece of link.watch(options, undefined, "export")) {
    for (const line of piece.toString().split("\n").slice(0, -1)) yield `${line}\n`;
  }
}

function textOf(line: string | object): string {
  // `readLines()` has put this in the place of each byte that is not UTF-8. An export escapes it.
  if (typeof line === "string" && line.includes("\ufffd"))
    throw new TypeError("it is not in UTF-8; save the file as UTF-8, and write any U+FFFD as \\ufffd");
  const given = line instanceof Uint8Array ? new TextDecoder("utf-8", { fatal: true }).decode(line) : line;
  const text = typeof given === "string" ? given.replace(/\n$/, "") : encode(given);
  if (text.includes("\n")) throw new TypeError("it has a line break");
  // A file in UTF-16 without a byte-order mark may be valid UTF-8.
  if (text.includes("\0")) throw new TypeError("it is not in UTF-8; save the file as UTF-8");
  if (/\p{Surrogate}/u.test(text))
    throw new TypeError("it has half of a surrogate pair, which needs its escape");
  return text;
}

export async function importLines(link: Link, lines: Lines, options: ImportOptions): Promise<Imported> {
  if (typeof lines === "string") throw new TypeError("give an iterable of lines, such as an array");
  const counts: Imported = { lines: 0, stored: 0, repeated: 0, removed: 0, spared: 0 };
  let [batch, size] = [[] as string[], 0];
  async function flush(): Promise<void> {
    if (!batch.length) return;
    const done = await link.ask<Imported>("import", {
      lines: batch.join("\n"),
      first_line: counts.lines + 1,
    });
    done.lines = batch.length;
    for (const name of Object.keys(counts) as (keyof Imported)[]) counts[name] += done[name];
    [batch, size] = [[], 0];
    options.onProgress?.({ ...counts });
  }
  for await (const line of lines) {
    let text: string;
    try {
      text = textOf(line);
    } catch (cause) {
      await flush();
      throw new Refused("BAD_REQUEST", `line ${counts.lines + 1}: ${(cause as Error).message}`, { cause });
    }
    batch.push(text);
    if ((size += text.length) >= BATCH) await flush();
  }
  await flush();
  return counts;
}
