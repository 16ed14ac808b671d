/**
 * One hold, from its attach until it is lost or let go of: what is buffered, and how far the application is.
 *
 * A message counts only once it is taken. Until then it can be dropped at any moment, because a reattach
 * asks for everything after the last one taken. So a failover shows neither a gap nor a repeat, and a
 * suspension holds back even what has already arrived. An idle hold has no timer.
 */

import { Waiters } from "./aborts.js";
import { type AnswerTo, Call, type CallOptions, Detach, type Ending, afterOverload } from "./calls.js";
import type { Engine } from "./engine.js";
import { HoldLost, Refused, RunnelError, type Unknown, ignore } from "./errors.js";
import * as limits from "./limits.js";
import type { Tape } from "./recorder.js";
import type { Session, SessionHold } from "./session.js";
import { Finished, type Held, Message, Position, heldFrom, positionFrom } from "./values.js";
import type * as wire from "./wire/runnel.js";

/** A refusal with one of these says that the shard no longer has the hold. */
export const ENDINGS = new Set<wire.Code>(["DISPLACED", "HOLD_LOST", "LOAN_ENDED", "LOAN_OVERRUN"]);

export class Holding implements SessionHold {
  readonly subject: limits.Subject;
  readonly held: Held;
  /** How far this loan has to be kept apart from the client's others. */
  readonly isIsolated: boolean;
  readonly isLastAttempt: boolean;
  readonly changed = new Waiters();
  lost: HoldLost | undefined;
  isLetGo = false;
  /** For a loan, whether the application has released it, although that may not have taken effect yet. */
  isLeaving = false;
  /** Whether this is a loan that the application has not got. Its detach says so, whatever causes that. */
  isUntaken: boolean;
  /** For a loan, its latest deadline. */
  deadline: number;
  /** For a loan, what frees its room. */
  onLetGo: (() => void) | undefined;
  tape: Tape | undefined;
  /** The end of a closed channel once the application has taken it, until it takes more. */
  finished: Position | undefined;
  /** The newest round that the application has heard of, which is the one that its `fail` is about. */
  knownRound: number;
  readonly #engine: Engine;
  readonly #session: Session;
  /** For a loan, when it was granted or its last commit or extend ended, and how many are awaited. */
  #renewed = 0;
  #renewals = 0;
  /** For a loan, the highest commit that was asked for, until it is failed or suspended. */
  #committed: Position | undefined;
  #round: number;
  /** The last position that the application took in this round. */
  #taken = Position.START;
  #uncredited = 0;
  /** A queue in two halves, since `shift` may move a whole array. The front is kept reversed. */
  #front: Message[] = [];
  #back: Message[] = [];
  /** The start of a round that the application has not heard of. It comes before the messages. */
  #handedBack: Held | undefined;
  /** The end of a closed channel, which comes behind the messages up to it. */
  #comingEnd: Position | undefined;
  /** Deliveries are dropped until the reattach with this number is answered. */
  #reattach = 0;
  #ended: AbortController | undefined;

  constructor(engine: Engine, attach: Attach, held: wire.Held) {
    const { topic, channel, group } = attach.wire;
    this.subject = { topic, channel, group, token: held.token };
    this.held = heldFrom(held);
    this.#committed = this.held.committed;
    this.isIsolated = held.isolated;
    this.isLastAttempt = held.lastAttempt;
    this.isUntaken = !!attach.kind.value.loan;
    this.deadline = attach.kind.value.loan?.deadline ?? 0;
    if (this.deadline) this.#renewed = performance.now();
    this.#engine = engine;
    this.#session = attach.session!;
    this.#round = this.knownRound = this.held.round;
    this.#session.holds.set(held.token, this);
  }

  get signal(): AbortSignal {
    this.#ended ??= new AbortController();
    if (this.lost) this.#ended.abort(this.lost);
    return this.#ended.signal;
  }

  /** Makes a call on the hold's behalf. Throws if it is refused on the spot. */
  ask<K extends limits.CallKind, T>(
    kind: K,
    convert: (answer: AnswerTo<K>) => T,
    options: CallOptions,
  ): Promise<T> {
    // A commit would pass over the message that the release was to give back.
    if (this.isLeaving && (kind.$case === "commit" || (kind.$case === "suspend" && kind.value.commit)))
      this.release();
    const call = new HoldCall(this, kind);
    if (this.deadline) call.wire.elapsed = this.#elapsed();
    const answer = this.#ask(call, convert, options);
    if (this.deadline && (kind.$case === "commit" || kind.$case === "extend")) {
      this.#renewals++;
      this.#session.neglect.renew(this.subject.token, this.deadline);
      const end = () => {
        this.#renewals--;
        this.#renewed = performance.now();
      };
      answer.then(end, end);
    }
    if (this.deadline) this.#noteProgress(kind);
    return answer;
  }

