/**
 * Notices the loans that the client promised to keep alive and did not, which shows that it was frozen.
 *
 * A shard takes a death back when the client opens it again. So `Open` names these loans, whose deaths were real.
 */

/** One for each shard. */
export class Neglect {
  /** By token, when each such loan will have gone for a whole deadline without a call to renew it. */
  readonly #due = new Map<bigint, number>();
  #highest = 0n;

  watch(token: bigint, deadline: number): void {
    this.#due.set(token, performance.now() + deadline);
  }

  renew(token: bigint, deadline: number): void {
    if (this.#due.has(token)) this.watch(token, deadline);
  }

  end(token: bigint): void {
    this.#check(token);
    this.#due.delete(token);
  }

  highestToken(): bigint {
    for (const token of this.#due.keys()) this.#check(token);
    return this.#highest;
  }

  #check(token: bigint): void {
    const due = this.#due.get(token);
    if (due !== undefined && due <= performance.now() && token > this.#highest) this.#highest = token;
  }
}
