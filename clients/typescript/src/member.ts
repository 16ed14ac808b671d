/** A member of a pool. The core borrows its loans, and keeps each until the application takes it. */

import { Waiters } from "./aborts.js";
import type { Engine } from "./engine.js";
import { Refused } from "./errors.js";
import { Holding } from "./holding.js";
import type { Subject, Terms } from "./limits.js";
import type * as wire from "./wire/runnel.js";

export class Member {
  hasLeft = false;
  /** Why it has left, unless the application wanted it to. */
  failure: Refused | undefined;
  readonly changed = new Waiters();
  readonly #engine: Engine;
  readonly #id: number;
  readonly #subject: Subject;
  /** The core's answer to a `TakeLoan`, during that exchange. */
  #lent: Holding | undefined;

  constructor(engine: Engine, { subject, prefix, room, deadline, turn, keepsAlive }: Terms) {
    this.#engine = engine;
    this.#id = ++engine.lastMember;
    this.#subject = subject;
    engine.members.set(this.#id, this);
    engine.commands.join(this.#id, subject.topic, subject.group, prefix, room, deadline, turn, keepsAlive);
    engine.exchange();
    if (this.hasLeft) throw this.failure ?? new Refused("CLOSED");
  }

  get ownErrors(): Engine["ownErrors"] {
    return this.#engine.ownErrors;
  }

  /** The oldest loan that has not ended while it waited for the application. */
  take(): Holding | undefined {
    this.#engine.commands.takeLoan(this.#id);
    this.#engine.exchange();
    const loan = this.#lent;
    this.#lent = undefined;
    return loan;
  }

  leave(): void {
    if (this.hasLeft) return;
    this.#engine.commands.leave(this.#id);
    this.#engine.exchange();
    this.end();
  }

  handleLent(hold: number, channel: Uint8Array, held: wire.Held): void {
    this.#lent = new Holding(this.#engine, hold, { ...this.#subject, channel }, held, true);
  }

  end(failure?: Refused): void {
    this.hasLeft = true;
    this.failure = failure;
    this.#engine.members.delete(this.#id);
    this.changed.wake();
  }
}
