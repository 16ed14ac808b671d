/**
 * What a client's calls, holds and pools share: it routes calls to sessions, and events back to them.
 *
 * Nothing here runs the application's code or waits in the middle of a change, so an abort or a slow
 * handler can't leave it half way. Once it is closed it has no socket, and no timer that keeps a process.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { Waiters, onAbort } from "./aborts.js";
import { Bearer, type TokenSource } from "./bearer.js";
import { type AnswerTo, Call, type CallOptions, Detach } from "./calls.js";
import { type Connection, type EventKind, type Owner, SWEEP_MS, untilSweep } from "./connection.js";
import type { Description } from "./description.js";
import { type Dialer, newClientId } from "./dialer.js";
import { HoldLost, Refused, RunnelError, Unknown, handled } from "./errors.js";
import { Isolation } from "./isolation.js";
import * as limits from "./limits.js";
import { Nodes } from "./nodes.js";
import { Pipelines, SendPromise, keyOf } from "./pipelines.js";
import type { Recorder, Tape } from "./recorder.js";
import { Session, isFollow } from "./session.js";
import type { Stats } from "./values.js";
import type { Cluster } from "./wire/cluster.js";
import type * as wire from "./wire/runnel.js";

/** 2 s, which is longer than a failover. The nodes that are connected may be as out of date as the client. */
const STUCK_SWEEPS = 8;
/** How often a client that is closing looks whether its calls have ended. */
const CLOSING_POLL_MS = 5;
/** These tell the node their timeouts, so that its disk does no work for a caller who has gone. */
const MAY_NEED_DISK = new Set(["read", "list", "follow"]);

export interface Settings {
  readonly servers: readonly string[];
  readonly dialer: Dialer;
  readonly timeout: number;
  readonly window: number;
  readonly maxQueuedCalls: number;
  readonly maxQueuedBytes: number;
  readonly recorder: Recorder | undefined;
}

export function abortedUnsent(signal: AbortSignal): Refused {
  return new Refused("UNAVAILABLE", "the call was aborted, and had no effect", { cause: signal.reason });
}

export class Engine implements Owner {
  readonly nodes: Nodes;
  readonly pools = new Set<{ learn(description: Description): void; leave(failure?: Refused): void }>();
  isRunning = true;
  /** Why calls are refused once the client is no longer running. */
  closedBy: wire.Code = "CLOSED";
  lastMember = 0n;
  readonly isolation = new Isolation();
  readonly #sessions = new Map<number, Session>();
  /** Calls that wait for the description. */
  readonly #unrouted = new Set<Call>();
  readonly #pipelines: Pipelines;
  readonly #started = new Waiters();
  #sweeper = setTimeout(() => this.#sweep(), SWEEP_MS);
  readonly #bearer: Bearer;
  /** The access token that was in each connection's `Hello`, and the one that it was given last. */
  readonly #shown = new WeakMap<Connection, { first: string; last: string }>();
  /** Why no node would have the client, when that last happened. */
  #shutOut: Refused | undefined;
  #isClosed = false;
  /** Follows may wait for long, so they take no room from other calls. */
  readonly #queued = { calls: 0, follows: 0 };
  #queuedBytes = 0;
  #stuckSweeps = 0;
  #wrongClusterRefusals = 0;
  /** A node has been asked for a newer description since the last sweep. */
  #hasAsked = false;

  constructor(
    readonly settings: Settings,
    token: TokenSource,
  ) {
    this.#pipelines = new Pipelines((call) => this.#unrouted.delete(call as Call));
    this.#bearer = new Bearer(token, () => this.#showToken());
    this.#bearer.askIfDue();
    this.nodes = new Nodes(this, settings.dialer, settings.servers);
    this.nodes.explore();
  }

  session(shard: number): Session {
    let session = this.#sessions.get(shard);
    if (!session) this.#sessions.set(shard, (session = new Session(shard, this.nodes)));
    return session;
  }

