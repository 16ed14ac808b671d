/**
 * A replacement for the npm package `resumable-stream`, which the Vercel AI SDK's guide uses with Redis.
 *
 * Each stream is one channel, whose messages are pieces of the text. Closing the channel ends the stream. Every append
 * requires the position of the one before it, so a writer can add nothing once its stream has been stopped, abandoned
 * or replaced. A writer with nothing to say appends empty messages, and a reader that hears nothing at all for
 * `abandonAfter` closes the stream as abandoned.
 *
 * A quota refuses empty messages too, but not an append without messages. So a writer that is held up raises the epoch
 * of the channel's producer with those. A reader abandons a stream as that producer, and so is fenced by each of them.
 */

import type { UnderlyingSource } from "node:stream/web";
import { setTimeout as sleep } from "node:timers/promises";

import { Waiters } from "./aborts.js";
import { Client } from "./client.js";
import { ENGINE } from "./engine.js";
import { ConditionFailed, Refused, Unknown, ignore } from "./errors.js";
import * as limits from "./limits.js";
import type { Appended } from "./appended.js";
import type { AppendOptions, Followed, Outgoing } from "./streams.js";
import { isTransient } from "./transient.js";
import { type Message, Position, millisFrom } from "./values.js";
import type { Cluster, Topic } from "./wire/cluster.js";

/** A header of the first message, so that readers use the writer's setting and not their own. */
const ABANDON_AFTER = "abandon-after";
/** A header of the last message of a stream that ended badly. Its value is a `StreamEndedError`'s reason. */
const ERROR = "error";
/** A writer sends this many heartbeats in each `abandonAfter` of silence. */
const HEARTBEATS = 4;
/** The channel's only producer, without its epoch. */
const PRODUCER = { id: "writer", seq: 0 };
const EPOCHS_PER_MESSAGE = 2 ** 20;
/** The most UTF-16 code units in one message. Each takes at most three bytes, so this is below the 1 MiB limit. */
const MAX_PIECE = 256 * 1024;
/** More than the headers of one message take. */
const HEADER_BYTES = 32;
/** The longest pause before an append is repeated. A longer one would let readers take its writer for dead. */
const RETRY_MS = 100;

export interface CreateResumableStreamContextOptions {
  /** Keeps a serverless function alive until its stream has been written, as Next.js's `after` does. */
  waitUntil?: ((promise: Promise<unknown>) => void) | null;
  /** The default is one client for the whole process, which connects to `$RUNNEL_SERVERS`. */
  client?: Client;
  /** A stream's channel is named `keyPrefix/streamId`. Default `resumable-stream`. */
  keyPrefix?: string;
  /** A topic without groups, whose `history` is never and whose `idle` is at least `expires`. Default `streams`. */
  topic?: string;
  /** A stream is deleted this many milliseconds after it was last used. Default 24 hours. */
  expires?: number;
  /** Readers give up on a writer that has been dead or frozen for this many milliseconds. Default 10,000, at most 30,000. */
  abandonAfter?: number;
}

/** Makes the text to store. The signal is aborted when the stream has ended, so give it to the model. */
export type MakeStream = (signal: AbortSignal) => ReadableStream<string>;

/** A stream gives this error after all of its text, if the text is incomplete and nobody asked for that. */
export class StreamEndedError extends Error {
  override readonly name = "StreamEndedError";

  constructor(
    /** The writer died or froze, or its source threw an error, or the stream was replaced or has expired. */
    readonly reason: "abandoned" | "failed" | "deleted",
  ) {
    super(`the stream ended early (${reason})`);
  }
}

let sharedClient: Client | undefined;

/** A context is cheap, so a route may make one for each request. */
export function createResumableStreamContext(
  options: CreateResumableStreamContextOptions = {},
): ResumableStreamContext {
  return new ResumableStreamContext(options);
}

export class ResumableStreamContext {
  readonly #settings: Required<CreateResumableStreamContextOptions>;

