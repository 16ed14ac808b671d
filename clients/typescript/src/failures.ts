/**
 * Tells the core when the application has looked at a failed send, or no longer can.
 *
 * A refused send blocks its channel until then. No timer may end that: an application can keep its promises for any
 * time, and would find a hole when it looked at them.
 */

import type { Driver } from "./driver.js";
import { Refused, earlierCodes, ignore } from "./errors.js";
import { collectGarbageIfAffordable } from "./garbage.js";
import { FailedSends, type Send, type Target } from "./lineage.js";

const SWEEP_MS = 250;

let stretches = 0;
let isInStretch = false;
const endStretch = () => void (isInStretch = false);

/**
 * Names the stretch of code that is making a send. The core takes the sends of one stretch for one task's, and `Failures` tells
 * it of that task's later ones. A stretch ends when a send is awaited, and with the microtasks that were due when it began.
 */
export function currentStretch(): number {
  if (!isInStretch) {
    isInStretch = true;
    stretches++;
    queueMicrotask(endStretch);
  }
  return stretches;
}

/** The promise of a send. It notes when the application is given its failure. */
export class SendPromise<T> extends Promise<T> {
  /** Set when the send fails. */
  onSeen: (() => void) | undefined;
  isSeen = false;

  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  /** `await`, `catch` and `Promise.all` come here too, because this is not a plain promise. */
  override then<A = T, B = never>(
    onOk?: ((value: T) => A | PromiseLike<A>) | null,
    onFailure?: ((reason: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    return super.then(onOk, (reason: unknown) => {
      this.isSeen = true;
      this.onSeen?.();
      if (onFailure) return onFailure(reason);
      throw reason;
    });
  }
}

// `await` and `then` read this at once, whereas `await` calls `then` only after other tasks have had a turn.
Object.defineProperty(SendPromise.prototype, "constructor", { get: () => (endStretch(), SendPromise) });

/** A call need not be awaited at once, or at all, so its failure must not end the process. */
export function markHandled(promise: Promise<unknown>): void {
  const wasInStretch = isInStretch;
  // A subclass would take its own `then` for the application's.
  void Promise.prototype.then.call(promise, undefined, ignore);
  isInStretch = wasInStretch;
}

export class Failures {
  /** By the call's id. */
  readonly #unseen = new Map<number, { promise: WeakRef<object>; send: Send | undefined }>();
  readonly #failedSends = new FailedSends();
  readonly #collected = new FinalizationRegistry((call: number) => this.#drop(call));
  #timer: NodeJS.Timeout | undefined;
  /** Whether the core has logged a warning, as it does for a failure that has gone unseen for a second. */
  hasWarned = false;
  /** Whether a send has been refused because of an earlier one, since the collector was last run. */
  #hasBlocked = false;
  /** Whether the application has looked at a failure since the last sweep. */
  #isLooking = false;
  #isClosed = false;

  constructor(private readonly engine: Pick<Driver, "commands" | "flushSoon">) {}

  get areAllSeen(): boolean {
    return !this.#unseen.size;
  }

  /**
   * Whether failures may be waiting only for the collector. Not while the application looks at some, since a task that
   * tries again after each refusal must then let the others have a turn, in which they can look at theirs.
   */
  get awaitsCollection(): boolean {
    return !this.areAllSeen && !this.#isLooking;
  }

  /** Throws if the running task has sends to this channel whose refusal only another task has seen. */
  checkSender(target: Target): void {
    const cause = this.#failedSends.handedOverIn(target);
    if (!cause) return;
    // The core knows nothing of this block, so it gives no warning that would have dropped promises collected.
    this.hasWarned = this.#hasBlocked = true;
    const why = `an earlier send to the channel was refused: ${cause.message}`;
    const error = new Refused("EARLIER_SEND_REFUSED", why);
    if (cause.retryAfter !== undefined) error.retryAfter = cause.retryAfter;
    earlierCodes.set(error, earlierCodes.get(cause) ?? cause.code);
    throw error;
  }

  /** A writer's wait has no `send`. */
  watch(call: number, promise: SendPromise<unknown>, error: unknown, send: Send | undefined): void {
    this.#hasBlocked ||= error instanceof Refused && error.code === "EARLIER_SEND_REFUSED";
    if (this.areAllSeen) this.hasWarned = false;
    this.#unseen.set(call, { promise: new WeakRef(promise), send });
    if (send) this.#failedSends.add(send);
    this.#collected.register(promise, call);
    promise.onSeen = () => {
      if (!this.#unseen.has(call)) return;
      // A task that sees a refusal knows that its later sends were refused too. That is not true of an unknown ending.
      const followers = send && error instanceof Refused ? this.#failedSends.followersOf(send) : [];
      if (send && error instanceof Refused)
        for (const follower of this.#failedSends.handOver(send, error))
          this.engine.commands.seen(follower.call);
      for (const told of [call, ...followers.map((follower) => follower.call)])
        if (this.#forget(told)) this.engine.commands.seen(told);
      this.#isLooking = !this.areAllSeen;
      this.engine.flushSoon();
    };
    if (!this.#isClosed) this.#sweepLater();
    else if (this.#unseen.size === 1) this.close();
  }

  /** From now on the application has one turn to look at a failure, before the core writes it to the console. */
  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#timer);
    setImmediate(() => this.#dropUnreachable());
  }

  #sweepLater(): void {
    this.#timer ??= setTimeout(() => this.#sweep(), SWEEP_MS).unref();
  }

  #sweep(): void {
    this.#timer = undefined;
    this.#isLooking = false;
    // The collector may not run by itself for hours, and until then every send to the channel is lost. This comes
    // before `deref`, because a promise that has been looked up survives until the next task.
    if (this.hasWarned && this.#hasBlocked && collectGarbageIfAffordable()) this.#hasBlocked = false;
    this.#dropUnreachable();
    if (this.#unseen.size) this.#sweepLater();
  }

  /** Finalizers alone would free no busy channel, because a new send is refused before they have run. */
  #dropUnreachable(): void {
    for (const [call, { promise }] of this.#unseen) if (this.#isClosed || !promise.deref()) this.#drop(call);
  }

  #forget(call: number): boolean {
    const send = this.#unseen.get(call)?.send;
    if (send) this.#failedSends.finish(send);
    return this.#unseen.delete(call);
  }

  #drop(call: number): void {
    if (!this.#forget(call)) return;
    this.engine.commands.dropped(call);
    this.engine.flushSoon();
  }
}

/** The promise of a writer's wait. It speaks for earlier messages, so only the core may refuse it. */
export class WriterPromise<T> extends SendPromise<T> {}
