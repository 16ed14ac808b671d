/**
 * The client's side of its session in one shard: its calls in order, and the search for its leader.
 *
 * Calls leave in the order of their numbers, from the lowest unanswered one each time the shard is opened,
 * and never further than `MAX_AWAITED` above that one. Failover is driven by news: the client is connected
 * to all of the shard's nodes, and follows the winner's `route` at once. Asking them in turn is the fallback.
 * The shard keeps no outcome for a follow, so one that waits holds nothing back.
 */

import { type Connection, type RequestKind, SWEEP_MS, type Source } from "./connection.js";
import { HoldLost } from "./errors.js";
import { MAX_AWAITED, RESERVED_OUTCOMES, span } from "./limits.js";
import { Neglect } from "./neglect.js";
import type { Nodes } from "./nodes.js";
import type * as wire from "./wire/runnel.js";

/** The pause after a node refuses to open a shard. It doubles with each refusal, up to the longest. */
const FIRST_PAUSE_MS = 10;
const LONGEST_PAUSE_MS = 250;
/**
 * A node that answers pings but not an `Open` is given up after 3 s. They are counted in steps, so that a client
 * whose event loop was blocked does not blame the node.
 */
const OPEN_PATIENCE_SWEEPS = 12;
/** More than a request takes in a frame beside its message. */
const REQUEST_BYTES = 1 << 10;
/** 2^32 divided by the golden ratio, the usual multiplier for hashing. */
const SALT_MULTIPLIER = 0x9e3779b1;

/** A call, as its session sees it. */
export interface Queued {
  readonly wire: wire.Call;
  readonly size: number;
  number: number;
  isSent: boolean;
  readonly waitsUntil: number | undefined;
  mayHaveTakenEffect(): boolean;
  handleAnswer(answer: wire.Answer): void;
  giveUp(code: wire.Code): void;
}

export function isFollow(call: Queued): boolean {
  return call.waitsUntil !== undefined;
}

/** A hold, as its session sees it. */
export interface SessionHold {
  readonly subject: { readonly token: bigint };
  deliver(message: wire.Message): void;
  finish(end: wire.Position | undefined): void;
  isIdle(): boolean;
  restart(): void;
  lose(reason: HoldLost): void;
  giveUp(reason: HoldLost): void;
  takeCredit(): wire.Credit | undefined;
}

/** A member of a pool, as each of its sessions sees it. */
export interface SessionMember {
  join(session: Session): void;
  handleOffer(session: Session, offer: wire.Offer): void;
  askForMore(): void;
}

/**
 * Tells a shard to drop the outcomes of a finished burst of calls, which count against a budget.
 * Nobody awaits it. If it fails, the session's next call does the same job.
 */
class Release implements Queued {
  readonly wire: wire.Call = {
    shard: 0,
    number: 0n,
    awaited: 0,
    topic: new Uint8Array(),
    channel: new Uint8Array(),
    group: new Uint8Array(),
    token: 0n,
    salt: 0,
    previous: 0n,
    untaken: false,
    onBehalfOf: new Uint8Array(),
    leaseCondition: undefined,
    timeout: 0,
    kind: { $case: "release", value: {} },
  };
  readonly size = 0;
  number = 0;
  isSent = false;
  readonly waitsUntil = undefined;

  mayHaveTakenEffect(): boolean {
    return this.isSent;
  }

  handleAnswer(): void {}

  giveUp(): void {}
}

