/**
 * Keeps a commit from passing over a message that the application has never seen.
 *
 * A `next` that has lost a `Promise.race` still takes a message, and no promise can tell that it has lost. So a message
 * that was passed on to another promise, as a race does and a plain `await` does not, is unseen until it is read.
 */

import { inspect } from "node:util";

import { Refused } from "./errors.js";
import type { Message, Position } from "./values.js";

export interface Receipt {
  isPassedOn: boolean;
  isRead: boolean;
}

/** The promise of a `next`. */
export class Taking<T> extends Promise<T> {
  readonly receipt: Receipt = { isPassedOn: false, isRead: false };

  static {
    // `await` calls `then` only if the constructor is another than `Promise`.
    this.prototype.constructor = Promise;
  }

  override then<A = T, B = never>(
    onOk?: ((value: T) => A | PromiseLike<A>) | null,
    onFailure?: ((reason: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    this.receipt.isPassedOn = true;
    return super.then(onOk, onFailure);
  }
}

/** The messages of a hold's current round that were given out, and may not have been seen. */
export class Receipts {
  #given: { position: Position; receipt: Receipt }[] = [];
  #round = 0;

  give({ position, round }: Message, receipt: Receipt): void {
    if (round !== this.#round) [this.#given, this.#round] = [[], round];
    while (this.#given.at(-1)?.receipt.isRead) this.#given.pop();
    this.#given.push({ position, receipt });
  }

  /** Like `give`, and keeps the receipt up to date. The message becomes an ordinary one when it is first read. */
  watch(message: Message, receipt: Receipt): void {
    this.give(message, receipt);
    const fields = Object.getOwnPropertyDescriptors(message);
    const read = () => {
      receipt.isRead = true;
      for (const name of ["then", inspect.custom]) Reflect.deleteProperty(message, name);
      return Object.defineProperties(message, fields);
    };
    for (const name of Object.keys(fields))
      Object.defineProperty(message, name, {
        get: () => Reflect.get(read(), name),
        set: (value) => Reflect.set(read(), name, value),
      });
    Object.defineProperties(message, {
      // A promise looks for this when it is resolved with the message, as that of an async function which returns it.
      then: { get: () => void (receipt.isPassedOn = true), configurable: true },
      [inspect.custom]: { value: read, configurable: true },
    });
  }

  /**
   * Throws if a commit up to there would pass over an unseen message. Whoever names a message's position knows of it,
   * unless the hold has given that as its channel's `end`.
   */
  checkCommit({ life, seq }: Pick<Position, "life" | "seq">, end: Position | undefined): void {
    const isEnd = end?.life === life && end.seq === seq;
    let covered = 0;
    for (const { position, receipt } of this.#given) {
      const order = position.life - life || position.seq - seq;
      if (order > 0) break;
      if ((order < 0 || isEnd) && receipt.isPassedOn && !receipt.isRead)
        throw new Refused(
          "BAD_REQUEST",
          `this would pass over the message ${position}, which \`next\` gave out and nothing has read; ` +
            "end a wait with its `signal` and not by a race, and use `suspend(0)` to get the message again",
        );
      covered++;
    }
    this.#given.splice(0, covered);
  }
}
