/**
 * A member of a pool: it is joined in every shard, counts its room across them, and answers their offers.
 *
 * It never has more loans than room, counting those on their way and those that the application has not
 * taken. A shard that was turned down for want of room waits in a queue, so each has its turn.
 *
 * A new member asks one random shard for its first loan before it joins the others. Otherwise the nearest
 * shards would always answer first, and workers that live for a few loans would serve no other.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { Waiters } from "./aborts.js";
import { Call, type Ending, afterOverload } from "./calls.js";
import type { Description } from "./description.js";
import type { Engine } from "./engine.js";
import { Refused, RunnelError } from "./errors.js";
import { now } from "./history.js";
import { Attach, type Holding } from "./holding.js";
import { DEFAULT, NOTHING, type Terms } from "./limits.js";
import type { Session, SessionMember } from "./session.js";
import { textFrom } from "./values.js";
import type * as wire from "./wire/runnel.js";

/**
 * A borrow or a join that is unanswered for this long stops counting against the room. Otherwise one shard
 * whose leader has died would keep the member from all the others.
 */
const PATIENCE_MS = 500;

function shuffled<T>(items: Iterable<T>): T[] {
  const drawn = Array.from(items, (item) => ({ item, rank: Math.random() }));
  return drawn.sort((one, other) => one.rank - other.rank).map(({ item }) => item);
}

export class Member implements SessionMember {
  hasLeft = false;
  /** Why it has left, unless the application wanted it to. */
  failure: Refused | undefined;
  readonly changed = new Waiters();
  readonly #engine: Engine;
  readonly #terms: Terms;
  #free: number;
  /** Loans that the application has not taken yet, each with the time of its offer. */
  readonly #loans = new Map<Holding, number>();
  readonly #sessions = new Set<Session>();
  /** The number of each session's unanswered join. */
  readonly #joins = new Map<Session, number>();
  /** The joins among them that still count against the room. */
  readonly #asking = new Map<Session, NodeJS.Timeout>();
  readonly #passed = new Set<Session>();
  /** No other shard is joined until this one has answered a borrow, has nothing to offer, or is late. */
  #first: Session | undefined;

  constructor(engine: Engine, terms: Terms) {
    if (!engine.isRunning) throw new Refused(engine.closedBy);
    this.#engine = engine;
    this.#terms = terms;
    this.#free = terms.room;
    engine.settings.recorder?.join(terms);
    engine.pools.add(this);
    if (engine.nodes.description) this.learn(engine.nodes.description);
  }

