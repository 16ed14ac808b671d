/**
 * Keeps apart the loans of channels that workers have died with, so that the right message is blamed.
 *
 * All of a client's members share this, because they die together. `docs/protocol.md` has the rules, under Pools.
 */

import type * as wire from "./wire/runnel.js";

/** A last attempt begins no sooner than this after the client's latest other borrow, which may be about to kill it. */
const SETTLING_MS = 1_000;

export class Isolation {
  readonly #isolated = new Set<object>();
  #lastAttempt: object | undefined;
  /** Another channel has been taken since the last attempt, so there is no use in putting off more. */
  #isBroken = false;
  #settlesAt = 0;

  declines(offer: wire.Offer): boolean {
    if (this.#lastAttempt) return offer.isolated || !(offer.overdue || this.#isBroken);
    return offer.isolated && this.#isolated.size > 0 && !offer.overdue;
  }

  /** Notes that an offer is being taken. Returns how many milliseconds the borrow has to wait first. */
  begin(borrow: object, offer: wire.Offer): number {
    this.add(borrow, offer.isolated, offer.lastAttempt);
    this.#isBroken = !offer.lastAttempt;
    if (offer.lastAttempt) return Math.max(this.#settlesAt - performance.now(), 0);
    this.#settlesAt = performance.now() + SETTLING_MS;
    return 0;
  }

  /** Whether another borrow is a last attempt, beside which there may be no isolated loan. */
  hasRival(borrow: object): boolean {
    return (this.#lastAttempt ?? borrow) !== borrow;
  }

  add(borrow: object, isIsolated: boolean, isLastAttempt: boolean): void {
    if (isIsolated) this.#isolated.add(borrow);
    if (isLastAttempt) this.#lastAttempt = borrow;
  }

  remove(borrow: object): void {
    this.#isolated.delete(borrow);
    if (this.#lastAttempt === borrow) this.#lastAttempt = undefined;
  }
}
