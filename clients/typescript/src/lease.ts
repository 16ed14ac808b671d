/** A hold that is only a token. The client keeps nothing for it, so any client can carry on with it. */

import { type AnswerTo, Call, type CallOptions } from "./calls.js";
import type { Engine } from "./engine.js";
import { Refused, ignore } from "./errors.js";
import type { CommitOptions, FailOptions, SuspendOptions } from "./hold.js";
import * as limits from "./limits.js";
import { FOLLOW_OPTIONS, type FollowOptions, type Followed, follow, generationFor } from "./streams.js";
import { type Held, type Message, type Paused, type Position, pausedFrom } from "./values.js";

/** To go on from an answer, give its `nextAfter` and `held.round`. */
export interface LeaseFollowOptions extends FollowOptions {
  /** Counts only above the committed position, and if the lease is still in `round`. */
  after?: Position | undefined;
  round?: number | undefined;
}

/**
 * The calls of a lease. Each renews it, and forgetting this object changes nothing.
 *
 * Once another attach has taken the channel they are refused with `DISPLACED`, and once the lease has lapsed
 * with `HOLD_LOST`. Pass on no message that was asked for before a `suspend` or `fail` of your own.
 */
export class Lease {
  /** With the channel, all that `Client.leased` needs to carry on. */
  readonly token: number;
  /** The answer to `lease`, if this came from there. */
  readonly held: Held | undefined;
  readonly #engine: Engine;
  readonly #subject: limits.Subject;

  /** @internal */
  constructor(engine: Engine, subject: limits.Subject, token: number, held?: Held) {
    // Without a token the calls would be an operator's, or a plain reader's.
    if (!limits.integer("a token", token)) throw new Refused("HOLD_LOST", "no lease has the token 0");
    this.token = token;
    this.held = held;
    this.#engine = engine;
    this.#subject = { ...subject, token: BigInt(token) };
  }

  /** Takes messages from after the committed position, or waits for some. */
  follow(options: LeaseFollowOptions = {}): Promise<Followed> {
    return limits.attemptWith(options, [...FOLLOW_OPTIONS, "round"], () => {
      if (typeof options.after === "string")
        throw new Refused("BAD_REQUEST", "a lease can only follow after a Position");
      return follow(this.#engine, this.#subject, options, options.round);
    });
  }

  /** See `Hold.commit`. */
  commit(through: Message | Position, options: CommitOptions = {}): Promise<void> {
    return limits.attemptWith(options, limits.COMMIT_OPTIONS, () =>
      this.#ask(
        { $case: "commit", value: limits.position(through) },
        ignore,
        options,
        generationFor(options.generation, through),
      ),
    );
  }

  /** Stops delivery for so many milliseconds or until a time, and hands back what is uncommitted. */
  suspend(end: number | Date, options: SuspendOptions = {}): Promise<Paused> {
    return limits.attemptWith(options, [...limits.COMMIT_OPTIONS, "commit"], () =>
      this.#ask(
        limits.suspension(end, options.commit),
        pausedFrom,
        options,
        generationFor(options.generation, options.commit),
      ),
    );
  }

  /** See `Hold.resume`. */
  resume(options: CallOptions = {}): Promise<void> {
    return limits.attemptWith(options, limits.CALL_OPTIONS, () =>
      this.#ask({ $case: "resume", value: {} }, ignore, options),
    );
  }

  /** See `Hold.fail`. Give the message's `round`: after a skip or a delete, it is refused without one. */
  fail(options: FailOptions & { round?: number | undefined } = {}): Promise<Paused> {
    return limits.attemptWith(options, [...limits.FAIL_OPTIONS, "round"], () =>
      this.#ask({ $case: "fail", value: limits.failure(options.reason, options.round) }, pausedFrom, options),
    );
  }

  /** Ends the lease. If that is unknown, it lapses by itself. */
  detach(options: CallOptions = {}): Promise<void> {
    return limits.attemptWith(options, limits.CALL_OPTIONS, () =>
      this.#ask({ $case: "detach", value: {} }, ignore, options),
    );
  }

  #ask<const K extends limits.CallKind, T>(
    kind: K,
    convert: (answer: AnswerTo<K>) => T,
    options: CallOptions,
    generation?: bigint,
  ): Promise<T> {
    return this.#engine.ask(new Call(this.#subject, kind, generation), convert, options);
  }
}
