/** The application's side of a tail. The core keeps its position, and takes it through failovers. */

import { onAbort } from "./aborts.js";
import type { CallOptions } from "./calls.js";
import { type Engine, type Tailing, abortedUnsent } from "./engine.js";
import { ignore } from "./errors.js";
import * as limits from "./limits.js";
import type { Message } from "./values.js";

function close([engine, id]: [Engine, number]): void {
  if (!engine.tails.delete(id)) return;
  engine.commands.closeTail(id);
  engine.flushSoon();
}

/** For generators that are dropped without being returned. */
const collected = new FinalizationRegistry(close);

/** An open tail. Only its generator reaches this. */
interface Opened {
  readonly id: number;
  readonly tailing: Tailing;
}

/** Opens a tail now. `request` gives the encoded call of the first follow. What it throws is thrown by the generator. */
export function tail(
  engine: Engine,
  request: () => Uint8Array,
  options: CallOptions,
): AsyncGenerator<Message, void> {
  try {
    const [first, { timeout = engine.settings.timeout, signal }] = [request(), options];
    const seconds = limits.timeout(timeout) / 1000;
    if (signal?.aborted) throw abortedUnsent(signal);
    const id = ++engine.lastCall;
    const opened: Opened = { id, tailing: { messages: [], isPaused: false, end: undefined, wake: ignore } };
    engine.tails.set(id, opened.tailing);
    collected.register(opened, [engine, id], opened);
    engine.commands.openTail(id, seconds, first);
    engine.flushSoon();
    return messages(engine, opened, signal);
  } catch (error) {
    return failing(error);
  }
}

async function* failing(error: unknown): AsyncGenerator<never, void> {
  throw error;
}

async function* messages(
  engine: Engine,
  opened: Opened,
  signal?: AbortSignal,
): AsyncGenerator<Message, void> {
  const { id, tailing } = opened;
  const unwatch = signal && onAbort(signal, () => tailing.wake());
  try {
    for (;;) {
      if (signal?.aborted) throw abortedUnsent(signal);
      if (tailing.messages.length) {
        for (const message of tailing.messages.splice(0)) yield message;
      } else if (tailing.end) {
        if (tailing.end.error) throw tailing.end.error;
        return;
      } else if (tailing.isPaused) {
        tailing.isPaused = false;
        engine.commands.continueTail(id);
        engine.flushSoon();
      } else await new Promise<void>((wake) => (tailing.wake = wake));
    }
  } finally {
    unwatch?.();
    collected.unregister(opened);
    close([engine, id]);
  }
}
