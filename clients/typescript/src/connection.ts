/**
 * One connection: its frames, and whether it is alive.
 *
 * It holds no calls, only the sessions that have some. They are encoded when the socket can take them, so
 * a stalled socket costs no memory, and a call that never left can be refused.
 */

import type { Socket } from "node:net";

import type { Dialer } from "./dialer.js";
import { Refused } from "./errors.js";
import { PREAMBLE, Splitter, framed } from "./frames.js";
import { explain } from "./tls.js";
import * as wire from "./wire/runnel.js";

/** One frame takes no further requests past this size. */
const FULL_FRAME_BYTES = 256 << 10;
/** How long a commit or a credit waits for an urgent request to ride with. */
const LINGER_MS = 5;
/**
 * Silence is counted in sweeps and not in time, so that a client that was itself paused, or whose event
 * loop was blocked, does not blame its nodes.
 */
export const SWEEP_MS = 250;
/** 1 s: a connection that owes an answer and is silent for longer is pinged. */
const SUSPECT_SWEEPS = 4;
/** 3 s: a connection is dead if it takes longer to welcome the client, or to react to a ping. */
const DEAD_SWEEPS = 12;
/**
 * 1 s: a server that takes longer to welcome the client is dialled again meanwhile. It may be a load balancer
 * that has picked a frozen node.
 */
const REDIAL_SWEEPS = 4;
/** 5 s: a connection on which nothing was sent for this long is pinged. */
const KEEP_ALIVE_SWEEPS = 20;

/** All clients sweep on the same quarters of a second, so that an idle node wakes once for many pings. */
export function untilSweep(timeOfDay: number): number {
  return 1.5 * SWEEP_MS - ((timeOfDay + SWEEP_MS / 2) % SWEEP_MS);
}

export type RequestKind = NonNullable<wire.Request["kind"]>;
export type EventKind = NonNullable<wire.Event["kind"]>;

/** Hears of all that happens to a connection, and never before its constructor has returned. */
export interface Owner {
  handleConnected(connection: Connection): void;
  handleEvent(connection: Connection, event: EventKind): void;
  handleDisconnected(connection: Connection, cause: Refused): void;
}

/** Has requests for a connection. */
export interface Source {
  /** Adds requests until about `room` bytes are used, and returns the room that is left. */
  fill(connection: Connection, requests: wire.Request[], room: number): number;
}

export class Connection {
  /** Whether the node at `address` is asked to relay the connection to `node`. */
  isRelayed = false;
  isEstablished = false;
  isWelcomed = false;
  /** The node has said that a restore has replaced the client's cluster. */
  isClusterReplaced = false;
  isClosed = false;
  /** Set before each sweep if the node owes an answer. */
  isAwaited = false;
  /** The version of the description that the node has told of, until it is asked for. */
  newest = 0n;
  readonly #owner: Owner;
  readonly #splitter = new Splitter();
  readonly #sources = new Set<Source>();
  #socket: Socket | undefined;
  /** What belongs to no session. It goes first. */
  #requests: wire.Request[] = [];
  #isFlushDue = false;
  #linger: NodeJS.Timeout | undefined;
  #silentSweeps = 0;
  #unusedSweeps = 0;
  #isPinged = false;

  constructor(
    owner: Owner,
    dialer: Dialer,
    readonly address: string,
    /** Whom it is meant to reach, if anyone in particular. Once it is welcomed, whom it has reached. */
    public node?: number,
  ) {
    this.#owner = owner;
    try {
      const greet = () => {
        this.#socket?.write(PREAMBLE);
        this.isEstablished = true;
        owner.handleConnected(this);
      };
      this.#socket = dialer
        .dial(address, greet, (bytes) => this.#receive(bytes))
        .on("drain", () => this.#flushSoon())
        .on("error", (error: NodeJS.ErrnoException) => this.close(explain(error)))
        .on("end", () => this.close("the node closed the connection"));
    } catch (error) {
      setImmediate(() => this.close((error as Error).message));
    }
  }

  send(kind: RequestKind): void {
    this.#requests.push({ kind });
    this.#flushSoon();
  }

  /** Notes that a session has something to send. */
  enlist(source: Source, canLinger = false): void {
    this.#sources.add(source);
    if (!canLinger) this.#flushSoon();
    else if (!this.#isFlushDue) this.#linger ??= setTimeout(this.#flush, LINGER_MS);
  }

  close(cause: Refused | string): void {
    if (this.isClosed) return;
    this.isClosed = true;
    clearTimeout(this.#linger);
    this.#socket?.destroy();
    this.#owner.handleDisconnected(
      this,
      typeof cause === "string" ? new Refused("UNAVAILABLE", cause) : cause,
    );
  }

  /** Whether the node has welcomed the client, and has not left a ping unanswered for a whole sweep. */
  isResponsive(): boolean {
    return this.isWelcomed && !(this.#isPinged && this.#silentSweeps > 0);
  }

  /** Whether a second connection to the same address would be of no use for finding a node. */
  occupiesAddress(): boolean {
    return !this.isRelayed && (this.isWelcomed || this.#silentSweeps < REDIAL_SWEEPS);
  }

  /** Pings the node, unless a ping or the `Welcome` is already awaited. */
  ping(): void {
    if (!this.isWelcomed || this.#isPinged) return;
    this.#isPinged = true;
    this.#silentSweeps = this.#unusedSweeps = 0;
    this.send({ $case: "ping", value: {} });
  }

  /** Pings if it is time to, and closes if that has been in vain. */
  sweep(): void {
    const isAwaited = this.isAwaited;
    this.isAwaited = false;
    this.#unusedSweeps++;
    this.#silentSweeps++;
    if (this.#isPinged || !this.isWelcomed) {
      if (this.#silentSweeps > DEAD_SWEEPS) this.close("it does not answer");
      return;
    }
    if (!isAwaited) this.#silentSweeps = 0;
    if (this.#silentSweeps > SUSPECT_SWEEPS || this.#unusedSweeps >= KEEP_ALIVE_SWEEPS) this.ping();
  }

  #receive(bytes: Buffer): void {
    this.#silentSweeps = 0;
    this.#isPinged = false;
    let events: wire.Event[];
    try {
      events = this.#splitter.push(bytes).flatMap((payload) => wire.ServerFrame.decode(payload).events);
    } catch {
      return this.close(new Refused("BAD_FRAME", "the bytes received are not a Runnel frame"));
    }
    for (const { kind } of events) {
      if (kind?.$case === "fatal") {
        this.isClusterReplaced = kind.value.replacedBy !== undefined;
        this.close(new Refused(kind.value.code, kind.value.message));
      }
      if (this.isClosed) return;
      if (kind) this.#owner.handleEvent(this, kind);
    }
  }

  /** Whatever else is asked for in this turn of the event loop goes in the same frame. */
  #flushSoon(): void {
    if (!this.#isFlushDue) {
      this.#isFlushDue = true;
      setImmediate(this.#flush);
    }
  }

  readonly #flush = (): void => {
    this.#isFlushDue = false;
    clearTimeout(this.#linger);
    this.#linger = undefined;
    while (this.#socket?.writable && !this.#socket.writableNeedDrain) {
      const requests = this.#requests;
      let room = FULL_FRAME_BYTES;
      for (const source of this.#sources) {
        this.#sources.delete(source);
        room = source.fill(this, requests, room);
        if (room <= 0) {
          this.#sources.add(source);
          break;
        }
      }
      if (requests.length === 0) return;
      this.#requests = [];
      this.#unusedSweeps = 0;
      this.#socket.write(framed(wire.ClientFrame.encode({ requests }).finish()));
    }
  };
}
