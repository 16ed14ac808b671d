/** Passes the feed's batches to a sink. `crates/turns/src/feed` has the rules. */

import { setTimeout as sleep } from "node:timers/promises";

import { RunnelError } from "../errors.js";
import type { Link } from "./link.js";

/** After a sink has failed, its events come again this much later. */
const RETRY_MS = 1_000;

/** A turn has ended. docs/build/turns-feed.md describes the fields. */
export interface Ended {
  type: "ended";
  key: string;
  conversation: string;
  life: number;
  seq: number;
  id: string;
  parent: string | null;
  status: "completed" | "stopped" | "interrupted" | "failed";
  error: string | null;
  attempt: number;
  usage: Record<string, number>;
  created_at: number;
  started_at: number | null;
  ended_at: number;
}

/** The conversation's turns that have this `life`, and a `seq` up to this one, are being removed. */
export interface Removed {
  type: "trimmed" | "deleted";
  key: string;
  conversation: string;
  life: number;
  seq: number;
}

export type FeedEvent = Ended | Removed;

/** Stores events. They are committed when it returns, and come again if it throws. */
export type Sink = (events: FeedEvent[]) => unknown;

export interface ConsumeOptions {
  /** How long a batch's first event waits for others. Default 1,000 ms. */
  linger?: number;
  /** Once this is aborted, it commits the batch that the sink has, and returns. */
  signal?: AbortSignal | undefined;
  /** Hears why a batch will come again. The default writes it to the console. */
  onError?: (error: unknown) => void;
}

/** With `follows` the sink gets the lines of an export in place of the events. */
export async function consume<Item>(
  link: Link,
  group: string,
  sink: (items: Item[]) => unknown,
  options: ConsumeOptions,
  follows = false,
): Promise<void> {
  const { linger, signal, onError = report } = options;
  const wasOpen = !link.engine.isClosed;
  while (!signal?.aborted) {
    try {
      // Asking for the next batch commits the last, and leaving gives it back.
      for await (const batch of link.watch({ group, linger, follows }, undefined, "consume")) {
        const events = JSON.parse(batch.toString()) as Item[];
        if (!events.length && signal?.aborted) return;
        try {
          if (events.length) await sink(events);
        } catch (error) {
          onError(error);
          break;
        }
      }
    } catch (error) {
      if (wasOpen && error instanceof RunnelError && error.code === "CLOSED") return;
      throw error;
    }
    await sleep(RETRY_MS);
  }
}

function report(error: unknown): void {
  console.error("runnel: the feed's events will come again:", error);
}