  /**
   * Makes a call, which takes its place in the order now and ends within the timeout. Throws if it is
   * refused on the spot. `convert` runs before the event that follows the answer is handled.
   */
  ask<K extends limits.CallKind, T>(
    call: Call<K>,
    convert: (answer: AnswerTo<K>) => T,
    { timeout = this.settings.timeout, signal }: CallOptions,
    tape?: Tape,
  ): Promise<T> {
    const delay = limits.timeout(timeout);
    if (!this.isRunning) throw new Refused(this.closedBy);
    if (signal?.aborted) throw abortedUnsent(signal);
    const key = call.kind.$case === "send" || call.kind.$case === "append" ? keyOf(call.wire) : undefined;
    const refused = key && this.#pipelines.refuseIfBlocked(key);
    if (refused) return refused;
    const count = isFollow(call) ? "follows" : "calls";
    this.#checkRoom(call, this.#queued[count]);
    const record = this.settings.recorder?.begin(call, tape);
    const unwatch = signal && onAbort(signal, () => this.#expire(call, signal));
    if (MAY_NEED_DISK.has(call.kind.$case)) call.wire.timeout = Math.ceil(delay);
    const timer = setTimeout(() => this.#expire(call), delay);
    this.#queued[count]++;
    call.isCounted = count === "calls";
    this.#queuedBytes += call.size;
    const settle = (resolve: (value: T) => void, reject: (error: RunnelError) => void) => {
      call.onEnd = (ending) => {
        clearTimeout(timer);
        unwatch?.();
        this.#queued[count]--;
        call.isCounted = false;
        this.#queuedBytes -= call.size;
        record?.(ending);
        if (ending instanceof RunnelError) reject(ending);
        else resolve(convert(ending.value as AnswerTo<K>));
      };
    };
    let promise: Promise<T>;
    if (key) {
      const sent = (promise = new SendPromise<T>(settle).markHandled());
      call.pipelines = this.#pipelines;
      this.#pipelines.add(key, call, sent);
    } else {
      promise = handled(new Promise<T>(settle));
      if (call.kind.$case === "delete") this.#pipelines.keepAheadOfDelete(keyOf(call.wire));
    }
    this.#route(call);
    return promise;
  }

  /** The promise of a send or an append that is refused on the spot, which blocks its channel. */
  refuseSend(subject: limits.Subject, error: unknown): Promise<never> {
    return this.#pipelines.refuse(keyOf(subject), error);
  }

  async ready({ timeout = this.settings.timeout, signal }: CallOptions): Promise<Description> {
    const shutOut = this.#shutOut;
    if (this.isRunning && !this.nodes.description && !signal?.aborted) {
      let isLate = false;
      const timer = setTimeout(() => {
        isLate = true;
        this.#started.wake();
      }, limits.timeout(timeout));
      while (!(
        this.#isClosed ||
        this.nodes.description ||
        signal?.aborted ||
        isLate ||
        this.#shutOut !== shutOut
      )) {
        await this.#started.wait(signal);
      }
      clearTimeout(timer);
    }
    if (signal?.aborted) throw abortedUnsent(signal);
    if (!this.isRunning) throw new Refused(this.closedBy);
    if (!this.nodes.description) throw this.#shutOut ?? this.nodes.unavailable();
    return this.nodes.description;
  }

  stats(): Stats {
    let [retries, callsInFlight] = [0, 0];
    for (const session of this.#sessions.values()) {
      retries += session.retries;
      if (!session.isOpen) continue;
      for (const call of session.calls.values())
        if (call instanceof Call && call.isCounted && call.isSent) callsInFlight++;
    }
    return {
      reconnects: this.nodes.reconnects,
      retries,
      queuedCalls: this.#queued.calls - callsInFlight,
      callsInFlight,
    };
  }

  async close(): Promise<void> {
    const deadline = performance.now() + this.settings.timeout;
    this.#stop();
    for (const session of this.#sessions.values()) {
      for (const hold of session.holds.values()) hold.giveUp(new HoldLost("CLOSED"));
    }
    this.#endWaitingFollows();
    while (!this.#isSettled() && performance.now() < deadline) await sleep(CLOSING_POLL_MS);
    this.abort();
  }

  abort(): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.#stop();
    clearTimeout(this.#sweeper);
    this.nodes.close();
    this.#pipelines.close();
    this.#pipelines.giveUpWaiting(new Refused("CLOSED"));
    for (const call of this.#unrouted) call.giveUp("CLOSED");
    this.#unrouted.clear();
    for (const session of this.#sessions.values()) session.abort();
    this.#started.wake();
  }

  learnCluster(cluster: Cluster): void {
    const description = this.nodes.learn(cluster);
    if (!description) return;
    for (const session of this.#sessions.values()) {
      for (const node of description.nodes.get(session.shard) ?? []) this.nodes.want(node);
      // A shard none of whose nodes could be reached may have moved to some that are connected.
      session.seekIfIdle();
    }
    for (const pool of this.pools) pool.learn(description);
  }

  handleConnected(connection: Connection): void {
    const token = this.#bearer.token;
    if (token === undefined) return;
    this.#shown.set(connection, { first: token, last: token });
    const relayTo = connection.isRelayed ? connection.node : undefined;
    const hello = this.settings.dialer.hello(this.nodes.description?.cluster, token, relayTo);
    connection.send({ $case: "hello", value: hello });
  }

  handleDisconnected(connection: Connection, cause: Refused): void {
    if (this.#isClosed) return;
    if (connection.isClusterReplaced) {
      this.closedBy = "WRONG_CLUSTER";
      this.#endEverything(cause);
      return this.abort();
    }
    this.nodes.forget(connection, cause);
    // One node of another cluster proves little, since it may have been replaced itself.
    const isWrongId = cause.code === "WRONG_CLUSTER" && !this.nodes.description;
    if (isWrongId && ++this.#wrongClusterRefusals % this.settings.servers.length === 0)
      this.#endEverything(cause);
    if (cause.code === "CLIENT_COPIED") this.#startAfresh();
    for (const session of this.#sessions.values()) if (session.connection === connection) session.seek();
    if (cause.code !== "UNAUTHENTICATED" && cause.code !== "TOKEN_EXPIRED") return;
    const isFinal = this.#bearer.refused();
    const isShutOut = !this.nodes.isConnected() && this.#bearer.shutOut(this.nodes.connections.size > 0);
    const { token, failure } = this.#bearer;
    if (isFinal && isShutOut && !connection.isWelcomed && this.#shown.get(connection)?.first === token) {
      this.#endEverything(
        new Refused(cause.code, cause.message + (failure && `; the provider failed: ${failure}`)),
      );
    }
  }

  handleEvent(connection: Connection, { $case, value }: EventKind): void {
    if (!connection.isWelcomed) {
      if ($case === "welcome") this.#handleWelcome(connection, value);
      return;
    }
    switch ($case) {
      case "answer":
        return this.#openOn(connection, value.shard)?.handleAnswer(value);
      case "delivery":
        return (
          value.message &&
          this.#openOn(connection, value.shard)?.holds.get(value.token)?.deliver(value.message)
        );
      case "finished":
        return this.#openOn(connection, value.shard)?.holds.get(value.token)?.finish(value.end);
      case "interrupt": {
        const hold = this.#openOn(connection, value.shard)?.holds.get(value.token);
        return value.lost ? hold?.lose(new HoldLost(value.lost.code, value.lost.message)) : hold?.restart();
      }
      case "invite":
        return this.#openOn(connection, value.shard)?.handleInvite(value);
      case "offer": {
        const session = this.#openOn(connection, value.shard);
        const member = session?.members.get(value.member);
        if (session && member) return member.handleOffer(session, value);
        return session?.tell({ $case: "pass", value: { ...value, leave: true, hasIsolated: false } });
      }
      case "rejoin": {
        const session = this.#openOn(connection, value.shard);
        return session?.members.get(value.member)?.join(session);
      }
      case "opened": {
        const session = this.#sessions.get(value.shard);
        if (session?.isUsedByACopy(connection, value)) return connection.close(new Refused("CLIENT_COPIED"));
        return session?.handleOpened(connection, value);
      }
      case "closed":
        this.#sessions.get(value.shard)?.handleClosed(connection, value);
        return this.#learnRoute(value);
      case "route":
        return this.#handleRoute(value);
      case "placed":
        return value.nodes.forEach((node) => this.nodes.want(node));
      case "renewed":
        return this.#bearer.renewed(value.expiresIn);
      case "cluster":
        return this.learnCluster(value);
      case "newest":
        connection.newest = value;
        // Every node tells of the same, so one is asked, and another only after a sweep.
        this.#hasAsked ||= this.nodes.askForNewest();
    }
  }

  /**
   * Takes a new id, because a copy of this client is using the present one. The holds stay with the other
   * copy. Calls that may have taken effect end as unknown, and the rest go on in new sessions.
   */
  #startAfresh(): void {
    this.settings.dialer.client = newClientId();
    for (const connection of [...this.nodes.connections]) {
      if (connection.isEstablished) connection.close("the client has taken a new id");
    }
    for (const session of this.#sessions.values()) session.forget("CLIENT_COPIED");
  }

  #showToken(): void {
    const token = this.#bearer.token!;
    for (const connection of this.nodes.connections) {
      const shown = this.#shown.get(connection);
      if (!shown && connection.isEstablished) this.handleConnected(connection);
      else if (shown && shown.last !== token)
        connection.send({ $case: "renew", value: (shown.last = token) });
    }
  }

  /** The client goes on trying even so, and keeps its detaches for when it is let in again. */
  #endEverything(why: Refused): void {
    const end = (call: Call) => call.expire(why, new Unknown(why.code, why.message));
    for (const pool of this.pools) pool.leave(why);
    this.#pipelines.giveUpWaiting(why);
    for (const session of this.#sessions.values()) {
      for (const hold of session.holds.values()) hold.giveUp(new HoldLost(why.code, why.message));
      for (const call of [...session.calls.values()]) if (call instanceof Call && call.onEnd) end(call);
    }
    this.#unrouted.forEach(end);
    this.#unrouted.clear();
    this.#shutOut = why;
    this.#started.wake();
  }

  #endWaitingFollows(): void {
    const routed = [...this.#sessions.values()].flatMap((session) => [...session.calls.values()]);
    for (const call of [...this.#unrouted, ...routed]) {
      if (!(call instanceof Call) || call.wire.kind?.$case !== "follow" || !call.wire.kind.value.wait)
        continue;
      this.#unrouted.delete(call);
      call.expire(new Refused("CLOSED"), new Unknown("CLOSED"));
    }
  }

  /** Whatever another connection says about a shard is from before the session moved. */
  #openOn(connection: Connection, shard: number): Session | undefined {
    const session = this.#sessions.get(shard);
    return session?.isOpen && session.connection === connection ? session : undefined;
  }

  #handleWelcome(connection: Connection, welcome: wire.Welcome): void {
    if (!this.nodes.welcome(connection, welcome)) return;
    this.#bearer.welcomed(welcome.expiresIn);
    if (welcome.cluster) this.learnCluster(welcome.cluster);
    for (const route of welcome.routes) this.#learnRoute(route);
    for (const session of this.#sessions.values()) {
      if (session.isOpen) continue;
      if (this.nodes.leaders.get(session.shard)?.node === welcome.node) session.follow(welcome.node);
      else session.seekIfIdle();
    }
    for (const call of this.#unrouted) this.#route(call);
    this.#unrouted.clear();
    this.#started.wake();
  }

  /** A node says that it leads. That is news even in a known term: it may have called off a handover. */
  #handleRoute(route: wire.Route): void {
    const [session, known] = [this.#sessions.get(route.shard), this.nodes.leaders.get(route.shard)];
    const isKnown = known?.term === route.term && known.node === route.leader;
    if (session && !session.isOpen && isKnown) session.follow(route.leader);
    else this.#learnRoute(route);
  }

  #learnRoute({ shard, term, leader }: wire.Route): void {
    if (leader && term > (this.nodes.leaders.get(shard)?.term ?? -1n)) {
      this.nodes.leaders.set(shard, { term, node: leader });
      this.#sessions.get(shard)?.follow(leader, true);
    }
  }

  #checkRoom(call: Call, queued: number): void {
    // Refusing a detach would free nothing, and no offer may go unanswered. Holds and room bound both.
    if (call instanceof Detach || (call.kind.$case === "attach" && call.kind.value.loan)) return;
    const { maxQueuedCalls, maxQueuedBytes } = this.settings;
    if (queued >= maxQueuedCalls || (call.size && this.#queuedBytes >= maxQueuedBytes)) {
      throw new Refused(
        "OVERLOADED",
        "the client has too many unanswered calls; wait for some, or raise its bounds",
      );
    }
  }

  #route(call: Call): void {
    const description = this.nodes.description;
    if (call.session) return call.enqueue(call.session);
    if (!description) return void this.#unrouted.add(call);
    const { topic, channel } = call.wire;
    const shard = channel.length ? description.shardOf(topic, channel) : call.wire.shard;
    if (shard !== undefined && description.nodes.has(shard)) call.enqueue(this.session(shard));
    else call.end(new Refused("WRONG_SHARD", "the cluster has no such shard"));
  }

  #expire(call: Call, signal?: AbortSignal): void {
    this.#unrouted.delete(call);
    if (!signal && this.#pipelines.expireIfWaiting(call)) return;
    if (!signal) return call.expire(this.nodes.unavailable(), new Unknown("DEADLINE"));
    const message = "the call was aborted, and may or may not have taken effect";
    call.expire(abortedUnsent(signal), new Unknown("DEADLINE", message, { cause: signal.reason }));
  }

  #sweep(): void {
    this.#sweeper = setTimeout(() => this.#sweep(), untilSweep(Date.now()));
    this.#bearer.sweep();
    this.#pipelines.sweep();
    let isStuck = false;
    for (const session of this.#sessions.values()) {
      if (session.connection && (session.calls.size || !session.isOpen)) session.connection.isAwaited = true;
      isStuck ||= !session.isOpen && session.isNeeded();
    }
    for (const connection of [...this.nodes.connections]) connection.sweep();
    const waiting = [...this.#sessions.values()].filter((session) => session.isWaiting());
    this.nodes.sweepRelays(waiting.map((session) => session.shard));
    this.#stuckSweeps = isStuck ? this.#stuckSweeps + 1 : 0;
    if (!this.nodes.isConnected() || this.#stuckSweeps >= STUCK_SWEEPS) {
      this.#stuckSweeps = 0;
      this.nodes.explore();
    }
    this.#hasAsked = this.nodes.askForNewest();
  }

  #stop(): void {
    if (this.isRunning) this.settings.recorder?.gone();
    this.isRunning = false;
    for (const pool of this.pools) pool.leave();
  }

  /** Detaches for a shard that can't be reached are not waited for: it will forget the session. */
  #isSettled(): boolean {
    const isBusy = (session: Session) => session.isOpen && session.calls.size > 0;
    return this.#queued.calls + this.#queued.follows === 0 && ![...this.#sessions.values()].some(isBusy);
  }
}
