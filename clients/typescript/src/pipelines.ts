/**
 * Keeps each channel's sends in order and without holes, through refusals and overloads.
 *
 * A send names the unanswered send before it in `Call.previous`, and the shard stores it only if that one was
 * stored. So when a send is refused, the sends behind it have had no effect and never will. After `OVERLOADED`
 * they all wait in their shard's throttle, and are made again under new numbers. After any other refusal they
 * are refused too, and so are new sends until the application has been told. Appends count as sends throughout.
 */

import { Refused, RunnelError, ignore } from "./errors.js";
import type { Queued, Session } from "./session.js";
import type * as wire from "./wire/runnel.js";

/** The pause after an overloaded shard refuses a send. It doubles for as long as the shard stores nothing. */
const FIRST_PAUSE_MS = 10;
const LONGEST_PAUSE_MS = 250;
/** These end all of the client's calls, so they are as true of the sends behind a refused one. */
const SHARED_CAUSES = new Set<wire.Code>([
  "CLOSED",
  "UNAUTHENTICATED",
  "TOKEN_EXPIRED",
  "EARLIER_SEND_REFUSED",
]);

/** A send, as its pipeline sees it. */
export interface SendCall extends Queued {
  end(ending: RunnelError): void;
}

/** A refusal that the application has not seen yet, and because of which new sends are refused. */
class Block {
  /** Set once the application has seen the refusal, or can never see it. */
  isOver = false;
  /** How many of the promises that share this block have not been garbage collected. */
  livePromises = 0;
  readonly #code: wire.Code;
  readonly #message: string;

  constructor(cause: unknown) {
    const isShared = cause instanceof RunnelError && SHARED_CAUSES.has(cause.code);
    const text = cause instanceof Error ? cause.message : String(cause);
    this.#code = isShared ? cause.code : "EARLIER_SEND_REFUSED";
    this.#message = isShared ? text : `an earlier send to the channel was refused: ${text}`;
  }

  /** Adds the promise of the refused send, or of one that is refused because of it. */
  add(promise: SendPromise<unknown>): void {
    promise.block = this;
    this.livePromises++;
    dropped.register(promise, this);
  }

  /** The error for a send behind the refused one. */
  error(): Refused {
    return new Refused(this.#code, this.#message);
  }
}

/**
 * Ends a block when all of its promises have been garbage collected, since nobody can await one then. No timer
 * may do this: an application can keep its promises for any time, and would find a hole when it looked at them.
 */
const dropped = new FinalizationRegistry<Block>((block) => {
  if (--block.livePromises === 0) block.isOver = true;
});

/** The promise of a send. It notes when the application is given its refusal. */
export class SendPromise<T> extends Promise<T> {
  /** Set when the send is refused. The sends that are refused because of it share its block. */
  block: Block | undefined;

  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  /** A send need not be awaited at once, or at all, so its failure must not end the process. */
  markHandled(): this {
    void super.then(undefined, ignore);
    return this;
  }

