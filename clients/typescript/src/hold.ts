/** The application's side of a hold. Whichever way it is let go of, the channel is detached. */

import type { CallOptions } from "./calls.js";
import { EndOfChannel, type HoldLost, ignore } from "./errors.js";
import type { Holding, Taker } from "./holding.js";
import * as limits from "./limits.js";
import { Messages } from "./messages.js";
import { Taking } from "./receipts.js";
import { generationFor } from "./streams.js";
import { Finished, type Held, Message, type Paused, type Position, pausedFrom, textFrom } from "./values.js";

export interface FailOptions extends CallOptions {
  /** What `inspect` shows to an operator. Its first 256 bytes are kept. */
  reason?: string | undefined;
}

export interface WaitOptions {
  /** Ends the wait by throwing the signal's reason. That loses nothing. */
  signal?: AbortSignal | undefined;
}

export interface CommitOptions extends CallOptions {
  /** That of the answer which gave the position, as for `read`. What a hold has given needs none. */
  generation?: number | undefined;
}

export interface SuspendOptions extends CommitOptions {
  /** Takes effect together with the suspension, or not at all. */
  commit?: Message | Position | undefined;
}

/**
 * A channel that this client holds: iterate over it for the messages after the committed position.
 *
 * It lasts through failovers and reconnects unnoticed. Messages come again only after a suspension or a
 * `fail`, and then with a higher `round`. An application that stops taking messages pauses this channel and
 * no other. Once another attach has taken the channel, iterating throws `HoldLost`, and calls are refused
 * and change nothing.
 *
 * Iterating ends after the last message of a closed channel. The hold can still commit, and iterating again
 * waits for what is handed back, or for the name's next life.
 */
export class Hold implements AsyncIterable<Message>, AsyncDisposable {
  /** @internal */
  protected readonly holding: Holding;

  /** @internal */
  constructor(holding: Holding) {
    this.holding = holding;
  }

  get channel(): string {
    return textFrom(this.holding.subject.channel);
  }

  get topic(): string {
    return textFrom(this.holding.subject.topic) || limits.DEFAULT;
  }

  /** The answer to the attach. */
  get held(): Held {
    return this.holding.held;
  }

  /** Higher for each attach of the channel, so it can fence writes to other systems. */
  get token(): number {
    return this.holding.held.token;
  }

  /** The committed position at the time of the attach. */
  get committed(): Position {
    return this.holding.held.committed;
  }

  /** Why the hold is over, if the client has heard that it is. */
  get lost(): HoldLost | undefined {
    return this.holding.lost;
  }

  /** The last position of a closed channel, once iterating has reached it and until the hold goes on. */
  get finished(): Position | undefined {
    return this.holding.finished;
  }

  /** Aborted when the hold is over. Give it to work that is only worth doing for the holder. */
  get signal(): AbortSignal {
    return this.holding.signal;
  }

  /**
   * The next message. Throws `HoldLost` if the hold is over, and `EndOfChannel` once after a closed channel's
   * last message. To stop waiting use `signal`. The loser of a `Promise.race` still takes a message, and a commit
   * that would pass over that is refused.
   */
  next(options: WaitOptions = limits.NO_OPTIONS): Promise<Message> {
    return this.#take(options, (event, resolve, fail) => {
      if (event instanceof Message) resolve(event);
      else if (event instanceof Finished) fail(new EndOfChannel());
      else return false;
      return true;
    });
  }

  /** Like `next`, but gives `Finished` at the end, and a `Held` when messages have been handed back. */
  nextEvent(options: WaitOptions = limits.NO_OPTIONS): Promise<Message | Held | Finished> {
    return this.#take(options, (event, resolve) => (resolve(event), true));
  }

  /** `settle` returns whether the event ends the wait. */
  #take<T>(
    options: WaitOptions,
    settle: (event: Message | Held | Finished, resolve: (value: T) => void, fail: Taker["fail"]) => boolean,
  ): Promise<T> {
    const taking = new Taking<T>((resolve, fail) => {
      limits.checkOptions(options, ["signal"]);
      const offer: Taker["offer"] = (event) => {
        const hasEnded = settle(event, resolve, fail);
        if (event instanceof Message) this.holding.receipts.watch(event, taking.receipt);
        return hasEnded;
      };
      this.holding.enlist({ offer, fail }, options.signal);
    });
    return taking;
  }

  /** The messages, until the channel ends or the hold is let go of. Leaving the loop keeps the hold. */
  messages(options: WaitOptions = limits.NO_OPTIONS): AsyncGenerator<Message, void> {
    return new Messages(this.holding, options);
  }

  /**
   * Records that everything up to here has been dealt with, so that the next holder starts after it. A
   * lower position than before changes nothing. There is no need to await it before the next message.
   * Until it is awaited, or has a `then`, it may wait up to 250 ms to be merged with the next ones.
   */
  commit(through: Message | Position, options: CommitOptions = limits.NO_OPTIONS): Promise<void> {
    return limits.attemptWith(options, limits.COMMIT_OPTIONS, () => {
      const position = limits.positionOf(through);
      const generation = generationFor(options.generation, through);
      if (generation === undefined) return this.holding.commit(position, options);
      return this.holding.ask(
        { $case: "commit", value: limits.position(through) },
        ignore,
        options,
        generation,
      );
    });
  }

  /**
   * Stops delivery on any server, for so many milliseconds or until a time, and hands back what is
   * uncommitted. No message is taken from the hold from this moment until then. `Infinity` means until a
   * resume.
   */
  suspend(end: number | Date, options: SuspendOptions = {}): Promise<Paused> {
    return limits.attemptWith(options, [...limits.COMMIT_OPTIONS, "commit"], () =>
      this.holding.ask(
        limits.suspension(end, options.commit),
        pausedFrom,
        options,
        generationFor(options.generation, options.commit),
      ),
    );
  }

  /** Ends a suspension or a back-off, and forgets earlier failures. Parking needs an operator. */
  resume(options: CallOptions = {}): Promise<void> {
    return limits.attemptWith(options, limits.CALL_OPTIONS, () =>
      this.holding.ask({ $case: "resume", value: {} }, ignore, options),
    );
  }

  /**
   * Says that the first uncommitted message could not be handled. It comes again after a back-off, with
   * all that follow it. After the topic's `maxAttempts` the channel is parked until a resume. It is refused
   * with `WRONG_POSITION` if an operator has skipped the message meanwhile, and with `NOTHING_UNREAD` if the
   * channel was deleted.
   */
  fail(options: FailOptions = {}): Promise<Paused> {
    return limits.attemptWith(options, limits.FAIL_OPTIONS, () =>
      this.holding.ask({ $case: "fail", value: limits.failure(options.reason) }, pausedFrom, options),
    );
  }

  /** Ends the hold, after the calls made before. If that is unknown, the client goes on trying. */
  detach(options: CallOptions = {}): Promise<void> {
    const answer = limits.attemptWith(options, limits.CALL_OPTIONS, () => this.holding.detach(options));
    // One that is refused on the spot has ended nothing, but a loan that is over still has its room.
    if (this.lost) this.release();
    return answer;
  }

  /** Like `detach`, but it neither waits nor fails. The end of an `await using` does this. */
  release(): void {
    this.holding.release();
  }

  [Symbol.asyncIterator](): AsyncGenerator<Message, void> {
    return this.messages();
  }

  async [Symbol.asyncDispose](): Promise<void> {
    this.release();
  }
}
