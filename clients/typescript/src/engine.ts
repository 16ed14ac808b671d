/** Connects a client's promises, holds and pools with the core, which knows them only by number. */

import { inspect } from "node:util";

import { onAbort } from "./aborts.js";
import { appendedFrom } from "./appended.js";
import { type TokenSource, provide } from "./bearer.js";
import type { AnswerTo, Call, CallOptions } from "./calls.js";
import type { Events } from "./core/records.js";
import type { Dialer } from "./dialer.js";
import { Driver, clock } from "./driver.js";
import {
  ConditionFailed,
  HoldLost,
  Refused,
  type RunnelError,
  Unknown,
  earlierCodes,
  ignore,
} from "./errors.js";
import { Failures, SendPromise, WriterPromise, currentStretch, markHandled } from "./failures.js";
import type { History } from "./history.js";
import * as limits from "./limits.js";
import { Send, type Target } from "./lineage.js";
import { type Location, Message, Position, type Stats, channelFrom, pageGenerations } from "./values.js";
import * as wire from "./wire/runnel.js";

/** How the core ends a call that is cancelled, as it would at the call's deadline. */
const EXPIRIES = new Set<wire.Code>(["UNAVAILABLE", "DEADLINE", "OVERLOADED"]);

export interface Settings {
  readonly dialer: Dialer;
  readonly timeout: number;
  readonly token: TokenSource;
  readonly history?: History | undefined;
}

/** Gives turns a client's engine. */
export const ENGINE = Symbol("engine");

/** What the engine asks of a hold that it hands the core's events to. */
interface HoldListener {
  givenUpAfter: Position | undefined;
  deliver(message: Message): void;
  handleMore(): void;
  handleTook(event: wire.Followed, round: number): void;
  revoke(): void;
  lose(reason: HoldLost): void;
}

/** What the engine asks of a member of a pool. */
interface MemberListener {
  readonly changed: { wake(): void };
  handleLent(hold: number, channel: Uint8Array, held: wire.Held): void;
  end(failure?: Refused): void;
}

interface TurnServer {
  begin(attempt: number, turn: string): void;
  onProblem(error: Refused, conversation: string): void;
}

/** A call that has not ended. */
interface Pending {
  readonly promise: Promise<unknown>;
  readonly resolve: (value: never) => void;
  readonly reject: (error: RunnelError) => void;
  readonly convert: (answer: never) => unknown;
  readonly signal: AbortSignal | undefined;
  readonly unwatch: (() => void) | undefined;
  readonly send: Send | undefined;
}

/** What the core has said of a writer. */
export interface Progress {
  stored: number;
  isCrowded: boolean;
}

/** What the core has said of a tail. */
export interface Tailing {
  /** The core gives at most a window of them before it pauses. */
  readonly messages: Message[];
  isPaused: boolean;
  end: { error?: Refused } | undefined;
  wake(): void;
}

type PromiseKind = new <T>(
  settle: (onOk: (value: T) => void, onFailure: Pending["reject"]) => void,
) => Promise<T>;

/** Writes the command of a call. */
type Writing = (call: number, madeAt: number, timeout: number) => void;

export function abortedUnsent(signal: AbortSignal): Refused {
  return new Refused("UNAVAILABLE", "the call was aborted, and had no effect", { cause: signal.reason });
}

export class Engine extends Driver implements Events {
  /** The holds and members that the core may still have news of. */
  readonly holds = new Map<number, HoldListener>();
  readonly members = new Map<number, MemberListener>();
  /** The errors with which its calls have ended, unless their signals ended them. */
  readonly ownErrors = new WeakSet<RunnelError>();
  /** The watchers and servers of turns by their calls' ids, and their running attempts. */
  readonly watchers = new Map<number, (data: Uint8Array) => void>();
  readonly servers = new Map<number, TurnServer>();
  readonly attempts = new Map<number, { isIdle: boolean; cancel(): void }>();
  readonly writers = new Map<number, Progress>();
  readonly tails = new Map<number, Tailing>();
  /** The messages of the answer that is being handled. */
  items: Message[] = [];
  lastCall = 0;
  lastMember = 0;
  readonly #calls = new Map<number, Pending>();
  readonly #failures = new Failures(this);
  /** That of the latest send. */
  #stretch = 0;
  #endClosing = ignore;
  readonly #closed = new Promise<void>((resolve) => (this.#endClosing = resolve));
  /** The answers to the latest `Locate` and `Count`. */
  #location: Location | undefined;
  #stats: Stats = { reconnects: 0, retries: 0, queuedCalls: 0, callsInFlight: 0 };

