/**
 * One hold, from its attach until it is lost or let go of.
 *
 * The core buffers its messages, and keeps copies of the next few here, so that taking one needs no exchange. A message
 * counts only once it is taken. Until then the core may revoke the copy, as it does for a failover or a suspension.
 */

import { Waiters } from "./aborts.js";
import { type AnswerTo, Call, type CallOptions } from "./calls.js";
import type { Engine } from "./engine.js";
import { HoldLost, Refused, ignore } from "./errors.js";
import * as limits from "./limits.js";
import {
  Finished,
  type Held,
  type Message,
  type Position,
  heldFrom,
  messageFrom,
  positionFrom,
} from "./values.js";
import type * as wire from "./wire/runnel.js";

export class Holding {
  readonly held: Held;
  readonly changed = new Waiters();
  lost: HoldLost | undefined;
  isLetGo = false;
  /** For a loan, whether the application has released it, although that may not have taken effect yet. */
  isLeaving = false;
  /** The committed position, if the application has let go of this loan with the next message undone. */
  givenUpAfter: Position | undefined;
  /** The end of a closed channel once the application has taken it, until it takes more. */
  finished: Position | undefined;
  readonly #engine: Engine;
  readonly #id: number;
  readonly #isLoan: boolean;
  readonly #messages: Message[] = [];
  /** Whether the core may have something behind those. */
  #hasMore = false;
  /** The core's answer to a `Take`, during that exchange. */
  #took: Message | Held | Finished | undefined;
  #ended: AbortController | undefined;

  constructor(
    engine: Engine,
    id: number,
    readonly subject: limits.Subject,
    held: wire.Held,
    isLoan = false,
  ) {
    this.held = heldFrom(held);
    this.#engine = engine;
    this.#id = id;
    this.#isLoan = isLoan;
    engine.holds.set(id, this);
  }

  get signal(): AbortSignal {
    this.#ended ??= new AbortController();
    if (this.lost) this.#ended.abort(this.lost);
    return this.#ended.signal;
  }

  /** Throws if it is refused on the spot. */
  commit({ life, seq }: Position, options: CallOptions): Promise<void> {
    this.#check(true);
    const { commands } = this.#engine;
    return this.#engine.call(
      (call, madeAt, timeout) => commands.commit(call, madeAt, timeout, this.#id, life, seq),
      ignore,
      options,
    );
  }

  /** Makes any other call on the hold's behalf. Throws if it is refused on the spot. */
  ask<K extends limits.CallKind, T>(
    kind: K,
    convert: (answer: AnswerTo<K>) => T,
    options: CallOptions,
  ): Promise<T> {
    this.#check(kind.$case === "suspend" && !!kind.value.commit);
    const [engine, request] = [this.#engine, new Call(limits.NO_SUBJECT, kind).encode()];
    const answer = engine.call(
      (call, madeAt, timeout) => engine.commands.callHold(call, madeAt, timeout, this.#id, request),
      convert,
      options,
    );
    engine.exchange();
    return answer;
  }

  detach(options: CallOptions): Promise<void> {
    const answer = this.ask({ $case: "detach", value: {} }, ignore, options);
    this.isLetGo = true;
    this.lose(new HoldLost("HOLD_LOST"));
    return answer;
  }

  /** Like `detach`, but with nothing to report. */
  release(): void {
    if (this.isLetGo) return;
    this.isLetGo = true;
    if (this.lost && !this.#isLoan) return;
    this.#engine.commands.release(this.#id);
    this.#engine.exchange();
    if (!this.lost) this.lose(new HoldLost("HOLD_LOST"));
  }

  /** Whether there may be something to take, or never will be. */
  isReadable(): boolean {
    return this.#messages.length > 0 || this.#hasMore || !!this.lost;
  }

  /** Only now does a message count as received by the application. */
  take(): Message | Held | Finished | undefined {
    let event: Message | Held | Finished | undefined = this.#messages.shift();
    if (event) {
      this.#engine.commands.taken(this.#id);
      this.#engine.flushSoon();
    } else if (this.#hasMore) {
      this.#hasMore = false;
      this.#engine.commands.take(this.#id);
      this.#engine.exchange();
      [event, this.#took] = [this.#took, undefined];
    }
    if (event) this.finished = event instanceof Finished ? event.end : undefined;
    return event;
  }

  deliver(message: Message): void {
    this.#messages.push(message);
    this.changed.wake();
  }

  handleMore(): void {
    this.#hasMore = true;
    this.changed.wake();
  }

  handleTook({ messages: [message], held, end }: wire.Followed, round: number): void {
    this.#took = message
      ? messageFrom(message, round)
      : held
        ? heldFrom(held)
        : new Finished(positionFrom(end));
  }

  revoke(): void {
    this.#messages.length = 0;
    this.#hasMore = false;
  }

  lose(reason: HoldLost): void {
    if (this.lost) return;
    this.lost = reason;
    this.revoke();
    this.#engine.holds.delete(this.#id);
    // The signal's listeners are the application's, and may call back in.
    if (this.#ended) queueMicrotask(() => this.#ended?.abort(reason));
    this.changed.wake();
  }

  #check(commits: boolean): void {
    // A commit would pass over the message that the release was to give back.
    if (this.isLeaving && commits) this.release();
    if (this.lost) throw new Refused(this.lost.code, this.lost.message);
  }
}
