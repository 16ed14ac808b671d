/**
 * A file of what clients asked and got back, for `runnel check`. The format is in docs/internals/history.md.
 *
 * Each line is written through at once, so the file stays true if the process is killed.
 */

import { closeSync, openSync, writeFileSync } from "node:fs";

import type { Topic } from "./values.js";

const FORMAT = 1;

/** Microseconds since the Unix epoch, from a clock that never goes back. */
export function now(): number {
  return Math.floor((performance.timeOrigin + performance.now()) * 1000);
}

/** In milliseconds. */
export interface HistoryOptions {
  /** How far two clients' clocks may differ. Default 1. */
  clockTolerance?: number;
  /** How far the cluster's clock may differ from any client's. Default 400. */
  clusterTolerance?: number;
  /** How long a healed cluster may take over a delivery. Default 10,000. */
  patience?: number;
}

/**
 * Give it to any number of clients as `history`, and each process its own. Bodies must be unique within a
 * channel. If the file can't be written, nothing more is, and `close` throws: no call fails for it.
 */
export class History implements Disposable {
  #file: number | undefined;
  #failure: unknown;

  constructor(
    path: string | URL,
    { clockTolerance = 1, clusterTolerance = 400, patience = 10_000 }: HistoryOptions = {},
  ) {
    this.#file = openSync(path, "w");
    this.write("header", {
      format: FORMAT,
      clock_tolerance_us: Math.round(clockTolerance * 1000),
      cluster_tolerance_us: Math.round(clusterTolerance * 1000),
      patience_us: Math.round(patience * 1000),
    });
  }

  /** Records a topic's settings, from `client.admin.topics()`. Each topic that is used needs this. */
  topic(topic: Topic): void {
    this.write("topic", {
      name: topic.name,
      groups: topic.groups,
      // JSON has `Infinity` as null, which is the format's word for never.
      idle_ms: topic.idle,
      history_ms: topic.history,
      max_attempts: topic.maxAttempts,
      backoff_ms: topic.backoff,
      max_backoff_ms: topic.maxBackoff,
    });
  }

  /** A fault such as `crash` begins now, and lasts until `healed`. */
  fault(kind: string, detail = ""): void {
    this.write("fault", { at: now(), kind, detail });
  }

  /** Every fault so far is over. Also call it when a run starts on a healthy cluster. */
  healed(): void {
    this.write("healed", { at: now() });
  }

  /** Until now, the clients took what they were given. */
  end(): void {
    this.write("end", { at: now() });
  }

  /** Writes any line of the format. A `bigint` becomes a number with all of its digits. */
  write(line: string, fields: object): void {
    // No name can pass for this mark, since half of a surrogate pair is refused in one.
    const marked = JSON.stringify({ [line]: fields }, (_, value) =>
      typeof value === "bigint" ? `\ud800${value}` : value,
    );
    this.writeLine(`${marked.replace(/"\\ud800(\d+)"/g, "$1")}\n`);
  }

  /** @internal */
  writeLine(line: string): void {
    if (this.#file === undefined || this.#failure) return;
    try {
      writeFileSync(this.#file, line);
    } catch (error) {
      this.#failure = error;
    }
  }

  /** Close the clients first. */
  close(): void {
    if (this.#file !== undefined) closeSync(this.#file);
    this.#file = undefined;
    if (this.#failure) throw this.#failure;
  }

  [Symbol.dispose](): void {
    this.close();
  }
}