  /** Its first command must be `start` or `ask`. */
  constructor(readonly settings: Settings) {
    super(settings.dialer);
    this.isUnbatched = !!settings.history;
  }

  /**
   * Makes a call, which takes its place in the order now and ends within the timeout. Throws if its options are
   * refused. `convert` runs before the event that follows the answer is handled. A send or an append has a `target`.
   */
  call<A, T>(
    write: Writing,
    convert: (answer: A) => T,
    { timeout = this.settings.timeout, signal }: CallOptions,
    Kind: PromiseKind = Promise,
    target?: Target,
  ): Promise<T> {
    const seconds = limits.timeout(timeout) / 1000;
    if (signal?.aborted) throw abortedUnsent(signal);
    if (target) this.#failures.checkSender(target);
    const id = ++this.lastCall;
    const unwatch = signal && onAbort(signal, () => this.#cancel(id));
    let resolve!: Pending["resolve"], reject!: Pending["reject"];
    const promise = new Kind<T>((onOk, onFailure) => {
      resolve = onOk;
      reject = onFailure;
    });
    const send = target && this.#nameSender(id, target);
    this.#calls.set(id, { promise, resolve, reject, convert, signal, unwatch, send });
    write(id, clock(), seconds);
    // A send that is still in the batch would keep a channel blocked after all its other promises had been collected.
    if (promise instanceof SendPromise && this.#failures.awaitsCollection) this.exchange();
    else this.flushSoon();
    return promise;
  }

  /** Like `call`, for a call that needs no hold and has no command of its own. */
  ask<K extends limits.CallKind, T>(
    call: Call<K>,
    convert: (answer: AnswerTo<K>) => T,
    options: CallOptions,
  ): Promise<T> {
    const request = call.encode();
    const write: Writing = (id, madeAt, timeout) => this.commands.fetch(id, madeAt, timeout, request);
    if (call.kind.$case !== "append") return this.call(write, convert, options);
    const { topic, channel } = call.wire;
    return this.call(write, convert, options, SendPromise, { topic, channel });
  }

  /** The promise of a send or an append that is refused on the spot, which blocks its channel. */
  refuseSend({ topic, channel }: limits.Subject, error: unknown): Promise<never> {
    const [id, promise] = [++this.lastCall, new SendPromise<never>((_, reject) => reject(error))];
    const send = this.#nameSender(id, { topic, channel });
    this.commands.refuse(id, topic, channel, encodeRefusal(error));
    this.#failures.watch(id, promise, error, send);
    this.flushSoon();
    markHandled(promise);
    return promise;
  }

  locate({ topic, channel }: limits.Subject): Location | undefined {
    this.#location = undefined;
    this.commands.locate(topic, channel);
    this.exchange();
    return this.#location;
  }

  stats(): Stats {
    this.commands.count();
    this.exchange();
    return this.#stats;
  }

  close(): Promise<void> {
    this.commands.close();
    this.exchange();
    return this.#closed;
  }

  abort(): void {
    this.commands.abort(false);
    this.exchange();
  }

  onSent(call: number, life: number, seq: number): void {
    this.#succeed(call, new Position(life, seq));
  }

  onDone(call: number): void {
    this.#succeed(call, undefined);
  }

  onAnswered(call: number, answer: Uint8Array): void {
    const { $case, value } = wire.Answer.decode(answer).kind!;
    if ($case === "refused") this.#fail(call, refusal(value));
    else if ($case === "unknown") this.#fail(call, new Unknown(value.code, value.message));
    else if ($case === "page" || $case === "followed") this.#succeed(call, value);
    // Messages copy their bytes. Other answers may be kept as they are, so they must not share the core's memory.
    else this.#succeed(call, wire.Answer.decode(answer.slice()).kind!.value);
    this.items = [];
  }

  onItem(
    life: number,
    seq: number,
    time: number,
    round: number,
    body: Uint8Array,
    headers: Uint8Array,
  ): void {
    this.items.push(new Message(new Position(life, seq), body, headersFrom(headers), time, round));
  }

  onTailMessage(
    tail: number,
    life: number,
    seq: number,
    time: number,
    generation: number,
    body: Uint8Array,
    headers: Uint8Array,
  ): void {
    const [tailing, position] = [this.tails.get(tail), new Position(life, seq)];
    if (generation) pageGenerations.set(position, generation);
    tailing?.messages.push(new Message(position, body, headersFrom(headers), time, 0));
    tailing?.wake();
  }

  onTailPaused(tail: number): void {
    const tailing = this.tails.get(tail);
    if (tailing) tailing.isPaused = true;
    tailing?.wake();
  }

  onTailEnded(tail: number, error: Uint8Array): void {
    this.#endTail(tail, error.length ? refusal(wire.Error.decode(error)) : undefined);
  }

  onCrowded(writer: number): void {
    const progress = this.writers.get(writer);
    if (progress) progress.isCrowded = true;
  }

  onStored(writer: number, stored: number): void {
    Object.assign(this.writers.get(writer)!, { stored, isCrowded: false });
  }

  onUnmet(call: number, error: Uint8Array, appended: Uint8Array): void {
    const { code, message } = wire.Error.decode(error);
    this.#fail(call, new ConditionFailed(code, message, appendedFrom(wire.Appended.decode(appended))));
  }

  onAttached(call: number, hold: number, held: Uint8Array): void {
    this.#succeed(call, { hold, held: wire.Held.decode(held) });
  }

  onStatus(call: number, status: Uint8Array): void {
    this.#succeed(call, wire.NodeStatus.decode(status.slice()));
  }

  onMessage(
    hold: number,
    life: number,
    seq: number,
    time: number,
    round: number,
    body: Uint8Array,
    headers: Uint8Array,
  ): void {
    this.holds
      .get(hold)!
      .deliver(new Message(new Position(life, seq), body, headersFrom(headers), time, round));
  }

  onMore(hold: number): void {
    this.holds.get(hold)!.handleMore();
  }

  onRevoked(hold: number): void {
    this.holds.get(hold)!.revoke();
  }

  onTook(hold: number, round: number, event: Uint8Array): void {
    this.holds.get(hold)!.handleTook(wire.Followed.decode(event), round);
  }

  onLost(hold: number, error: Uint8Array): void {
    const { code, message } = wire.Error.decode(error);
    this.holds.get(hold)!.lose(new HoldLost(code, message));
  }

  onUndone(hold: number, life: number, seq: number): void {
    this.holds.get(hold)!.givenUpAfter = new Position(life, seq);
  }

  onLendable(member: number): void {
    this.members.get(member)!.changed.wake();
  }

  onLent(member: number, hold: number, channel: Uint8Array, held: Uint8Array): void {
    this.members.get(member)!.handleLent(hold, Buffer.from(channel), wire.Held.decode(held));
  }

  onDismissed(member: number, error: Uint8Array): void {
    const { code, message } = wire.Error.decode(error);
    this.members.get(member)!.end(code === "CLOSED" ? undefined : new Refused(code, message));
  }

  onLocated(info: Uint8Array): void {
    this.#location = channelFrom(wire.ChannelInfo.decode(info)).location;
  }

  onCounted(reconnects: number, retries: number, queuedCalls: number, callsInFlight: number): void {
    this.#stats = { reconnects, retries, queuedCalls, callsInFlight };
  }

  onReturned(call: number, json: string): void {
    this.#succeed(call, json);
  }

  onPulled(call: number, data: Uint8Array): void {
    this.watchers.get(call)?.(data);
  }

  onAttemptBegun(call: number, attempt: number, turn: string): void {
    this.servers.get(call)?.begin(attempt, turn);
  }

  onAttemptIdle(attempt: number): void {
    const running = this.attempts.get(attempt);
    if (running) running.isIdle = true;
  }

  onAttemptCancelled(attempt: number): void {
    this.attempts.get(attempt)?.cancel();
  }

  onProblem(call: number, conversation: string, error: Uint8Array): void {
    const { code, message } = wire.Error.decode(error);
    this.servers.get(call)?.onProblem(new Refused(code, message), conversation);
  }

  onTokenWanted(): void {
    const answer = (isOk: boolean, text: string) => {
      this.commands.token(isOk, text);
      this.exchange();
    };
    provide(this.settings.token).then(
      (token) => answer(true, token),
      (error: unknown) => answer(false, String(error)),
    );
  }

  onRecord(line: string): void {
    this.settings.history!.writeLine(line);
  }

  onClosed(error: Uint8Array): void {
    const { code, message } = wire.Error.decode(error);
    this.#endAll(Refused, code, message);
  }

  override onWarning(text: string): void {
    this.#failures.hasWarned = true;
    super.onWarning(text);
  }

  protected get events(): Events {
    return this;
  }

  protected onCrash(cause?: unknown): void {
    const message = "the client has closed, because its core failed or ran out of memory";
    if (cause) this.onWarning(`${message}: ${inspect(cause)}`);
    this.#endAll(cause ? Unknown : Refused, "CLOSED", message);
  }

  /** A core that closes has ended everything already, but one that fails has not. */
  #endAll(Failure: typeof Refused | typeof Unknown, code: wire.Code, message: string): void {
    this.stop();
    this.#failures.close();
    for (const member of this.members.values()) member.end(new Refused(code, message));
    for (const hold of this.holds.values()) hold.lose(new HoldLost(code, message));
    for (const tail of this.tails.keys()) this.#endTail(tail, new Refused(code, message));
    for (const [call, { promise }] of this.#calls) {
      this.#fail(call, new (promise instanceof WriterPromise ? Unknown : Failure)(code, message));
    }
    this.#endClosing();
  }

  #endTail(tail: number, error: Refused | undefined): void {
    const tailing = this.tails.get(tail);
    if (!tailing) return;
    this.tails.delete(tail);
    if (error) this.ownErrors.add(error);
    tailing.end = error ? { error } : {};
    tailing.wake();
  }

