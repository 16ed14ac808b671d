/**
 * Remembers which sends a task has made, across its awaits. JavaScript has no names for tasks, so each send follows the
 * latest one in its async context. A task inherits the sends of the code that started it, and gives that code the sends which
 * it makes before its first `await`. Journal 5140 has the alternatives.
 */

import { AsyncLocalStorage } from "node:async_hooks";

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

  /** Becomes the latest send of the running task. */
  constructor(
    readonly call: number,
    readonly target: Target,
  ) {
    const latest = latestSend.getStore();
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

/** One client's failed sends that nobody has seen. */
export class FailedSends {
  readonly #byChannel = new Map<string, Set<Send>>();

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
