/**
 * Keeps each channel's sends in order and without holes, through refusals and overloads.
 *
 * A send names the unanswered send before it in `Call.previous`, and the shard stores it only if that one was
 * stored. So when a send is refused, the sends behind it have had no effect and never will. After `OVERLOADED`
 * they all wait in their shard's throttle, and are made again under new numbers. After any other refusal they
 * are refused too, and so are new sends until the application has been told. Appends count as sends throughout.
 */

import { Refused, RunnelError, ignore } from "./errors.js";
import { collectGarbageIfAffordable } from "./garbage.js";
import type { Queued, Session } from "./session.js";
import type * as wire from "./wire/runnel.js";

/** The pause after an overloaded shard refuses a send. It doubles for as long as the shard stores nothing. */
const FIRST_PAUSE_MS = 10;
const LONGEST_PAUSE_MS = 250;
/** 1 s: a failed send that the application has not looked at for this long is written to the console. */
const UNSEEN_SWEEPS = 4;
/** These end all of the client's calls, so they are as true of the sends behind a refused one. */
const SHARED_CAUSES = new Set<wire.Code>([
  "CLOSED",
  "WRONG_CLUSTER",
  "UNAUTHENTICATED",
  "TOKEN_EXPIRED",
  "EARLIER_SEND_REFUSED",
]);

/** A send, as its pipeline sees it. */
export interface SendCall extends Queued {
  end(ending: RunnelError): void;
}

/** The failure of a send, which is written to the console unless the application looks at it soon. */
class Failure {
  isSeen = false;

  constructor(
    readonly key: string,
    readonly text: string,
    /** The sweep at which it is written. */
    readonly due: number,
  ) {}

  see(): void {
    this.isSeen = true;
  }
}

/**
 * A refusal that the application has not seen yet, and because of which new sends are refused.
 *
 * It also ends when all of its promises have been garbage collected, since nobody can await one then. No timer
 * may end it: an application can keep its promises for any time, and would find a hole when it looked at them.
 */
class Block extends Failure {
  /** Whether it has refused a send since its promises were last counted. */
  hasGrown = false;
  #promises: WeakRef<SendPromise<unknown>>[] = [];
  readonly #code: wire.Code;
  readonly #message: string;

  constructor(
    key: string,
    cause: unknown,
    due: number,
    /** The refused send's place among all of the client's sends. */
    readonly serial: number,
    /** The blocks of the same channel. */
    private readonly siblings: Block[],
  ) {
    super(key, cause instanceof Error ? cause.message : String(cause), due);
    const isShared = cause instanceof RunnelError && SHARED_CAUSES.has(cause.code);
    this.#code = isShared ? cause.code : "EARLIER_SEND_REFUSED";
    this.#message = isShared ? this.text : `an earlier send to the channel was refused: ${this.text}`;
  }

  /** Adds the promise of the refused send, or of one that is refused because of it. */
  add(promise: SendPromise<unknown>): void {
    promise.failure = this;
    this.#promises.push(new WeakRef(promise));
  }