  /** The committed position, if the application has let go of this loan with the next message undone. */
  givenUpAfter(): Position | undefined {
    const committed = this.#committed;
    if (this.lost?.code !== "HOLD_LOST" || !committed) return undefined;
    const isUndone = committed.compare(this.held.committed) === 0 || this.#taken.compare(committed) > 0;
    return isUndone ? committed : undefined;
  }

  detach(options: CallOptions): Promise<void> {
    const answer = this.#ask(new Detach(this.subject), ignore, options);
    this.#end(new HoldLost("HOLD_LOST"));
    this.release();
    return answer;
  }

  /** Like `detach`, but with nothing to report. */
  release(): void {
    if (this.isLetGo) return;
    this.isLetGo = true;
    if (!this.lost) this.giveUp(new HoldLost("HOLD_LOST"));
    this.onLetGo?.();
  }

  /** Ends a hold that the shard may still have. */
  giveUp(reason: HoldLost): void {
    if (this.lost) return;
    this.tape?.end(this.isLetGo ? undefined : reason.code);
    new Detach(this.subject, this.isUntaken).enqueue(this.#session);
    this.#end(reason);
  }

  /** Ends a hold that the shard no longer has. */
  lose(reason: HoldLost): void {
    if (this.lost) return;
    this.tape?.end(reason.code);
    this.#end(reason);
  }

  loseByRefusal(code: wire.Code, message: string): void {
    // For a loan, this being the first news means that a failover has swallowed that of its end.
    const hasEnded = this.deadline && (code === "HOLD_LOST" || code === "DISPLACED");
    this.lose(hasEnded ? new HoldLost("LOAN_ENDED") : new HoldLost(code, message));
  }

  deliver(message: wire.Message): void {
    if (this.#reattach) return;
    this.#back.push(new Message(message, this.#round));
    this.changed.wake();
  }

  /** A reattach brings the end again, which is no news if it has been taken in this round. */
  finish(end: wire.Position | undefined): void {
    if (this.#reattach || this.finished?.compare(positionFrom(end)) === 0) return;
    this.#comingEnd = positionFrom(end);
    this.changed.wake();
  }

  /** Whether there is something to take, or never will be. */
  isReadable(): boolean {
    return (this.lost ?? this.#handedBack ?? this.#comingEnd ?? this.#peek()) !== undefined;
  }

  /** Only now does a message count as received by the application. */
  take(): Message | Held | Finished | undefined {
    const held = this.#handedBack;
    if (held) {
      this.#handedBack = undefined;
      this.knownRound = held.round;
      this.tape?.handBack();
      return held;
    }
    const [message, end] = [this.#peek(), this.#comingEnd];
    if (end && (!message || message.position.compare(end) > 0)) {
      this.#comingEnd = undefined;
      this.finished = end;
      return new Finished(end);
    }
    if (message) {
      this.finished = undefined;
      this.#consume(message);
      this.tape?.delivery(message);
    }
    return message;
  }

  /** A commit can cross a redelivery on the wire. What it covers is not passed on again. */
  skipThrough(committed: Position): void {
    let next;
    while ((next = this.#peek()) && next.position.compare(committed) <= 0) this.#consume(next);
  }

  takeCredit(): wire.Credit | undefined {
    const cost = this.#uncredited;
    this.#uncredited = 0;
    return cost ? { ...this.subject, shard: this.#session.shard, cost } : undefined;
  }

  /** Whether its reattach can be deferred. A loan's cannot, since the leader must learn its deadline. */
  isIdle(): boolean {
    return !(this.#peek() || this.#comingEnd || this.#reattach || this.deadline);
  }

  /** Drops what is buffered, and asks for it again behind every call made so far. */
  restart(): void {
    if (this.lost) return;
    this.#drop();
    const { window } = this.#engine.settings;
    const value = {
      window,
      round: BigInt(this.#round),
      taken: limits.position(this.#taken),
      deadline: this.deadline,
      elapsed: this.#elapsed(),
    };
    const call = new Call(this.subject, { $case: "reattach", value });
    call.onEnd = (ending) => this.#handleReattached(ending);
    call.enqueue(this.#session);
    this.#reattach = call.number;
  }

  #ask<K extends limits.CallKind, T>(
    call: Call<K>,
    convert: (answer: AnswerTo<K>) => T,
    options: CallOptions,
  ) {
    if (this.lost) throw new Refused(this.lost.code, this.lost.message);
    call.session = this.#session;
    return this.#engine.ask(call, convert, options, this.tape);
  }

  #noteProgress(kind: limits.CallKind): void {
    if (kind.$case === "fail" || kind.$case === "suspend") this.#committed = undefined;
    if (kind.$case === "commit" && this.#committed && positionFrom(kind.value).compare(this.#committed) > 0)
      this.#committed = positionFrom(kind.value);
  }

  /** The milliseconds of a loan's deadline that have certainly passed. */
  #elapsed(): number {
    if (!this.deadline || this.#renewals) return 0;
    return Math.min(Math.floor(performance.now() - this.#renewed), limits.MAX_UINT32);
  }

  /** Only the latest reattach is awaited, so this is the ending of that one. */
  #handleReattached(ending: Ending): void {
    if (ending instanceof RunnelError) return this.#handleRefusal(ending);
    const held = heldFrom(ending.value as wire.Held);
    this.#reattach = 0;
    if (held.round !== this.#round) {
      this.#round = held.round;
      this.#taken = Position.START;
      this.#handedBack = held;
      this.finished = undefined;
      this.changed.wake();
    }
  }

  #handleRefusal({ code, message }: RunnelError): void {
    const refused = this.#reattach;
    if (ENDINGS.has(code)) this.loseByRefusal(code, message);
    else if (code === "OVERLOADED") afterOverload(() => this.#reattach === refused && this.restart());
    else this.giveUp(new HoldLost(code, message));
  }

  #peek(): Message | undefined {
    if (!this.#front.length && this.#back.length)
      [this.#front, this.#back] = [this.#back.reverse(), this.#front];
    return this.#front.at(-1);
  }

  #consume(first: Message): void {
    this.#front.pop();
    this.#taken = first.position;
    this.#uncredited += limits.MESSAGE_OVERHEAD + limits.sizeOf(first.body, first.headers);
    const { window } = this.#engine.settings;
    if (2 * this.#uncredited >= window) this.#session.credit(this, this.#uncredited < window);
  }

  #drop(): void {
    this.#session.withdraw(this.#reattach);
    this.#session.deferred.delete(this);
    this.#front.length = this.#back.length = this.#uncredited = 0;
    this.#comingEnd = undefined;
  }

  #end(reason: HoldLost): void {
    this.#drop();
    this.#session.holds.delete(this.subject.token);
    this.#session.neglect.end(this.subject.token);
    this.lost = reason;
    this.#handedBack = undefined;
    // The signal's listeners are the application's, and may call back in.
    if (this.#ended) queueMicrotask(() => this.#ended?.abort(reason));
    this.changed.wake();
  }
}

class HoldCall<K extends limits.CallKind> extends Call<K> {
  constructor(
    private readonly hold: Holding,
    kind: K,
  ) {
    super(hold.subject, kind);
    this.canLinger = kind.$case === "commit";
  }

  override end(ending: Ending): void {
    const kind: limits.CallKind = this.kind;
    if (kind.$case === "commit" && !(ending instanceof RunnelError))
      this.hold.skipThrough(positionFrom(kind.value));
    super.end(ending);
    if (ending instanceof Refused && ENDINGS.has(ending.code))
      this.hold.loseByRefusal(ending.code, ending.message);
  }
}

/** A hold that is granted when nobody awaits it any more is given back. */
export class Attach extends Call<{ $case: "attach"; value: wire.Attach }> {
  constructor(
    private readonly engine: Engine,
    subject: limits.Subject,
    loan?: wire.Loan,
  ) {
    super(subject, { $case: "attach", value: { window: engine.settings.window, loan } });
  }

  /** Throws if it is refused on the spot. */
  ask<T>(wrap: (holding: Holding) => T, options: CallOptions): Promise<T> {
    const engine = this.engine;
    // A loan is recorded only when the application gets it.
    const tape = this.kind.value.loan ? undefined : engine.settings.recorder?.tape(this.wire);
    const convert = (held: wire.Held) => {
      const holding = new Holding(engine, this, held);
      holding.tape = tape;
      if (!engine.isRunning) holding.giveUp(new HoldLost(engine.closedBy));
      return wrap(holding);
    };
    return engine.ask(this, convert, options, tape);
  }

  override expire(refused: Refused, unknown: Unknown): void {
    if (this.kind.value.loan) {
      // The shard counts an offer against the member until it is answered, so this must still be sent.
      this.end(unknown);
    } else {
      super.expire(refused, unknown);
      if (!this.isSent) return;
      this.session?.watchForAnswer(this);
    }
    this.onEnd = (ending) => {
      if (!(ending instanceof RunnelError))
        new Holding(this.engine, this, ending.value as wire.Held).release();
    };
  }
}
