/**
 * Runs a client core on Node's event loop: it batches the commands, and keeps the sockets and the alarm.
 *
 * `crates/client-bridge` describes the interface. No rule of the protocol is decided here. No code of the application
 * runs while a batch of events is handled. Once the core has closed, nothing here keeps a process alive.
 */

import type { Socket } from "node:net";

import { Core } from "./core/instance.js";
import { Commands, type Events, dispatch } from "./core/records.js";
import type { Dialer } from "./dialer.js";
import { MAX_TIMER } from "./limits.js";
import { explain } from "./tls.js";

/** A batch goes to the core once it has this size, so that the core's bounds on memory hold for a loop that never waits. */
const FULL_BATCH_BYTES = 64 << 10;

/** The core's clock, in seconds. */
export function clock(): number {
  return performance.now() / 1000;
}

export abstract class Driver {
  /** Follow each command with `flushSoon` or `exchange`. */
  readonly commands = new Commands();
  isClosed = false;
  /** Whether every command goes to the core at once. */
  protected isUnbatched = false;
  readonly #dialer: Dialer;
  readonly #sockets = new Map<number, Socket>();
  /** The sockets that the core takes for full. */
  readonly #full = new WeakSet<Socket>();
  /** Absent once it has failed. */
  #core: Core | undefined = new Core();
  #alarm: NodeJS.Timeout | undefined;
  #isFlushDue = false;

  constructor(dialer: Dialer) {
    this.#dialer = dialer;
  }

  protected abstract get events(): Events;

  /** The core has failed, and takes no more commands. This is repeated for each later exchange. */
  protected abstract onCrash(cause?: unknown): void;

  /**
   * Whatever else is asked for in this turn of the event loop goes in the same batch, and the same frame. A
   * command that is not urgent waits for the next exchange, whatever brings that about.
   */
  flushSoon(isUrgent = true): void {
    if (this.isUnbatched || this.commands.length >= FULL_BATCH_BYTES) this.exchange();
    else if (isUrgent) this.onFlushWanted();
  }

  /** Has the core carry out the queued commands now, and handles the events. */
  exchange(): void {
    const commands = this.commands.finish();
    if (!this.#core) return this.onCrash();
    try {
      dispatch(this.#core.exchange(clock(), commands), this.events);
    } catch (cause) {
      // Events have been lost, so going on could skip a message.
      this.#core = undefined;
      this.onCrash(cause);
    }
  }

  onFlushWanted(): void {
    if (this.#isFlushDue) return;
    this.#isFlushDue = true;
    setImmediate(this.#endTurn);
  }

  onAlarm(moment: number): void {
    clearTimeout(this.#alarm);
    const delay = Math.ceil((moment - clock()) * 1000);
    this.#alarm = setTimeout(this.#wake, Math.min(Math.max(delay, 1), MAX_TIMER));
  }

  onConnect(connection: number, address: string): void {
    const { commands } = this;
    const onReady = () => {
      commands.connected(connection);
      this.exchange();
    };
    const onBytes = (bytes: Uint8Array) => {
      commands.received(connection, bytes);
      this.exchange();
    };
    const onEnd = (cause: string) => {
      commands.disconnected(connection, cause);
      this.exchange();
    };
    try {
      const socket = this.#dialer
        .dial(address, onReady, onBytes)
        .on("drain", () => this.onFlushWanted())
        .on("error", (error: NodeJS.ErrnoException) => onEnd(explain(error)))
        .on("end", () => onEnd("the node closed the connection"));
      this.#sockets.set(connection, socket);
    } catch (error) {
      setImmediate(() => onEnd((error as Error).message));
    }
  }

  onWrite(connection: number, data: Uint8Array): void {
    this.#sockets.get(connection)?.write(Buffer.from(data));
  }

  onDisconnect(connection: number): void {
    this.#sockets.get(connection)?.destroy();
    this.#sockets.delete(connection);
  }

  onWarning(text: string): void {
    // The application may have replaced the console with code that calls this client.
    queueMicrotask(() => console.error("runnel: %s", text));
  }

  protected stop(): void {
    this.isClosed = this.isUnbatched = true;
    clearTimeout(this.#alarm);
    for (const connection of this.#sockets.keys()) this.onDisconnect(connection);
  }

  #flush(): void {
    for (const [connection, socket] of this.#sockets) {
      if (socket.writableNeedDrain === this.#full.has(socket)) continue;
      if (!this.#full.delete(socket)) this.#full.add(socket);
      this.commands.congested(connection, socket.writableNeedDrain);
    }
    this.commands.flush();
    this.exchange();
  }

  readonly #endTurn = (): void => {
    this.#isFlushDue = false;
    this.#flush();
  };

  readonly #wake = (): void => {
    this.commands.wake();
    this.#flush();
  };
}