  /** `await`, `catch` and `Promise.all` come here too, because this is not a plain promise. */
  override then<A = T, B = never>(
    onOk?: ((value: T) => A | PromiseLike<A>) | null,
    onFailure?: ((reason: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    return super.then(onOk, (reason: unknown) => {
      if (this.block) this.block.isOver = true;
      if (onFailure) return onFailure(reason);
      throw reason;
    });
  }
}

/**
 * Where a session's sends wait out an overload.
 *
 * While any send waits here, new sends to the shard join the queue, and only a window of them is in flight. The
 * window shrinks to what the shard accepted when it refuses a send, and grows by one with each send that it
 * stores, as in TCP's slow start. So waiting sends add little to the load, however many there are.
 */
class Throttle {
  readonly waiting = new Map<number, Slot>();
  inFlight = 0;
  /** The message of the shard's latest `OVERLOADED`, which says which limit was reached. */
  cause = "";
  /** The keys of `waiting` from `#next` on, and those of some sends that have ended. */
  #order: number[] = [];
  #next = 0;
  #isSorted = true;
  #window = 1;
  #pause = FIRST_PAUSE_MS;
  #isPaused = false;

  constructor(readonly session: Session) {}

  add(slot: Slot): void {
    if (slot.call.isSent) this.session.retries++;
    slot.call.isSent = false;
    this.waiting.set(slot.serial, slot);
    this.#isSorted &&= slot.serial > (this.#order.at(-1) ?? 0);
    this.#order.push(slot.serial);
  }

  /** The shard has refused a send. The timer keeps no process alive, but the send's own deadline does. */
  backOff(error: Refused): void {
    this.#window = Math.max(this.inFlight, 1);
    if (error.code === "OVERLOADED") this.cause = error.message;
    if (this.#isPaused) return;
    this.#isPaused = true;
    setTimeout(() => {
      this.#isPaused = false;
      this.release();
    }, this.#pause).unref();
    this.#pause = Math.min(2 * this.#pause, LONGEST_PAUSE_MS);
  }

  /** The shard has accepted a send. */
  widen(): void {
    this.#window++;
    this.#pause = FIRST_PAUSE_MS;
  }

  /** Numbers as many of the waiting sends as the window has room for, the oldest first. */
  release(): void {
    if (!this.#order.length || this.#isPaused) return;
    if (!this.#isSorted) this.#compact().sort((a, b) => a - b);
    this.#isSorted = true;
    while (this.#next < this.#order.length && this.inFlight < this.#window) {
      const slot = this.waiting.get(this.#order[this.#next++]!);
      if (slot && this.waiting.delete(slot.serial)) slot.takeNumber(this);
    }
    if (2 * this.#next >= this.#order.length) this.#compact();
  }

  #compact(): number[] {
    this.#order = this.#order.slice(this.#next);
    this.#next = 0;
    return this.#order;
  }
}

/** An unanswered send's place in its channel's pipeline. Those that have numbers come before the rest. */
class Slot {
  before: Slot | undefined;
  behind: Slot | undefined;
  /**
   * Whether the send may be made again under a new number. It may not if the send before it ended as unknown,
   * since it could then leave a hole, nor if a delete is behind it, since it would pass that.
   */
  mayRepeat = true;
  /** Whether the send before it ended as unknown, so that only the shard can tell if this may be stored. */
  isBehindUnknown = false;
  /** The throttle of its shard, while the send waits there or has a number. */
  throttle: Throttle | undefined;

  constructor(
    readonly call: SendCall,
    readonly promise: SendPromise<unknown>,
    readonly key: string,
    readonly serial: number,
  ) {}

  isWaiting(): boolean {
    return this.throttle?.waiting.has(this.serial) ?? false;
  }

  takeNumber(throttle: Throttle): void {
    this.call.wire.previous = this.before?.call.wire.number ?? 0n;
    throttle.inFlight++;
    throttle.session.push(this.call);
  }

  /** Takes the send out of its throttle's queue or out of its session. */
  withdraw(): void {
    if (!this.throttle || this.throttle.waiting.delete(this.serial)) return;
    this.throttle.inFlight--;
    this.throttle.session.withdraw(this.call.number);
  }

  /** Ends a send that can wait no longer for an overload to pass. */
  refuseAsOverloaded(): void {
    this.call.end(new Refused("OVERLOADED", this.throttle?.cause));
  }
}

/** Names a channel among all topics. A topic's name has no slash. */
export function keyOf({ topic, channel }: Pick<wire.Call, "topic" | "channel">): string {
  const text = (name: Uint8Array) =>
    Buffer.from(name.buffer, name.byteOffset, name.length).toString("latin1");
  return `${text(topic)}/${text(channel)}`;
}

/** The unanswered sends of all of a client's channels, and the refusals that block some of the channels. */
export class Pipelines {
  readonly #slots = new Map<SendCall, Slot>();
  readonly #newest = new Map<string, Slot>();
  readonly #blocks = new Map<string, Block[]>();
  readonly #throttles = new Map<Session, Throttle>();
  #lastSerial = 0;

  constructor(private readonly forgetUnrouted: (call: SendCall) => void) {}

  /** The promise of a send that the library refuses on the spot. */
  refuse(key: string, error: unknown): Promise<never> {
    const promise = new SendPromise<never>((_, reject) => reject(error));
    this.#block(key, promise, error);
    return promise.markHandled();
  }

  /** The promise of a new send, if an earlier send's refusal has not been reported yet. */
  refuseIfBlocked(key: string): Promise<never> | undefined {
    const block = this.#blocks.get(key)?.find((block) => !block.isOver);
    if (!block) return undefined;
    const promise = new SendPromise<never>((_, reject) => reject(block.error()));
    block.add(promise);
    return promise.markHandled();
  }

  /** Adds a new send at the end of its channel's pipeline. */
  add(key: string, call: SendCall, promise: SendPromise<unknown>): void {
    const slot = new Slot(call, promise, key, ++this.#lastSerial);
    slot.before = this.#newest.get(key);
    if (slot.before) slot.before.behind = slot;
    this.#newest.set(key, slot);
    this.#slots.set(call, slot);
  }

  /** Gives a new send its number, unless earlier sends to its shard are waiting out an overload. */
  enqueue(call: SendCall, session: Session): void {
    const slot = this.#slots.get(call)!;
    let throttle = this.#throttles.get(session);
    if (!throttle) this.#throttles.set(session, (throttle = new Throttle(session)));
    slot.throttle = throttle;
    if (throttle.waiting.size) throttle.add(slot);
    else slot.takeNumber(throttle);
  }

  /**
   * Moves a send that the shard has refused, and those behind it, to the throttle. The first of them that may
   * not be repeated is refused instead, and so are the rest.
   */
  repeatLater(call: SendCall, error: Refused): void {
    let slot = this.#slots.get(call);
    const throttle = slot?.throttle;
    if (!slot?.mayRepeat || !throttle) return call.end(error);
    for (; slot?.mayRepeat && !slot.isWaiting(); slot = slot.behind) {
      slot.withdraw();
      throttle.add(slot);
    }
    throttle.backOff(error);
    if (slot && !slot.mayRepeat) slot.call.end(error);
  }

  /** Refuses a send whose deadline has passed, if it was waiting out an overload. */
  expireIfWaiting(call: SendCall): boolean {
    const slot = this.#slots.get(call);
    if (!slot?.isWaiting()) return false;
    slot.refuseAsOverloaded();
    return true;
  }

  /** Sees to it that no send which was made before a delete is stored after it. */
  keepAheadOfDelete(key: string): void {
    let firstWaiting: Slot | undefined;
    for (let slot = this.#newest.get(key); slot; slot = slot.before) {
      slot.mayRepeat = false;
      if (slot.isWaiting()) firstWaiting = slot;
    }
    firstWaiting?.refuseAsOverloaded();
  }

  /** Removes a send that has ended, and draws the consequences for the sends behind it. */
  end(call: SendCall, error: RunnelError | undefined): void {
    const slot = this.#slots.get(call);
    if (!slot) return;
    const { behind, throttle } = slot;
    this.#remove(slot);
    if (!error) {
      throttle?.widen();
      // The shard may have dropped this send's outcome by the time that the next is retried.
      if (behind && !behind.isBehindUnknown && !behind.before) behind.call.wire.previous = 0n;
    } else if (error instanceof Refused) {
      const block = this.#block(slot.key, slot.promise, error);
      for (let later = behind; later; later = later.behind) {
        this.#remove(later);
        block.add(later.promise);
        later.call.end(block.error());
      }
    } else if (behind) {
      behind.mayRepeat = false;
      behind.isBehindUnknown = true;
      if (behind.isWaiting()) behind.call.end(new Refused("EARLIER_SEND_REFUSED"));
    }
    throttle?.release();
  }

  /** Refuses all sends that are waiting out an overload. */
  giveUpWaiting(error: Refused): void {
    for (const { waiting } of this.#throttles.values()) {
      for (const slot of [...waiting.values()].sort((a, b) => a.serial - b.serial)) slot.call.end(error);
    }
  }

  /** Forgets the blocks that are over. */
  sweep(): void {
    for (const [key, blocks] of this.#blocks) {
      if (blocks.every((block) => block.isOver)) this.#blocks.delete(key);
    }
  }

  #block(key: string, promise: SendPromise<unknown>, cause: unknown): Block {
    const block = new Block(cause);
    block.add(promise);
    const others = this.#blocks.get(key)?.filter((other) => !other.isOver) ?? [];
    this.#blocks.set(key, [...others, block]);
    return block;
  }

  #remove(slot: Slot): void {
    this.#slots.delete(slot.call);
    if (!slot.throttle) this.forgetUnrouted(slot.call);
    slot.withdraw();
    const { before, behind } = slot;
    if (before) before.behind = behind;
    if (behind) behind.before = before;
    else if (before) this.#newest.set(slot.key, before);
    else this.#newest.delete(slot.key);
  }
}