export class Session implements Source {
  /** Where the shard is open or opening. */
  connection: Connection | undefined;
  isOpen = false;
  readonly neglect = new Neglect();
  /** How often a call has had to be sent again. */
  retries = 0;
  readonly calls = new Map<number, Queued>();
  /** By token, the holds that are not lost. Invitations that name no hold take them in this order. */
  readonly holds = new Map<bigint, SessionHold>();
  /** The holds that wait for the leader's invitation to reattach. */
  readonly deferred = new Set<SessionHold>();
  /** Goes through them once. Starting afresh for each batch would walk over all that were deleted. */
  #nextDeferred = this.deferred.values();
  readonly members = new Map<bigint, SessionMember>();
  readonly #credits = new Set<SessionHold>();
  /** Attaches that nobody awaits any more but that may yet be answered, with a token to give back. */
  readonly #abandoned = new Map<number, Queued>();
  /** The follows that have not been sent since the shard was opened. They may lie far below the other calls. */
  #unsentFollows = new Set<Queued>();
  /** Only follows are below this. Asking a `Map` for its first key would walk over all that were deleted. */
  #lowest = 1;
  /** Calls from this number on have not been sent since the shard was opened. */
  #unsent = 1;
  #lastNumber = 0;
  /** The highest number of a call that has been written to a socket. */
  #lastSent = 0;
  /** A running hash of the times of all calls, which soon differs between two copies of the client. */
  #salt = 0;
  #isBlocked = false;
  /** Whether the shard may remember more outcomes for this session than it reserves for each. */
  #needsRelease = false;
  #id: bigint | undefined;
  #term = 0n;
  #attempt = 0n;
  /** Whether the last node that was asked gave reason to doubt the known leader. */
  #doubt = false;
  #pause = FIRST_PAUSE_MS;
  #turn = 0;
  #timer: NodeJS.Timeout | undefined;

  constructor(
    readonly shard: number,
    private readonly nodes: Nodes,
  ) {}

  isNeeded(): boolean {
    return this.calls.size + this.holds.size + this.members.size > 0;
  }

  /** Gives a call its number. */
  push(call: Queued, canLinger = false): void {
    call.number = ++this.#lastNumber;
    call.wire.number = BigInt(call.number);
    call.wire.shard = this.shard;
    call.wire.salt = this.#salt = (Math.imul(this.#salt, SALT_MULTIPLIER) + performance.now() * 1e6) >>> 0;
    this.calls.set(call.number, call);
    if (isFollow(call)) this.#unsentFollows.add(call);
    if (this.isOpen) this.connection?.enlist(this, canLinger);
    else this.seekIfIdle();
  }