  learn(description: Description): void {
    const shards = shuffled(description.dataShards);
    if (shards.length > 1 && !this.#sessions.size) {
      this.#first = this.#engine.session(shards[0]!);
      setTimeout(() => this.#endHeadStart(), PATIENCE_MS).unref();
    }
    for (const shard of shards) {
      const session = this.#engine.session(shard);
      if (this.#sessions.has(session)) continue;
      this.#sessions.add(session);
      session.members.set(this.#terms.member, this);
      this.join(session);
      session.seekIfIdle();
    }
  }

  join(session: Session): void {
    if (this.hasLeft || !session.isOpen || (this.#first && this.#first !== session)) return;
    this.#forgetJoin(session);
    this.#passed.delete(session);
    const { subject, member, prefix, keepsAlive } = this.#terms;
    // Even without room, for only an offer can put the shard in the queue.
    const call = new Call(subject, {
      $case: "join",
      value: { member, prefix, room: this.#free || 1, keepsAlive },
    });
    call.onEnd = (ending) => this.#handleJoined(session, ending);
    call.enqueue(session);
    this.#joins.set(session, call.number);
    const stopCounting = () => {
      this.#asking.delete(session);
      this.askForMore();
    };
    this.#asking.set(session, setTimeout(stopCounting, PATIENCE_MS));
  }

  handleOffer(session: Session, offer: wire.Offer): void {
    if (this.#engine.isolation.declines(offer))
      return session.tell({ $case: "pass", value: { ...offer, leave: false, hasIsolated: true } });
    if (this.#takeRoom()) return void this.#borrow(session, offer);
    session.tell({ $case: "pass", value: { ...offer, leave: false, hasIsolated: false } });
    this.#passed.add(session);
  }

  /** A shard's offers come ahead of its answer, so this asks one after another until one has work. */
  askForMore(): void {
    if (!this.#passed.size || !this.#free) return;
    let wanted = this.#free - [...this.#asking.keys()].filter((session) => session.isOpen).length;
    for (const session of this.#passed) {
      if (!session.isOpen) continue;
      if (wanted-- <= 0) return;
      this.join(session);
    }
  }

  /** The oldest loan that has not ended while it waited for the application. */
  take(): Holding | undefined {
    for (const [loan, since] of this.#loans) {
      this.#loans.delete(loan);
      if (!loan.lost) {
        loan.isUntaken = false;
        loan.tape = this.#engine.settings.recorder?.loan(loan.subject, loan.held, this.#terms.member, since);
        return loan;
      }
      loan.release();
    }
    return undefined;
  }

  leave(failure?: Refused): void {
    if (this.hasLeft) return;
    this.hasLeft = true;
    this.failure = failure;
    const { member } = this.#terms;
    this.#engine.pools.delete(this);
    this.#engine.settings.recorder?.leave(member);
    for (const session of this.#sessions) {
      session.members.delete(member);
      this.#forgetJoin(session);
      const pass = {
        shard: session.shard,
        member,
        channel: NOTHING,
        offer: 0n,
        leave: true,
        hasIsolated: false,
      };
      session.tell({ $case: "pass", value: pass });
    }
    for (const loan of this.#loans.keys()) loan.release();
    this.#loans.clear();
    this.changed.wake();
  }

  async #borrow(session: Session, offer: wire.Offer): Promise<void> {
    const subject = { ...this.#terms.subject, channel: Buffer.from(offer.channel), token: offer.token };
    const call = new Attach(this.#engine, subject, this.#terms);
    call.session = session;
    const since = now();
    let hasRoom = true;
    const { isolation } = this.#engine;
    const giveUpRoom = () => {
      isolation.remove(call);
      if (!hasRoom) return;
      hasRoom = false;
      this.#freeRoom();
    };
    const delay = isolation.begin(call, offer);
    if (delay) {
      await sleep(delay, undefined, { ref: false });
      if (this.hasLeft || !this.#engine.isRunning) return giveUpRoom();
    }
    const timer = setTimeout(giveUpRoom, PATIENCE_MS);
    let loan;
    try {
      loan = await call.ask((holding) => holding, {});
    } catch {
      // The channel is no longer free, or will be offered again.
      return giveUpRoom();
    } finally {
      clearTimeout(timer);
      this.#endHeadStart();
    }
    // The answer may be late, or the channel may have become isolated since the offer.
    const hasRival = loan.isIsolated && isolation.hasRival(call);
    if (this.hasLeft || hasRival || !(hasRoom ||= this.#takeRoom())) {
      loan.release();
      return giveUpRoom();
    }
    isolation.add(call, loan.isIsolated, loan.isLastAttempt);
    if (this.#terms.keepsAlive && !loan.lost) session.neglect.watch(loan.subject.token, loan.deadline);
    loan.onLetGo = giveUpRoom;
    this.#loans.set(loan, since);
    this.changed.wake();
  }

  #handleJoined(session: Session, ending: Ending): void {
    this.#forgetJoin(session);
    if (ending instanceof RunnelError) {
      if (!this.#mayPass(ending.code)) return this.leave(new Refused(ending.code, ending.message));
      afterOverload(() => this.join(session));
    }
    // Offers come ahead of the answer, so any that were taken have taken room by now.
    if (this.#free === this.#terms.room) this.#endHeadStart();
    this.askForMore();
  }

  #endHeadStart(): void {
    const first = this.#first;
    if (!first) return;
    this.#first = undefined;
    for (const session of this.#sessions) if (session !== first) this.join(session);
  }

  #mayPass(code: wire.Code): boolean {
    if (code !== "UNKNOWN_TOPIC" && code !== "UNKNOWN_GROUP") return code === "OVERLOADED";
    // One node that has yet to hear of the group must not end a member that all the others serve.
    const { topic, group } = this.#terms.subject;
    return !!this.#engine.nodes.description?.hasGroup(textFrom(topic) || DEFAULT, textFrom(group) || DEFAULT);
  }

  #takeRoom(): boolean {
    if (!this.#free) return false;
    this.#free--;
    return true;
  }

  #freeRoom(): void {
    this.#free++;
    this.askForMore();
  }

  #forgetJoin(session: Session): void {
    session.withdraw(this.#joins.get(session) ?? 0);
    this.#joins.delete(session);
    clearTimeout(this.#asking.get(session));
    this.#asking.delete(session);
  }
}