  /** @internal */
  constructor(options: CreateResumableStreamContextOptions) {
    limits.checkOptions(options, ["waitUntil", "client", "keyPrefix", "topic", "expires", "abandonAfter"]);
    this.#settings = {
      abandonAfter: limits.integer("abandonAfter", options.abandonAfter ?? 10_000, 1, limits.MAX_WAIT_MS),
      waitUntil: options.waitUntil ?? null,
      client: options.client ?? (sharedClient ??= new Client()),
      keyPrefix: options.keyPrefix ?? "resumable-stream",
      topic: options.topic ?? "streams",
      expires: options.expires ?? 24 * 60 * 60 * 1000,
    };
  }

  /** Starts the stream, or resumes it if any server has started it. Gives `null` if it has ended. */
  async resumableStream(
    streamId: string,
    makeStream: MakeStream,
    skipCharacters = 0,
  ): Promise<ReadableStream<string> | null> {
    for (;;) {
      const stream =
        (await this.#start(streamId, makeStream)) ??
        (await this.resumeExistingStream(streamId, skipCharacters));
      if (stream !== undefined) return stream;
    }
  }

  /**
   * Starts a stream, in place of any other with this id. It is written to its end even if the stream that this
   * returns is cancelled or never read.
   */
  async createNewResumableStream(
    streamId: string,
    makeStream: MakeStream,
    _skipCharacters?: number,
  ): Promise<ReadableStream<string>> {
    for (;;) {
      const stream = await this.#start(streamId, makeStream);
      if (stream) return stream;
      const { client, name, topic } = this.#channel(streamId);
      await client.delete(name, { topic }).catch(ignoreAbsence);
    }
  }

  /** Gives all the text so far, and then the rest. Gives `null` if the stream has ended, and `undefined` if there is none. */
  async resumeExistingStream(
    streamId: string,
    skipCharacters = 0,
  ): Promise<ReadableStream<string> | null | undefined> {
    const channel = this.#channel(streamId);
    const first = await channel.client.follow(channel.name, { topic: channel.topic }).catch(ignoreAbsence);
    if (!first) return undefined;
    if (first.form.closed) return null;

    const cancelled = new AbortController();
    const pieces = readPieces(channel, first, cancelled.signal);
    const source: UnderlyingSource<string> = {
      async pull(controller) {
        for (;;) {
          const { done, value } = await pieces.next();
          if (done) return controller.close();
          const rest = value.slice(skipCharacters);
          skipCharacters = Math.max(skipCharacters - value.length, 0);
          if (rest) return controller.enqueue(rest);
        }
      },
      cancel: () => cancelled.abort(),
    };
    // An error discards what a stream has queued, so this one queues nothing.
    return new ReadableStream(source, { highWaterMark: 0 });
  }

  /** Gives `true` if the stream is being written, `"DONE"` if it has ended, and `null` if there is none. */
  async hasExistingStream(streamId: string): Promise<null | true | "DONE"> {
    const { client, name, topic } = this.#channel(streamId);
    const { exists, form } = await client.inspect(name, { topic });
    if (!exists) return null;
    return form.closed ? "DONE" : true;
  }

  /**
   * Stops a stream from any server. Its readers end normally after the text that was stored, and its writer's signal
   * is aborted, even while the model is silent. Gives whether this call stopped it. `resumable-stream` has no such call.
   */
  async stopStream(streamId: string): Promise<boolean> {
    const options = { mode: "existing", close: true } as const;
    const appended = await append(this.#channel(streamId), [], options).catch(ignoreAbsence);
    return appended?.verdict === "ADDED";
  }

  #channel(streamId: string): Channel {
    const { client, keyPrefix, topic } = this.#settings;
    return { client, name: `${keyPrefix}/${streamId}`, topic };
  }

  /** Creates the channel and starts writing to it. Gives `undefined` if the channel exists. */
  async #start(streamId: string, makeStream: MakeStream): Promise<ReadableStream<string> | undefined> {
    const { abandonAfter, expires, waitUntil } = this.#settings;
    const channel = this.#channel(streamId);
    const { maxMessageBytes = Infinity } = (await checkTopic(channel, expires)) ?? {};
    // A surrogate pair has two code units, and cannot be split.
    const maxPiece = Math.max(Math.min(MAX_PIECE, Math.floor((maxMessageBytes - HEADER_BYTES) / 3)), 2);
    const opening = { body: "", headers: { [ABANDON_AFTER]: `${abandonAfter}` } };
    const producer = { ...PRODUCER, epoch: 0 };
    const options = { mode: "new", expires, producer, expectedLast: Position.START } as const;
    const created = await append(channel, [opening], options).catch(ignoreUnmetCondition);
    if (!created) return undefined;

    const ended = new AbortController();
    const pace = { heartbeatMs: abandonAfter / HEARTBEATS, maxPiece, patienceMs: expires };
    const written = writePieces(channel, created.end, makeStream, pace, ended.signal);
    // The writer reads its own channel. That tells it of a stop, and gives its caller only text that others see too.
    const own = { after: created.end, abandonAfter, isWriting: true };
    void written.then(() => (own.isWriting = false));
    const pieces = readPieces(channel, own);
    const { stream, drained } = drain(pieces);
    // An outage ends that reader but not the writer, which then learns of a stop from its next append.
    const watched = drained.then((error) => (isTransient(error) ? written : undefined));
    const finished = Promise.all([written, watched.then(() => ended.abort())]);
    waitUntil?.(finished);
    return stream;
  }
}

