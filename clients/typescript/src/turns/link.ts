/** Calls to the core's turns. `crates/turns/src/request.rs` lists the requests. */

import { onAbort } from "../aborts.js";
import type { Engine } from "../engine.js";
import { Refused, ignore } from "../errors.js";

function refuseNonFinite(_: string, value: unknown): unknown {
  // JSON would have null in its place.
  if (typeof value === "number" && !Number.isFinite(value)) throw new RangeError(`${value} is not JSON`);
  return value;
}

export function encode(value: unknown): string {
  if (typeof value === "string") return JSON.stringify(value);
  try {
    return JSON.stringify(value, refuseNonFinite) ?? "null";
  } catch (cause) {
    throw new Refused("BAD_REQUEST", "what a turn stores must be a JSON value", { cause });
  }
}

export class Link {
  constructor(
    readonly engine: Engine,
    private readonly topic: string,
    private readonly maxBytes: number,
  ) {}

  /** Makes a call now. `onCall` hears of its id before the core does. */
  ask<T = void>(op: string, fields: object, onCall?: (call: number) => void): Promise<T> {
    const request = encode({ topic: this.topic, max_bytes: this.maxBytes, op: { [op]: fields } });
    const write = (call: number, madeAt: number) => {
      onCall?.(call);
      this.engine.commands.turns(call, madeAt, Date.now(), request);
    };
    return this.engine.call(write, (json: string) => (JSON.parse(json) ?? undefined) as T, {});
  }

  /** Asks for each piece only once the last has been taken. */
  async *watch(fields: object, signal?: AbortSignal, op = "watch"): AsyncGenerator<Buffer, void> {
    if (signal?.aborted) return;
    const { engine } = this;
    let [call, hasEnded, take]: [number, boolean, (data?: Buffer) => void] = [0, false, ignore];
    const ended = this.ask(op, fields, (id) => {
      engine.watchers.set((call = id), (data) => take(Buffer.from(data)));
    });
    function end(): void {
      hasEnded = true;
      take();
      unwatch?.();
      if (!engine.watchers.delete(call)) return;
      engine.commands.callOff(call);
      engine.flushSoon();
    }
    // A watcher that is aborted while it waits at a `yield` may never reach the `finally`.
    const unwatch = signal && onAbort(signal, end);
    ended.then(end, end);
    try {
      while (!hasEnded) {
        const pulled = new Promise<Buffer | undefined>((resolve) => (take = resolve));
        engine.commands.pull(call);
        engine.flushSoon();
        const data = await pulled;
        if (data) yield data;
      }
      if (!signal?.aborted) await ended;
    } finally {
      end();
    }
  }
}
