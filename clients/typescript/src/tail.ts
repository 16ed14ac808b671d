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

/** `request` gives the encoded call of the first follow, or throws if that is refused on the spot. */
export async function* tail(
  engine: Engine,
  request: () => Uint8Array,
  options: CallOptions,
): AsyncGenerator<Message, void> {
  const [first, { timeout = engine.settings.timeout, signal }] = [request(), options];
  const seconds = limits.timeout(timeout) / 1000;
  if (signal?.aborted) throw abortedUnsent(signal);
  const id = ++engine.lastCall;
  const tailing: Tailing = { messages: [], isPaused: false, end: undefined, wake: ignore };
  // Only this generator reaches the token.
  const token = {};
  const unwatch = signal && onAbort(signal, () => tailing.wake());
  engine.tails.set(id, tailing);
  collected.register(token, [engine, id], token);
  engine.commands.openTail(id, seconds, first);
  engine.flushSoon();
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
    collected.unregister(token);
    close([engine, id]);
  }
}