interface Channel {
  client: Client;
  name: string;
  topic: string;
}

/** Gives the topic if it exists, and refuses one that would delete a stream's text sooner than `expires` says. */
async function checkTopic({ client, topic }: Channel, expires: number): Promise<Topic | undefined> {
  const find = ({ topics }: Cluster) => topics.find(({ name }) => name === topic);
  const keepsText = ({ history, idle }: Topic) =>
    millisFrom(history) === Infinity && millisFrom(idle) >= expires;
  let found = find(await client.ready());
  // The client's copy of the description may be behind, so only a fresh one can refuse the topic.
  if (!found || !keepsText(found)) found = find(await client.admin.describe());
  if (!found || keepsText(found)) return found;
  const advice = "set its history to never, and its idle to at least `expires`";
  throw new Refused("BAD_REQUEST", `the topic ${topic} would expire a stream's text; ${advice}`);
}

/**
 * Appends regardless of what becomes of other appends. The client refuses a send behind one that was refused, but here
 * those come from unrelated requests that share the client, and each append has its own condition.
 *
 * It waits out transient refusals, for up to the client's timeout.
 */
async function append(channel: Channel, messages: Outgoing[], options: AppendOptions): Promise<Appended> {
  const deadline = performance.now() + channel.client[ENGINE].settings.timeout;
  for (;;) {
    try {
      return await channel.client.append(channel.name, messages, { ...options, topic: channel.topic });
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
      if (error.code === "EARLIER_SEND_REFUSED") continue;
      if (!isTransient(error) || performance.now() > deadline) throw error;
      await sleep(Math.min(error.retryAfter ?? RETRY_MS, RETRY_MS));
    }
  }
}

/** Yields a stream's text, from the answer to a first follow or from a known position, until its channel is closed. */
async function* readPieces(
  channel: Channel,
  start: Followed | { after: Position; abandonAfter: number; isWriting: boolean },
  signal?: AbortSignal,
): AsyncGenerator<string, void> {
  const { client, name, topic } = channel;
  // The topic's history has been shortened since the stream began.
  if ("messages" in start && start.after.seq) throw new StreamEndedError("deleted");
  let after = start.after;
  let generation: number | undefined;
  let answer = "messages" in start ? start : undefined;
  const abandonAfter =
    "messages" in start ? Number(header(start.messages[0], ABANDON_AFTER)) : start.abandonAfter;
  // A follow's wait runs on while the shard is away, when no heartbeat can be stored. So the silence is counted in
  // several follows, and an outage of any length passes for only one of them.
  const wait = Math.ceil(abandonAfter / HEARTBEATS);
  let emptyAnswers = 0;
  let writerEpoch = 0;
  for (;;) {
    if (!answer) {
      const options = { topic, after, generation, wait, goesOn: true, signal };
      answer = await client.follow(name, options).catch(ignoreAbsence);
    }
    if (!answer) throw new StreamEndedError("deleted");
    const text = answer.messages.map((message) => message.text).join("");
    if (text) yield text;
    const error = header(answer.messages.at(-1), ERROR);
    if (error) throw new StreamEndedError(error as StreamEndedError["reason"]);
    if (answer.isFinished) return;
    const isAlive = answer.messages.length > 0 || ("isWriting" in start && start.isWriting);
    emptyAnswers = isAlive ? 0 : emptyAnswers + 1;
    if (emptyAnswers >= HEARTBEATS) {
      // The expected position settles a race with a writer that is only late, and with other readers.
      const ending = { body: "", headers: { [ERROR]: "abandoned" } };
      const producer = { ...PRODUCER, epoch: epochAt(after, writerEpoch) + 1 };
      const options = { topic, close: true, producer, expectedLast: after };
      await client.append(name, [ending], options).catch((error) => {
        if (error instanceof ConditionFailed && error.code === "STALE_EPOCH") {
          [writerEpoch, emptyAnswers] = [error.appended.producer, 0];
          return;
        }
        // What has refused this append may be holding up the writer too, so the writer gets more time.
        const mayPass =
          isTransient(error) || (error instanceof Refused && error.code === "EARLIER_SEND_REFUSED");
        const isInTime = (emptyAnswers - HEARTBEATS) * wait < client[ENGINE].settings.timeout;
        if (!(mayPass && isInTime)) ignoreUnmetCondition(error);
      });
    }
    [after, generation, answer] = [answer.nextAfter, answer.generation, undefined];
  }
}

