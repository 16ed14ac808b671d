/** The answer to an append, which is also part of the error of one whose condition was not met. */

import { type Position, noteGeneration, positionFrom } from "./values.js";
import type * as wire from "./wire/runnel.js";

/** The answer to an append. If a condition was not met, it comes inside a `ConditionFailed`. */
export interface Appended {
  /** Only `ADDED` and `CREATED` change the channel. docs/reference/protocol.md has the rules. */
  readonly verdict: wire.Appended_Verdict;
  /** The channel's last position after the call, and whether it is closed then. */
  readonly end: Position;
  readonly closed: boolean;
  /** The producer's epoch with `STALE_EPOCH`, the seq that is due with `GAP`, and otherwise its highest. */
  readonly producer: number;
  /** Store it with `end` if you store that. */
  readonly generation: number;
}

export function appendedFrom({
  verdict,
  closed,
  producer,
  generation,
  ...appended
}: wire.Appended): Appended {
  const end = positionFrom(appended.end);
  noteGeneration(generation, [end]);
  return { verdict, end, closed, producer: Number(producer), generation: Number(generation) };
}
