/** The application's side of a writer. The core keeps its order, its room and its outcome. */

import { clock } from "./driver.js";
import { type Engine, type Progress, encodeRefusal } from "./engine.js";
import { WriterPromise } from "./failures.js";
import * as limits from "./limits.js";
import type { Position } from "./values.js";

export interface WriteOptions {
  headers?: limits.Headers | undefined;
}

const WRITE_OPTIONS = ["headers"];
const HAS_ROOM = Promise.resolve();

const collected = new FinalizationRegistry(([engine, id]: [Engine, number]) => {
  engine.writers.delete(id);
  engine.commands.releaseWriter(id);
  engine.flushSoon(false);
});

/**
 * Streams messages to one channel, with one outcome for all of them. The end of an `await using` flushes.
 *
 * What is stored is always the start of what was written. Once a message has failed the writer sends no more, and
 * its calls are rejected with that message's error. `stored` then says where a new writer can go on.
 *
 * Dropping it calls off nothing. A failure that nobody has looked at for a second is written to the console.
 */
export class Writer implements AsyncDisposable {
  readonly #engine: Engine;
  readonly #id: number;
  readonly #seconds: number;
  readonly #progress: Progress = { stored: 0, isCrowded: false };
  #latestWait: WriterPromise<unknown> | undefined;

  /** @internal */
  constructor(engine: Engine, { topic, channel }: limits.Subject, timeout: number, flushInterval: number) {
    this.#engine = engine;
    this.#id = ++engine.lastCall;
    this.#seconds = timeout / 1000;
    engine.writers.set(this.#id, this.#progress);
    collected.register(this, [engine, this.#id]);
    engine.commands.openWriter(this.#id, topic, channel);
    if (flushInterval) engine.commands.setFlushInterval(this.#id, flushInterval / 1000);
    engine.flushSoon(false);
  }

  /**
   * How many of the first messages were known to be stored at the last `flush` or failure. After `Refused` no others
   * are stored, and after `Unknown` some of the next may be.
   */
  get stored(): number {
    return this.#progress.stored;
  }

  /**
   * Sends a message. The promise waits only until there is room for the next, which is usually at once. So its
   * success does not mean stored, and its error may be an earlier message's.
   */
  write(body: limits.Bytes, options: WriteOptions = limits.NO_OPTIONS): Promise<void> {
    const engine = this.#engine;
    try {
      limits.checkOptions(options, WRITE_OPTIONS);
      const headers = limits.checkMessage(body, options.headers);
      engine.commands.put(++engine.lastCall, clock(), this.#seconds, this.#id, body, headers);
    } catch (error) {
      engine.commands.refusePut(++engine.lastCall, this.#id, encodeRefusal(error));
      return this.#wait(false);
    }
    engine.flushSoon();
    return this.#progress.isCrowded || engine.isClosed ? this.#wait(false) : HAS_ROOM;
  }

  /**
   * Answers once all that has been written is synced on 2 of 3 replicas, with the last message's position. That is
   * `Position.START` if there was none.
   */
  flush(): Promise<Position> {
    return this.#wait(true);
  }

  async [Symbol.asyncDispose](): Promise<void> {
    // To throw the same failure again would hide it in a `SuppressedError`.
    if (!this.#latestWait?.isSeen) await this.flush();
  }

  #wait<T>(untilStored: boolean): Promise<T> {
    const engine = this.#engine;
    // The engine keeps the converter, and so this writer, until the call has ended.
    const convert = (answer: T) => (void this, answer);
    const write = (call: number) => engine.commands.awaitWriter(call, this.#id, untilStored);
    return (this.#latestWait = engine.call(
      write,
      convert,
      limits.NO_OPTIONS,
      WriterPromise,
    ) as WriterPromise<T>);
  }
}