  /** Stops awaiting a call, which may make room for later ones. */
  withdraw(number: number): void {
    if (this.#unsentFollows.size) this.#unsentFollows.delete(this.calls.get(number)!);
    if (this.calls.delete(number) && this.#isBlocked) {
      this.#isBlocked = false;
      this.connection?.enlist(this);
    }
  }

  /** Passes on the answer to a call that has been withdrawn, if that comes after all. */
  watchForAnswer(call: Queued): void {
    if (this.isOpen && this.#abandoned.size < MAX_AWAITED) this.#abandoned.set(call.number, call);
  }

  credit(hold: SessionHold, canLinger: boolean): void {
    if (!this.isOpen) return;
    this.#credits.add(hold);
    this.connection?.enlist(this, canLinger);
  }

  /** Sends what means something only while the shard is open. */
  tell(request: RequestKind): void {
    if (this.isOpen) this.connection?.send(request);
  }

  fill(connection: Connection, requests: wire.Request[], room: number): number {
    if (!this.isOpen || connection !== this.connection) return room;
    for (const hold of this.#credits) {
      if (room <= 0) return room;
      this.#credits.delete(hold);
      const credit = hold.takeCredit();
      if (credit) requests.push({ kind: { $case: "credit", value: credit } });
      room -= REQUEST_BYTES;
    }
    this.#advanceLowest();
    for (const follow of this.#unsentFollows) {
      if (follow.number > this.#lowest) break;
      if (room <= 0) return room;
      room -= this.#send(follow, requests);
    }
    this.#unsent = Math.max(this.#unsent, this.#lowest);
    for (; this.#unsent <= this.#lastNumber && room > 0; this.#unsent++) {
      const call = this.calls.get(this.#unsent);
      if (!call) continue;
      this.#isBlocked = call.number - this.#lowest > MAX_AWAITED;
      if (this.#isBlocked) break;
      room -= this.#send(call, requests);
    }
    return room;
  }

  handleAnswer(answer: wire.Answer): void {
    const number = Number(answer.number);
    const call = this.calls.get(number) ?? this.#abandoned.get(number);
    this.withdraw(number);
    this.#abandoned.delete(number);
    call?.handleAnswer(answer);
    if (this.#needsRelease && this.isOpen) this.#releaseIfIdle();
  }

  /** Whether the shard has seen a call that this client never sent, which only a copy can have made. */
  isUsedByACopy(connection: Connection, opened: wire.Opened): boolean {
    return this.#expects(connection, opened) && opened.lastCall > this.#lastSent;
  }

  handleOpened(connection: Connection, opened: wire.Opened): void {
    if (!this.#expects(connection, opened)) return;
    // It has been replaced, and does not know yet.
    if (this.#knownTerm() > opened.term) return this.#seekLater(false);
    this.nodes.leaders.set(this.shard, { term: opened.term, node: connection.node! });
    this.#setTimer(undefined);
    this.#doubt = false;
    this.#pause = FIRST_PAUSE_MS;
    this.#unsent = 0;
    this.#unsentFollows = new Set([...this.calls.values()].filter(isFollow));
    this.#term = opened.term;
    this.isOpen = true;
    if (this.#id !== undefined && this.#id !== opened.session) {
      this.forget(
        "SESSION_FORGOTTEN",
        "the client was away for so long that the hold has ended; attach again",
      );
    }
    this.#id = opened.session;
    for (const hold of this.holds.values()) {
      if (opened.invites && hold.isIdle()) this.deferred.add(hold);
      else hold.restart();
    }
    this.#nextDeferred = this.deferred.values();
    for (const member of this.members.values()) member.join(this);
    connection.enlist(this);
  }

  handleInvite({ tokens, others, wantsReport }: wire.Invite): void {
    for (const token of tokens) {
      const hold = this.holds.get(token);
      if (hold && this.deferred.has(hold)) hold.restart();
    }
    for (let left = Math.min(others, this.deferred.size); left > 0; left--) {
      const hold = this.#nextDeferred.next().value;
      if (!hold) break;
      // The next leader invites this hold last, so that a series of handovers keeps none waiting for good.
      this.holds.delete(hold.subject.token);
      this.holds.set(hold.subject.token, hold);
      hold.restart();
    }
    if (wantsReport)
      this.tell({ $case: "deferred", value: { shard: this.shard, holds: this.deferred.size } });
  }

  handleClosed(connection: Connection, route: wire.Route): void {
    if (connection === this.connection) this.#seekLater(route.leader === 0 || route.term < this.#knownTerm());
  }

  /** Goes to the known leader, unless an `Open` is already on its way there. */
  follow(leader: number, isNews = false): void {
    this.#doubt = false;
    if (isNews) {
      this.#pause = FIRST_PAUSE_MS;
      this.nodes.connectToLeader(leader);
    }
    if (this.isOpen || !this.connection || this.connection !== this.nodes.welcomed(leader)) this.seek();
  }

  /** Whether the shard is needed, and is not open on a responsive connection. */
  isWaiting(): boolean {
    return this.isNeeded() && !(this.isOpen && this.connection?.isResponsive());
  }

  /** Starts the search for the leader, unless it is under way or over. */
  seekIfIdle(): void {
    if (!this.connection && !this.#timer) this.seek();
  }

  /** Opens the shard at the likeliest node that is connected. With none, a `Welcome` comes back here. */
  seek(): void {
    this.#close();
    this.connection = this.isNeeded() ? this.#likeliest() : undefined;
    if (!this.connection) return;
    const open = {
      shard: this.shard,
      term: this.#term,
      attempt: ++this.#attempt,
      holds: this.holds.size,
      frozenUpTo: this.neglect.highestToken(),
      makesRoom: [...this.calls.values()].some(({ wire }) =>
        ["delete", "admin"].includes(wire.kind?.$case ?? ""),
      ),
    };
    this.connection.send({ $case: "open", value: open });
    this.#awaitOpened(OPEN_PATIENCE_SWEEPS);
  }

  /** The client has closed. */
  abort(): void {
    this.#close();
    for (const hold of this.holds.values()) hold.lose(new HoldLost("CLOSED"));
    this.#giveUp("CLOSED", [...this.calls.values()]);
  }

  /** Ends what can't go on in a new session: the holds, and the calls that may have taken effect. */
  forget(code: wire.Code, holdMessage?: string): void {
    const uncertain = [...this.calls.values()].filter((call) => call.mayHaveTakenEffect());
    this.#giveUp(code, uncertain);
    for (const hold of this.holds.values()) hold.lose(new HoldLost(code, holdMessage));
  }

  #advanceLowest(): void {
    while (this.#lowest <= this.#lastNumber && !this.#awaitsOutcome(this.#lowest)) this.#lowest++;
  }

  /** Releases the outcomes of a burst of calls once all of them have ended. */
  #releaseIfIdle(): void {
    this.#advanceLowest();
    if (this.#lowest <= this.#lastNumber) return;
    this.#needsRelease = false;
    this.push(new Release(), true);
  }

  #awaitsOutcome(number: number): boolean {
    const call = this.calls.get(number);
    return call !== undefined && !isFollow(call);
  }

  /** Returns the room that it takes. A follow gets only what is left of its wait. */
  #send(call: Queued, requests: wire.Request[]): number {
    const { kind } = call.wire;
    if (kind?.$case === "follow") {
      kind.value.wait = span("a wait", Math.max(call.waitsUntil! - performance.now(), 0), kind.value.wait);
      this.#unsentFollows.delete(call);
    }
    if (call.isSent) this.retries++;
    call.isSent = true;
    this.#lastSent = Math.max(this.#lastSent, call.number);
    call.wire.awaited = Math.max(call.number - this.#lowest, 0);
    this.#needsRelease ||= call.wire.awaited >= RESERVED_OUTCOMES;
    requests.push({ kind: { $case: "call", value: call.wire } });
    return REQUEST_BYTES + call.size;
  }

  /** Whether this answers the latest `Open`. */
  #expects(connection: Connection, opened: wire.Opened): boolean {
    return !this.isOpen && connection === this.connection && opened.attempt === this.#attempt;
  }

  #giveUp(code: wire.Code, calls: Queued[]): void {
    for (const call of calls) {
      this.withdraw(call.number);
      call.giveUp(code);
    }
  }

  #knownTerm(): bigint {
    return this.nodes.leaders.get(this.shard)?.term ?? 0n;
  }

  /** The known leader's connection, or else that of the shard's next node in turn. */
  #likeliest(): Connection | undefined {
    const nodes = this.nodes.description?.nodes.get(this.shard) ?? [];
    const leader = this.nodes.leaders.get(this.shard)?.node ?? 0;
    for (const node of [leader, ...nodes]) this.nodes.want(node);
    let connection = this.#doubt ? undefined : this.nodes.welcomed(leader);
    for (let left = nodes.length; left > 0 && !connection; left--) {
      connection = this.nodes.welcomed(nodes[this.#turn++ % nodes.length]!);
    }
    return connection;
  }

  #close(): void {
    const wasOpen = this.isOpen;
    this.connection = undefined;
    this.isOpen = this.#isBlocked = false;
    this.deferred.clear();
    this.#credits.clear();
    this.#abandoned.clear();
    this.#setTimer(undefined);
    // A member that was waiting for this shard's answer can ask another.
    if (wasOpen) for (const member of this.members.values()) member.askForMore();
  }

  #seekLater(doubt: boolean): void {
    this.#close();
    this.#setTimer(this.#pause);
    this.#doubt = doubt;
    this.#pause = Math.min(2 * this.#pause, LONGEST_PAUSE_MS);
  }

  #awaitOpened(sweepsLeft: number): void {
    if (sweepsLeft === 0) this.#seekAgain();
    else this.#timer = setTimeout(() => this.#awaitOpened(sweepsLeft - 1), SWEEP_MS);
  }

  #setTimer(delay: number | undefined): void {
    clearTimeout(this.#timer);
    this.#timer = delay === undefined ? undefined : setTimeout(this.#seekAgain, delay);
  }

  readonly #seekAgain = (): void => {
    this.#doubt ||= this.connection !== undefined;
    this.seek();
  };
}
