/**
 * Remembers which sends a task has made, across its awaits. JavaScript has no names for tasks, so each send follows the
 * latest one in its async context. A task inherits the sends of the code that started it, and gives that code the sends which
 * it makes before its first `await`. Journal 5140 has the alternatives.
 */

import { AsyncLocalStorage } from "node:async_hooks";

import type { Refused } from "./errors.js";
import type { Subject } from "./limits.js";

export type Target = Pick<Subject, "topic" | "channel">;

/** Sends of which each has followed the one before. When two tasks go on from one send, the second begins a branch. */
interface Branch {
  /** The `order` of its last send. */
  tip: number;
  unfinished: number;
  /** The send that its first one has followed, or an earlier one if the branches between are finished. */
  root: Send | undefined;
}

const latestSend = new AsyncLocalStorage<Send>();
let sendsMade = 0;

/** A send or an append. It must not refer to its promise, which the application can drop. */
export class Send {
  readonly order = ++sendsMade;
  readonly branch: Branch;
  /** Whether no other send has been made since the one that it follows. */
  readonly isNext: boolean;

  /** Becomes the latest send of the running task. */
  constructor(
    readonly call: number,
    readonly target: Target,
    readonly stretch: number,
  ) {
    const latest = latestSend.getStore();
    this.isNext = latest?.order === this.order - 1;
    const isTip = latest && latest.branch.tip === latest.order;
    this.branch = isTip ? latest.branch : { tip: 0, unfinished: 0, root: skipFinished(latest) };
    this.branch.tip = this.order;
    this.branch.unfinished++;
    latestSend.enterWith(this);
  }

  /** It has been stored, or its failure has been seen or dropped. Finished branches are let go, or a task would pile them up. */
  finish(): void {
    if (!--this.branch.unfinished) this.branch.root = skipFinished(this.branch.root);
  }

  /** Whether this unfinished send is `later`, or one of those that it has followed. */
  leadsTo(later: Send): boolean {
    for (let at: Send | undefined = later; at && at.order >= this.order; at = at.branch.root)
      if (at.branch === this.branch) return true;
    return false;
  }
}

function skipFinished(send: Send | undefined): Send | undefined {
  while (send && !send.branch.unfinished) send = send.branch.root;
  return send;
}

interface HandedOver {
  first: Send;
  cause: Refused;
  followers: Set<Send>;
  /** The earliest of all these sends on each of their branches. */
  heads: Map<Branch, Send>;
}

/** One client's failed sends that nobody has seen. */
export class FailedSends {
  readonly #byChannel = new Map<string, Set<Send>>();
  /** By channel: the refusals that only a task other than their maker has seen, each with its unseen followers. */
  readonly #handedOver = new Map<string, Set<HandedOver>>();

  add(send: Send): void {
    const key = keyOf(send.target);
    this.#byChannel.set(key, (this.#byChannel.get(key) ?? new Set()).add(send));
  }

  finish(send: Send): void {
    const key = keyOf(send.target);
    const failed = this.#byChannel.get(key)!;
    failed.delete(send);
    if (!failed.size) this.#byChannel.delete(key);
    send.finish();
    const handed = this.#handedOver.get(key);
    for (const it of handed ?? []) {
      if (!it.followers.delete(send) || it.followers.size) continue;
      handed!.delete(it);
      it.first.finish();
    }
    if (handed && !handed.size) this.#handedOver.delete(key);
  }

  /**
   * If the running task has not made `first`, its maker has handed the promise over, as a helper does. The maker's later
   * sends and those of its stretch, which this gives, then block only those that follow one of them, since the maker may
   * still be streaming.
   */
  handOver(first: Send, cause: Refused): Send[] {
    const [latest, key] = [latestSend.getStore(), keyOf(first.target)];
    if (latest && first.leadsTo(latest)) return [];
    const followers = [...this.#byChannel.get(key)!].filter(
      (it) => it !== first && (it.stretch === first.stretch || (it.order > first.order && first.leadsTo(it))),
    );
    // A batch that was made at once is no stream that could go on.
    if (followers.every((it) => it.stretch === first.stretch)) return followers;
    first.branch.unfinished++;
    const handed = this.#handedOver.get(key) ?? new Set();
    const latestFirst = [first, ...followers].sort((one, other) => other.order - one.order);
    const heads = new Map(latestFirst.map((send) => [send.branch, send]));
    this.#handedOver.set(key, handed.add({ first, cause, followers: new Set(followers), heads }));
    return followers;
  }

  /** The refusal that the running task has handed over without seeing it, if it has one in this channel. */
  handedOverIn(target: Target): Refused | undefined {
    const latest = this.#handedOver.size ? latestSend.getStore() : undefined;
    if (!latest) return undefined;
    for (const { heads, cause } of this.#handedOver.get(keyOf(target)) ?? [])
      for (let at: Send | undefined = latest; at; at = at.branch.root)
        if ((heads.get(at.branch)?.order ?? Infinity) <= at.order) return cause;
    return undefined;
  }

  /** Those with which the running task has followed `first` to its channel. None if `first` is another task's. */
  followersOf(first: Send): Send[] {
    const latest = latestSend.getStore();
    if (!latest || latest === first || !first.leadsTo(latest)) return [];
    const failed = [...this.#byChannel.get(keyOf(first.target))!];
    return failed.filter((send) => send.order > first.order && send.leadsTo(latest));
  }
}

function keyOf({ topic, channel }: Target): string {
  return `${Buffer.from(topic).toString("hex")} ${Buffer.from(channel).toString("latin1")}`;
}