  #nameSender(call: number, target: Target): Send {
    const send = new Send(call, target, currentStretch());
    // Two tasks that one event wakes run in one stretch, but neither's sends follow the other's.
    if (send.stretch !== this.#stretch || !send.isNext) this.commands.nameTask(call, /* isStretch */ true);
    this.#stretch = send.stretch;
    return send;
  }

  #cancel(call: number): void {
    this.commands.cancel(call);
    this.flushSoon();
  }

  #succeed(call: number, answer: unknown): void {
    const { resolve, convert, unwatch, send } = this.#calls.get(call)!;
    send?.finish();
    resolve(convert(answer as never) as never);
    this.#calls.delete(call);
    unwatch?.();
  }

  #fail(call: number, error: RunnelError): void {
    const { promise, reject, signal, unwatch, send } = this.#calls.get(call)!;
    this.#calls.delete(call);
    unwatch?.();
    if (signal?.aborted && EXPIRIES.has(error.code)) {
      const message = "the call was aborted, and may or may not have taken effect";
      error =
        error instanceof Refused
          ? abortedUnsent(signal)
          : new Unknown("DEADLINE", message, { cause: signal.reason });
    } else this.ownErrors.add(error);
    if (promise instanceof SendPromise) this.#failures.watch(call, promise, error, send);
    markHandled(promise);
    reject(error);
  }
}

function headersFrom(encoded: Uint8Array): wire.Header[] {
  return encoded.length ? wire.Send.decode(encoded).headers : [];
}

/** Why the host has refused a message, as the core takes it. */
export function encodeRefusal(error: unknown): Uint8Array {
  const code = error instanceof Refused ? error.code : "BAD_REQUEST";
  return wire.Error.encode({
    code,
    message: error instanceof Error ? error.message : String(error),
  }).finish();
}

function refusal({ code, message, retryAfter, causedBy }: wire.Error): Refused {
  const refused = new Refused(code, message);
  if (retryAfter !== undefined) refused.retryAfter = retryAfter;
  if (causedBy) earlierCodes.set(refused, causedBy);
  return refused;
}