/**
 * Appends the source's text after `last`, until the source ends or the signal is aborted. One append is in flight at a
 * time, and carries all the text that came during the one before. This never throws: if it can't write, its readers
 * find the stream abandoned.
 */
async function writePieces(
  channel: Channel,
  last: Position,
  makeStream: MakeStream,
  { heartbeatMs, maxPiece, patienceMs }: { heartbeatMs: number; maxPiece: number; patienceMs: number },
  ended: AbortSignal,
): Promise<void> {
  const stopped = new AbortController();
  const stop = () => stopped.abort();
  ended.addEventListener("abort", stop);
  const source = new SourceBuffer(makeStream, maxPiece, stopped.signal);
  let epoch = 0;
  const showLife = () => {
    epoch = epochAt(last, epoch) + 2;
    return append(channel, [], { producer: { ...PRODUCER, epoch }, expectedLast: last });
  };
  try {
    for (;;) {
      await source.waitForText(heartbeatMs);
      // The abort has cancelled the source, and that must not be stored as the end of a whole answer.
      if (stopped.signal.aborted) return;
      const { text, ending } = source.take();
      const message = { body: text, headers: ending === "failed" ? { [ERROR]: ending } : undefined };
      const options = { close: ending !== undefined, expectedLast: last };
      const pulse = repeat(showLife, heartbeatMs);
      try {
        last = await appendDespiteOutage(channel, message, options, patienceMs);
        if (ending) return;
      } catch (error) {
        // A quota of bytes bounds a message's size too, and only its refusal tells of that.
        if (!(error instanceof Refused && error.code === "MESSAGE_TOO_LARGE" && text.length > 2)) throw error;
        source.putBack(text);
      } finally {
        clearInterval(pulse);
      }
    }
  } catch (error) {
    if (!(error instanceof ConditionFailed)) console.error(`runnel: can't write to ${channel.name}:`, error);
    stop();
  }
}

/**
 * The epoch to count on from, at a position. Each message has a range of its own, so that a reader need not ask about
 * heartbeats from before it. A writer adds two, and so passes a reader, which adds one.
 */
function epochAt({ seq }: Position, latest: number): number {
  return Math.max(latest, seq * EPOCHS_PER_MESSAGE);
}

/** Calls a function at an interval until the timer is cleared, but never twice at once. It ignores failures. */
function repeat(call: () => Promise<unknown>, everyMs: number): NodeJS.Timeout {
  let isCalling = false;
  return setInterval(async () => {
    if (isCalling) return;
    isCalling = true;
    await call().catch(ignore);
    isCalling = false;
  }, everyMs);
}

/** Gives the position of a writer's message. It repeats the append through an outage, for up to `patienceMs`. */
async function appendDespiteOutage(
  channel: Channel,
  message: Outgoing,
  options: { close: boolean; expectedLast: Position },
  patienceMs: number,
): Promise<Position> {
  const deadline = performance.now() + patienceMs;
  const next = new Position(options.expectedLast.life, options.expectedLast.seq + 1);
  let mayBeStored = false;
  for (;;) {
    try {
      return (await append(channel, [message], options)).end;
    } catch (error) {
      // Only the writer adds a message without closing the channel, so this one is an earlier try's.
      const found = error instanceof ConditionFailed ? error.appended : undefined;
      if (mayBeStored && found && !found.closed && found.end.compare(next) === 0) return found.end;
      if (!isTransient(error) || performance.now() > deadline) throw error;
      mayBeStored ||= error instanceof Unknown;
    }
    await sleep(RETRY_MS);
  }
}