  isActive(): boolean {
    while (this.#promises.length && !this.#promises.at(-1)!.deref()) this.#promises.pop();
    return !this.isSeen && this.#promises.length > 0;
  }

  forgetCollected(): void {
    this.#promises = this.#promises.filter((promise) => promise.deref());
    this.hasGrown = false;
  }

  /** Seeing a refusal tells the application that its later sends to the channel were refused too. */
  override see(): void {
    if (this.isSeen) return;
    for (const block of this.siblings) block.isSeen ||= block.serial > this.serial;
    this.isSeen = true;
  }

  /** The error for a send behind the refused one. */
  error(): Refused {
    return new Refused(this.#code, this.#message);
  }
}

/** The promise of a send. It notes when the application is given its failure. */
export class SendPromise<T> extends Promise<T> {
  /** Set when the send fails. The sends that are refused because of it share the same one. */
  failure: Failure | undefined;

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
      this.failure?.see();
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
  /** The failures that have not been written to the console, the oldest first. */
  #unwritten: Failure[] = [];
  #sweeps = 0;
  #isClosed = false;
  #lastSerial = 0;

  constructor(private readonly forgetUnrouted: (call: SendCall) => void) {}

  /** The promise of a send that the library refuses on the spot. */
  refuse(key: string, error: unknown): Promise<never> {
    const promise = new SendPromise<never>((_, reject) => reject(error));
    this.#block(key, ++this.#lastSerial, promise, error);
    return promise.markHandled();
  }

  /** The promise of a new send, if an earlier send's refusal has not been reported yet. */
  refuseIfBlocked(key: string): Promise<never> | undefined {
    const block = this.#blocks.get(key)?.find((block) => block.isActive());
    if (!block) return undefined;
    const promise = new SendPromise<never>((_, reject) => reject(block.error()));
    block.add(promise);
    block.hasGrown = true;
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
      const block = this.#block(slot.key, slot.serial, slot.promise, error);
      for (let later = behind; later; later = later.behind) {
        this.#remove(later);
        block.add(later.promise);
        later.call.end(block.error());
      }
    } else {
      slot.promise.failure = new Failure(slot.key, error.message, this.#sweeps + UNSEEN_SWEEPS);
      this.#watch(slot.promise.failure);
      if (behind) {
        behind.mayRepeat = false;
        behind.isBehindUnknown = true;
        if (behind.isWaiting()) behind.call.end(new Refused("EARLIER_SEND_REFUSED"));
      }
    }
    throttle?.release();
  }

  /** Refuses all sends that are waiting out an overload. */
  giveUpWaiting(error: Refused): void {
    for (const { waiting } of this.#throttles.values()) {
      for (const slot of [...waiting.values()].sort((a, b) => a.serial - b.serial)) slot.call.end(error);
    }
  }

  /** Writes the failures that have gone unseen, and ends the blocks that nobody can see any more. */
  sweep(): void {
    this.#writeUnseen(++this.#sweeps);
    // The collector may not run by itself for hours, and until then every send to these channels is lost.
    // This comes before `isActive`, because a promise that has been looked up survives until the next task.
    const stuck = [...this.#blocks.values()]
      .flat()
      .filter((block) => !block.isSeen && block.hasGrown && block.due <= this.#sweeps);
    if (stuck.length && collectGarbageIfAffordable()) for (const block of stuck) block.forgetCollected();
    for (const [key, blocks] of this.#blocks) {
      let kept = 0;
      for (const block of blocks) if (block.isActive()) blocks[kept++] = block;
      if (!(blocks.length = kept)) this.#blocks.delete(key);
    }
  }

  /** There are no more sweeps, so from now on the application has one turn to look at a failure. */
  close(): void {
    this.#isClosed = true;
    setImmediate(() => this.#writeUnseen());
  }

  #watch(failure: Failure): void {
    if (this.#unwritten.push(failure) === 1 && this.#isClosed) setImmediate(() => this.#writeUnseen());
  }

  /** Writes one line for all the failures that are due, so that an outage does not flood the console. */
  #writeUnseen(dueBy = Infinity): void {
    const unseen = this.#unwritten.filter((failure) => !failure.isSeen);
    this.#unwritten = unseen.filter((failure) => failure.due > dueBy);
    const [first, count] = [unseen[0], unseen.length - this.#unwritten.length];
    if (!first || !count) return;
    console.error(
      "runnel: a send to %j failed: %s. Nobody has looked at this failure (or at %d others). After a refusal, " +
        "the channel's later sends are refused until one of their promises is awaited or all are dropped.",
      Buffer.from(first.key.slice(first.key.indexOf("/") + 1), "latin1").toString(),
      first.text,
      count - 1,
    );
  }

  #block(key: string, serial: number, promise: SendPromise<unknown>, cause: unknown): Block {
    const blocks = this.#blocks.get(key) ?? [];
    const block = new Block(key, cause, this.#sweeps + UNSEEN_SWEEPS, serial, blocks);
    block.add(promise);
    while (blocks.at(-1)?.isSeen) blocks.pop();
    // A new send joins the earliest refusal's block, so that seeing any such send frees the channel.
    let index = blocks.length;
    while (index > 0 && blocks[index - 1]!.serial > serial) index--;
    blocks.splice(index, 0, block);
    this.#blocks.set(key, blocks);
    this.#watch(block);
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
