/** Where a client's access token comes from. The core decides when to ask for one. */

import { readFile } from "node:fs/promises";

import { onAbort } from "./aborts.js";

/** A provider that takes longer has failed, and is asked again. */
const PATIENCE_MS = 10_000;

export type TokenSource = string | (() => string | Promise<string>);

export interface TokenOptions {
  /**
   * The access token, or a function that gives one: at the start, when half of a token's time is left, and
   * after a refusal. Default the file `$RUNNEL_TOKEN_FILE`, or else `$RUNNEL_TOKEN`.
   */
  token?: TokenSource | undefined;
}

export function sourceOf({ token }: TokenOptions): TokenSource {
  const file = process.env.RUNNEL_TOKEN_FILE;
  const read = async (file: string) => new TextDecoder("utf-8", { fatal: true }).decode(await readFile(file));
  const source = token ?? (file ? () => read(file) : (process.env.RUNNEL_TOKEN ?? ""));
  return typeof source === "string" ? source.trim() : source;
}

/** It gives up after `patience` milliseconds, or when the signal is aborted. */
export function provide(source: TokenSource, patience = PATIENCE_MS, signal?: AbortSignal): Promise<string> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(
      () => reject(new Error("it did not answer")),
      Math.min(patience, PATIENCE_MS),
    ).unref();
    const unwatch = signal && onAbort(signal, () => reject(signal.reason));
    Promise.resolve()
      .then(() => (typeof source === "string" ? source : source()))
      .then((token) => resolve(token.trim()))
      .catch(reject)
      .finally(() => {
        clearTimeout(timer);
        unwatch?.();
      });
  });
}