/** Reads ahead from the application's stream, by at most about one message. */
class SourceBuffer {
  #text = "";
  #ending: "done" | "failed" | undefined;
  readonly #changed = new Waiters();

  constructor(
    makeStream: MakeStream,
    private maxPiece: number,
    private readonly signal: AbortSignal,
  ) {
    signal.addEventListener("abort", () => this.#changed.wake());
    void this.#fill(makeStream);
  }

  /** Returns when there is something to take, or after `timeoutMs`. */
  async waitForText(timeoutMs: number): Promise<void> {
    if (this.#wholeLength() || this.#ending) return;
    const timer = setTimeout(() => this.#changed.wake(), timeoutMs);
    await this.#changed.wait(this.signal);
    clearTimeout(timer);
  }

  /** Takes the text for one message. `ending` is set if it is the last. */
  take(): { text: string; ending: "done" | "failed" | undefined } {
    const length = this.#wholeLength();
    const text = this.#text.slice(0, length).toWellFormed();
    this.#text = this.#text.slice(length);
    this.#changed.wake();
    return { text, ending: this.#text ? undefined : this.#ending };
  }

  /** Takes back a piece that was too large, and gives half as much from now on. */
  putBack(text: string): void {
    this.#text = text + this.#text;
    this.maxPiece = Math.ceil(text.length / 2);
  }

  /** How much text can go into the next message. UTF-8 can't encode half of a surrogate pair, so that waits for the rest. */
  #wholeLength(): number {
    const length = Math.min(this.#text.length, this.maxPiece);
    const isLast = this.#ending && length === this.#text.length;
    return !isLast && /[\ud800-\udbff]/.test(this.#text.charAt(length - 1)) ? length - 1 : length;
  }

  async #fill(makeStream: MakeStream): Promise<void> {
    try {
      const reader = makeStream(this.signal).getReader();
      this.signal.addEventListener("abort", () => void reader.cancel().catch(ignore));
      for (let read = await reader.read(); !read.done; read = await reader.read()) {
        if (typeof read.value !== "string") throw new TypeError("the stream must give strings, not bytes");
        this.#text += read.value;
        this.#changed.wake();
        while (this.#text.length >= MAX_PIECE && !this.signal.aborted) await this.#changed.wait();
      }
      this.#ending = "done";
    } catch (error) {
      if (!this.signal.aborted) console.error("runnel: the source of a resumable stream failed:", error);
      this.#ending = "failed";
    }
    this.#changed.wake();
  }
}

/**
 * Takes the pieces as fast as they come, whether or not anybody reads the returned stream. `drained` never rejects, and
 * gives their error if there was one.
 */
function drain(pieces: AsyncIterable<string>): { stream: ReadableStream<string>; drained: Promise<unknown> } {
  const changed = new Waiters();
  let [unread, isCancelled] = ["", false];
  let ending: { error?: unknown } | undefined;
  const drained = (async () => {
    try {
      for await (const piece of pieces) {
        if (!isCancelled) unread += piece;
        changed.wake();
      }
      ending = {};
    } catch (error) {
      ending = { error };
    }
    changed.wake();
    return ending.error;
  })();
  const source: UnderlyingSource<string> = {
    async pull(controller) {
      while (!unread && !ending) await changed.wait();
      if (unread) controller.enqueue(unread);
      else if (ending?.error) controller.error(ending.error);
      else controller.close();
      unread = "";
    },
    cancel: () => void (isCancelled = true),
  };
  return { stream: new ReadableStream(source, { highWaterMark: 0 }), drained };
}

function header(message: Message | undefined, name: string): string | undefined {
  return message?.headers.find(([each]) => each === name)?.[1].toString();
}

/** Turns the refusals which say that a channel is gone, or has been deleted and made again, into `undefined`. */
function ignoreAbsence(error: unknown): undefined {
  if (error instanceof Refused && ["NO_SUCH_CHANNEL", "NOT_HELD"].includes(error.code)) return undefined;
  throw error;
}

function ignoreUnmetCondition(error: unknown): undefined {
  if (error instanceof ConditionFailed) return undefined;
  throw error;
}
