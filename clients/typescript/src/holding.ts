/**
 * One hold, from its attach until it is lost or let go of.
 *
 * The core buffers its messages, and keeps copies of the next few here, so that taking one needs no exchange. A message
 * counts only once it is taken. Until then the core may revoke the copy, as it does for a failover or a suspension.
 */

import { onAbort } from "./aborts.js";
import { type AnswerTo, Call, type CallOptions } from "./calls.js";
import type { Engine } from "./engine.js";
import { HoldLost, Refused, ignore } from "./errors.js";
import * as limits from "./limits.js";
import { Receipts } from "./receipts.js";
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

/** Someone who waits for a hold's next event. */
export interface Taker {
  /** Returns whether that ends the wait. */
  offer(event: Message | Held | Finished): boolean;
  /** The hold is over, or the wait's signal has been aborted. */
  fail(error: unknown): void;
  unwatch?: (() => void) | undefined;
}

/** The promise of a commit that may wait to be merged. `await` calls `then` too, because this is not a plain promise. */
class CommitPromise<T> extends Promise<T> {
  holding: Holding | undefined;

  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  override then<A = T, B = never>(
    onOk?: ((value: T) => A | PromiseLike<A>) | null,
    onFailure?: ((reason: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    this.holding?.hastenCommits();
    this.holding = undefined;
    return super.then(onOk, onFailure);
  }

  /** To catch a failure is not to wait, unless the result is awaited in turn. */
  override catch<B = never>(onFailure?: ((reason: unknown) => B | PromiseLike<B>) | null): Promise<T | B> {
    const caught = new CommitPromise<T | B>((resolve) => resolve(super.then(undefined, onFailure)));
    caught.holding = this.holding;
    return caught;
  }
}

export class Holding {
  readonly held: Held;
  lost: HoldLost | undefined;
  isLetGo = false;
  /** For a loan, whether the application has released it, although that may not have taken effect yet. */
  isLeaving = false;
  /** The committed position, if the application has let go of this loan with the next message undone. */
  givenUpAfter: Position | undefined;
  /** The end of a closed channel once the application has taken it, until it takes more. */
  finished: Position | undefined;
  readonly receipts = new Receipts();
  readonly #engine: Engine;
  readonly #id: number;
  readonly #isLoan: boolean;
  readonly #messages: Message[] = [];
  /** Whether the core may have something behind those. */
  #hasMore = false;
  /** The core's answer to a `Take`, during that exchange. */
  #took: Message | Held | Finished | undefined;
  #ended: AbortController | undefined;
  readonly #takers: Taker[] = [];
  #isTurnDue = false;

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
    this.receipts.checkCommit({ life, seq }, this.finished);
    const { commands } = this.#engine;
    const promise = this.#engine.call(
      (call, madeAt, timeout) => commands.commitLazily(call, madeAt, timeout, this.#id, life, seq),
      ignore,
      options,
      CommitPromise,
    ) as CommitPromise<void>;
    promise.holding = this;
    return promise;
  }

  hastenCommits(): void {
    this.#engine.commands.hasten(this.#id);
    this.#engine.flushSoon();
  }

  /** Makes any other call on the hold's behalf. Throws if it is refused on the spot. */
  ask<K extends limits.CallKind, T>(
    kind: K,
    convert: (answer: AnswerTo<K>) => T,
    options: CallOptions,
    generation?: bigint,
  ): Promise<T> {
    const commit = kind.$case === "suspend" ? kind.value.commit : kind.$case === "commit" && kind.value;
    this.#check(!!commit);
    if (commit) this.receipts.checkCommit(positionFrom(commit), this.finished);
    const [engine, request] = [this.#engine, new Call(limits.NO_SUBJECT, kind, generation).encode()];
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

  /** Offers events to a taker, behind those who were waiting before. Throws if the signal is aborted already. */
  enlist(taker: Taker, signal: AbortSignal | undefined): void {
    signal?.throwIfAborted();
    taker.unwatch = signal && this.#watch(taker, signal);
    this.#takers.push(taker);
    this.#wake();
  }

  #watch(taker: Taker, signal: AbortSignal): () => void {
    return onAbort(signal, () => {
      this.#takers.splice(this.#takers.indexOf(taker), 1);
      taker.unwatch?.();
      taker.fail(signal.reason);
    });
  }

  #wake(): void {
    if (this.#isTurnDue || !this.#takers.length) return;
    this.#isTurnDue = this.#messages.length > 0 || this.#hasMore || !!this.lost;
    // In a callback of its own, no other code can run, and suspend, while the message passes through
    // promises to the application. It also gives every hold and socket its turn during a backlog.
    if (this.#isTurnDue) setImmediate(Holding.#takeTurn, this);
  }

  static #takeTurn(holding: Holding): void {
    holding.#isTurnDue = false;
    const taker = holding.#takers[0];
    if (!taker) return;
    const event = holding.#take();
    if (!event && holding.lost) taker.fail(holding.lost);
    if (event ? taker.offer(event) : holding.lost) holding.#takers.shift()!.unwatch?.();
    holding.#wake();
  }

  /** Only now does a message count as received by the application. */
  #take(): Message | Held | Finished | undefined {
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
    this.#wake();
  }

  handleMore(): void {
    this.#hasMore = true;
    this.#wake();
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
    this.#wake();
  }

  #check(commits: boolean): void {
    // A commit would pass over the message that the release was to give back.
    if (this.isLeaving && commits) this.release();
    if (this.lost) throw new Refused(this.lost.code, this.lost.message);
  }
}
