/**
 * Conversations in which the application writes only the function that answers one message. docs/turns.md is
 * the guide, and describes the records and events, which the Python client shares.
 */

import { randomUUID } from "node:crypto";

import { onAbort } from "../aborts.js";
import type { Client } from "../client.js";
import { Refused, RunnelError, ignore } from "../errors.js";
import type { WaitOptions } from "../hold.js";
import * as limits from "../limits.js";
import type { Loan } from "../pool.js";
import type { AppendOptions } from "../streams.js";
import { millisFrom } from "../values.js";
import type { TurnEvent, TurnState } from "./browser.js";
import { keepSweeping } from "./outputs.js";
import { endNeedlessPause } from "./pauses.js";
import {
  type ConversationRecord,
  MAX_DEPTH,
  MAX_RACES,
  Shared,
  Transcript,
  hasCode,
  outputTopic,
  sizeOfTurn,
} from "./transcript.js";
import { type Handler, Worker } from "./worker.js";

const HOUR_MS = 3_600_000;
const DEFAULT_IDLE_MS = 30 * 24 * HOUR_MS;
const DEFAULT_MAX_BYTES = 16 << 20;
/** An output channel's name is the conversation's, a slash and a fencing token, and has to fit in 255 bytes. */
const MAX_NAME_BYTES = 230;
/** A send that keeps losing races with other records is refused after this long. */
const MAX_RACE_MS = 10_000;

/** "queue" answers the message afterwards, "interrupt" stops all earlier turns, and "reject" throws `Busy`. */
export type WhenBusy = "queue" | "interrupt" | "reject";

export interface TurnsOptions {
  /** Default "turns". */
  topic?: string;
  /** For how many milliseconds a new topic keeps a conversation after its last turn. Default 30 days. */
  idle?: number;
  /** A new topic parks a conversation once one message has killed more servers than this. Default 3. */
  maxAttempts?: number;
  /** `send` refuses a message that would make a reader of its conversation need more memory. Default 16 MiB. */
  maxBytes?: number;
}

export interface SendTurnOptions {
  /** A message whose id the conversation already has is ignored, so it is safe to send again. */
  id?: string | undefined;
  /** What happens if an earlier turn is unfinished. Default "queue". */
  whenBusy?: WhenBusy | undefined;
  /** They reach the handler, but not the watchers. */
  headers?: Record<string, string> | undefined;
}

export interface ServeOptions {
  /** How many turns this server may run at once. Default 256. */
  concurrency?: number;
  /** Another server takes over if this one's event loop is stuck for about this long. Default 4,000 ms. */
  deadline?: number;
  /** Stops serving. Other servers then take over the running turns at once. */
  signal?: AbortSignal | undefined;
  /** Hears why a turn failed, or could not be run. The default writes it to the console. */
  onError?: (error: unknown, conversation: string) => void;
}

/** The message was rejected and not stored, because the conversation has an unfinished turn. */
export class Busy extends Error {
  override readonly name = "Busy";
}

/** The conversations of one topic. Make one with `open`. It keeps no state, so any server can have one. */
export class Turns<Content = unknown> {
  readonly #client: Client;
  readonly #topic: string;
  readonly #maxBytes: number;
  /** The latest send or stop of each conversation that has one under way. */
  readonly #lastWrites = new Map<string, Promise<void>>();
  readonly #watched = new Map<string, Shared<Content>>();

  private constructor(client: Client, topic: string, maxBytes: number) {
    this.#maxBytes = maxBytes;
    this.#client = client;
    this.#topic = topic;
  }

  /** Creates the topic and its companion `TOPIC.output` if they are missing, which needs `admin`. */
  static async open<Content = unknown>(client: Client, options: TurnsOptions = {}): Promise<Turns<Content>> {
    limits.checkOptions(options, ["topic", "idle", "maxAttempts", "maxBytes"]);
    const maxBytes = limits.integer("maxBytes", options.maxBytes ?? DEFAULT_MAX_BYTES, 1);
    const { topic = "turns", idle = DEFAULT_IDLE_MS, maxAttempts = 3 } = options;
    const wanted = new Map([
      [topic, { groups: [limits.DEFAULT], idle, history: Infinity, maxAttempts }],
      [outputTopic(topic), { groups: [limits.DEFAULT], idle: HOUR_MS, history: Infinity, maxAttempts: 0 }],
    ]);
    let { topics } = await client.ready();
    const missing = [...wanted].filter(([name]) => !topics.some((each) => each.name === name));
    for (const [name, settings] of missing) {
      await client.admin.createTopic(name, { ...settings, holdsTurns: true }).catch((error) => {
        if (!hasCode(error, "TOPIC_EXISTS")) throw error;
      });
    }
    if (missing.length) ({ topics } = await client.admin.describe());
    for (const { name, history } of topics) {
      if (wanted.has(name) && millisFrom(history) !== Infinity) {
        const why = `the topic ${name} would drop the start of a transcript; set its history to never`;
        throw new Refused("BAD_REQUEST", why);
      }
    }
    const output = topics.find(({ name }) => name === outputTopic(topic));
    if (output?.maxUnreadMessages || output?.maxUnreadBytes || output?.maxTopicUnreadBytes) {
      const why = `the topic ${output.name} would stall answers; remove its limits on what is unread`;
      throw new Refused("BAD_REQUEST", why);
    }
    for (const { name, groups } of topics) {
      // Only what some group has not committed is safe from expiry.
      if (!wanted.has(name) || groups.some((group) => group.name === limits.DEFAULT)) continue;
      await client.admin.setTopic(name, { addGroups: [limits.DEFAULT] }).catch((error) => {
        if (!(error instanceof Refused)) throw error;
        const why = `the topic ${name} needs the group \`default\`, which was refused: ${error.message}`;
        throw new Refused(error.code, why);
      });
    }
    const unmarked = topics.filter(({ name, holdsTurns }) => wanted.has(name) && !holdsTurns);
    await Promise.all(unmarked.map(({ name }) => mark(client, name)));
    return new Turns(client, topic, maxBytes);
  }

  /** Stores a user's message, which is any JSON value, and answers with the id of its turn. */
  async send(conversation: string, content: Content, options: SendTurnOptions = {}): Promise<string> {
    limits.checkOptions(options, ["id", "whenBusy", "headers"]);
    const { id = randomUUID(), whenBusy = "queue", headers } = options;
    const transcript = this.#transcript(conversation);
    limits.name("a turn's id", id, 1);
    if (!["queue", "interrupt", "reject"].includes(whenBusy))
      throw new Refused("BAD_REQUEST", '`whenBusy` must be "queue", "interrupt" or "reject"');
    const body = encode({ type: "message", id, content, interrupt: whenBusy === "interrupt" });
    const size = sizeOfTurn(JSON.parse(body).content, Buffer.byteLength(body));
    if (size === undefined)
      throw new Refused("BAD_REQUEST", `a message's content may be nested ${MAX_DEPTH} deep at most`);
    await this.#inOrder(conversation, async () => {
      const add = () => this.#addTurn(transcript, id, { body, headers }, size, whenBusy);
      if (whenBusy === "interrupt") await followUpStop(await addMakingRoom(transcript, add));
      else await add();
    });
    return id;
  }

  /** Returns the transcript that was checked, which is a new one if the conversation was deleted. */
  async #addTurn(
    transcript: Transcript<Content>,
    id: string,
    { body, headers }: { body: string; headers: SendTurnOptions["headers"] },
    size: number,
    whenBusy: WhenBusy,
  ): Promise<Transcript<Content>> {
    const { conversation } = transcript;
    const [interrupts, deadline] = [whenBusy === "interrupt", performance.now() + MAX_RACE_MS];
    for (let races = 0; races <= MAX_RACES || performance.now() <= deadline; races++) {
      let isBusy;
      try {
        await transcript.catchUp();
        isBusy = whenBusy === "reject" && (await transcript.isBusy());
        if (interrupts) await prepareStop(transcript);
      } catch (error) {
        if (hasCode(error, "NO_SUCH_CHANNEL", "NOT_HELD")) {
          transcript = this.#transcript(conversation);
          continue;
        }
        if (!hasCode(error, "FORBIDDEN") || whenBusy === "reject") throw error;
        // A token that may only send cannot check the size.
        await transcript.append([{ body: withFlags(body, { tentative: interrupts }), headers }]);
        return transcript;
      }
      if (transcript.turns.has(id)) return transcript;
      if (isBusy) throw new Busy(`the conversation ${conversation} has an unfinished turn`);
      if (transcript.turns.size && transcript.size() + size > this.#maxBytes) {
        const why = `the conversation would pass its limit of ${this.#maxBytes} bytes; start a new one`;
        throw new Refused("MESSAGE_TOO_LARGE", why);
      }
      const { life } = transcript.position;
      // Senders that have read the same last checked message are one producer in one epoch, so only one of
      // them gets in. That keeps the limit on the size, but any new turn must refuse a "reject".
      const producer = life ? { id: `send-${life}`, epoch: transcript.lastChecked, seq: 0 } : undefined;
      let conditions: AppendOptions | undefined;
      if (races < MAX_RACES || whenBusy === "reject" || !life)
        conditions = interrupts ? transcript.asItStands() : { expectedLast: transcript.position };
      const flagged = withFlags(body, { checked: true, tentative: interrupts && !conditions });
      try {
        const { verdict } = await transcript.append([{ body: flagged, headers }], {
          producer,
          ...conditions,
        });
        if (verdict !== "REPEATED") return transcript;
      } catch (error) {
        if (!hasCode(error, "WRONG_POSITION", "STALE_EPOCH")) throw error;
      }
    }
    const why = `other records keep getting into the conversation ${conversation} first; try again`;
    throw new Refused("OVERLOADED", why);
  }

  /**
   * Stops a turn, wherever it runs, or else the oldest that is unfinished and not yet stopped. Its text so far is kept.
   * A stop whose `key` an earlier one had is ignored, so that repeating a stop without an `id` does not end a second turn.
   */
  async stop(conversation: string, id?: string, options: { key?: string | undefined } = {}): Promise<void> {
    limits.checkOptions(options, ["key"]);
    const { key } = options;
    if (key !== undefined) limits.name("a stop's key", key, 1);
    if (id !== undefined) limits.name("a turn's id", id, 1);
    const transcript = this.#transcript(conversation);
    await this.#inOrder(conversation, async () => {
      await addMakingRoom(transcript, () => this.#addStop(transcript, id, key));
      await followUpStop(transcript);
    });
  }

  async #addStop(transcript: Transcript<Content>, id?: string, key?: string): Promise<void> {
    const record = { type: "stop", id: id ?? null, key } as const;
    for (let races = 0; races < MAX_RACES; races++) {
      try {
        await transcript.catchUp();
        await prepareStop(transcript);
      } catch (error) {
        if (!(error instanceof Refused)) throw error;
        // A stop is stored even if the conversation cannot be read, as with a token that may only send.
        break;
      }
      // A skip changes the status only of a queued turn, and no turn is queued twice.
      const named = id === undefined ? undefined : transcript.turns.get(id);
      const mayBeQueued = !named || named.status === "queued";
      // A running turn stays the oldest unfinished one after its stop, until a worker ends it.
      // Naming the next one needs no `unstopped`, which an earlier release's worker would ignore.
      const turn = transcript.nextToStop;
      const isPassingOver = id === undefined && turn !== transcript.current;
      const aimed = turn && isPassingOver ? { ...record, id: turn.state.id } : record;
      try {
        await transcript.append([encode(aimed)], mayBeQueued ? transcript.asItStands() : {});
        return;
      } catch (error) {
        if (!hasCode(error, "WRONG_POSITION")) throw error;
      }
    }
    // The order of the records gives the stop its turn, which may be one that has just been skipped.
    await transcript.append([encode({ ...record, tentative: true, unstopped: true })]);
  }

  /** The conversation's turns as they are now, oldest first. */
  async read(conversation: string): Promise<TurnState<Content>[]> {
    for (;;) {
      const transcript = this.#transcript(conversation);
      try {
        await transcript.catchUp();
        return await transcript.snapshot();
      } catch (error) {
        // The conversation has been deleted during the read, and may have begun again.
        if (!hasCode(error, "NO_SUCH_CHANNEL", "NOT_HELD")) throw error;
      }
    }
  }

  /**
   * Gives a `snapshot` event, and then `turn`, `text` and `heartbeat` events until the signal is aborted. It
   * needs only `read`, and works before the first message. If the conversation is deleted, an empty snapshot follows.
   * Do not change a finished turn or any `content`, which the conversation's other watchers share.
   */
  async *watch(conversation: string, options: WaitOptions = {}): AsyncGenerator<TurnEvent<Content>, void> {
    limits.checkOptions(options, ["signal"]);
    const { signal } = options;
    while (!signal?.aborted) {
      const reads = new AbortController();
      const shared = this.#watched.get(conversation) ?? new Shared<Content>();
      const transcript = this.#transcript(conversation, reads.signal, shared);
      this.#watched.set(conversation, shared);
      shared.watchers++;
      // A watcher that is aborted while it waits at a `yield` may never reach the `finally`.
      onAbort(reads.signal, () => --shared.watchers || this.#watched.delete(conversation));
      const unwatch = signal && onAbort(signal, () => reads.abort());
      try {
        await transcript.catchUp();
        yield* transcript.watch();
      } catch (error) {
        if (!signal?.aborted && !hasCode(error, "NO_SUCH_CHANNEL", "NOT_HELD")) throw error;
      } finally {
        unwatch?.();
        reads.abort();
      }
    }
  }

  /** Deletes a conversation, if it exists, with all its answers. It needs `admin` on both topics. */
  async delete(conversation: string): Promise<void> {
    checkName(conversation);
    // The outputs are listed first, so that those of a new conversation with this name are spared.
    const [topic, prefix] = [outputTopic(this.#topic), `${conversation}/`];
    const channels = [{ topic: this.#topic, name: conversation }];
    for await (const { name } of this.#client.channels(prefix, { topic }))
      if (/^\d+$/.test(name.slice(prefix.length))) channels.push({ topic, name });
    for (const { topic, name } of channels) {
      await this.#client.delete(name, { topic, force: true }).catch((error) => {
        if (!hasCode(error, "NO_SUCH_CHANNEL")) throw error;
      });
    }
  }

  /**
   * Answers turns until the signal is aborted. The handler is an async generator that yields the text of one
   * answer. If it throws anything but `Postpone`, the turn ends as failed.
   */
  async serve(handler: Handler<Content>, options: ServeOptions = {}): Promise<void> {
    limits.checkOptions(options, ["concurrency", "deadline", "signal", "onError"]);
    const { concurrency = 256, deadline = 4_000, signal, onError = report } = options;
    // A loan must deliver a stop, however many records come before it.
    const turn = limits.MAX_UINT32;
    const terms = { topic: this.#topic, concurrency, deadline, turn, [limits.KEEPS_ALIVE]: true };
    const pool = this.#client.join(terms);
    const work = async (loan: Loan) => {
      const unwatch = signal && onAbort(signal, () => loan.release());
      try {
        const transcript = this.#transcript(loan.channel, loan.signal);
        await new Worker(transcript, loan, { handler, deadline, onError }).run();
      } finally {
        unwatch?.();
      }
    };
    const endSweeping = keepSweeping(this.#client, this.#topic);
    try {
      await pool.run(work, { signal, onError: (error, loan) => onError(error, loan.channel) });
    } finally {
      endSweeping();
    }
  }

  /** A conversation's sends and stops run one at a time. They keep their order, and load one transcript. */
  async #inOrder(conversation: string, write: () => Promise<void>): Promise<void> {
    const written = (this.#lastWrites.get(conversation) ?? Promise.resolve()).catch(ignore).then(write);
    this.#lastWrites.set(conversation, written);
    try {
      await written;
    } finally {
      if (this.#lastWrites.get(conversation) === written) this.#lastWrites.delete(conversation);
    }
  }

  #transcript(conversation: string, signal?: AbortSignal, shared?: Shared<Content>): Transcript<Content> {
    checkName(conversation);
    return new Transcript(this.#client, this.#topic, conversation, signal, shared);
  }
}

/** Has the broker refuse the changes that would destroy conversations. A server works without that. */
async function mark(client: Client, topic: string): Promise<void> {
  await client.admin.setTopic(topic, { holdsTurns: true }).catch((error) => {
    // A token that cannot answer turns leaves this to the servers that do.
    if (hasCode(error, "FORBIDDEN")) return;
    console.warn(
      "runnel: could not mark the topic %j as one of turns; the next start will: %s",
      topic,
      error.message,
    );
  });
}

/** Adds those that are true to an encoded record, whose content the caller may have changed since. */
function withFlags(body: string, flags: Record<string, boolean>): string {
  const fields = Object.keys(flags).map((name) => (flags[name] ? `,"${name}":true` : ""));
  return `${body.slice(0, -1)}${fields.join("")}}`;
}

/** Settles earlier stops first. This one may take the last room, and a parking cannot end unsettled. */
async function prepareStop(transcript: Transcript<unknown>): Promise<void> {
  if (transcript.firstNeeded !== transcript.current) await transcript.settle().catch(ignoreRunnelError);
  await transcript.endSkipped();
}

/** A conversation may be full only because an earlier stop has left it paused. */
async function addMakingRoom<T>(transcript: Transcript<unknown>, add: () => Promise<T>): Promise<T> {
  try {
    return await add();
  } catch (error) {
    if (!hasCode(error, "LIMIT_REACHED", "TOPIC_FULL")) throw error;
  }
  await endNeedlessPause(transcript).catch(ignoreRunnelError);
  return await add();
}

function checkName(conversation: string): void {
  if (limits.name("a conversation's name", conversation, 1).length > MAX_NAME_BYTES)
    throw new Refused("BAD_NAME", `a conversation's name may have ${MAX_NAME_BYTES} bytes at most`);
}

function ignoreRunnelError(error: unknown): void {
  if (!(error instanceof RunnelError)) throw error;
}

async function followUpStop(transcript: Transcript<unknown>): Promise<void> {
  try {
    await transcript.catchUp();
    await transcript.settle();
  } catch (error) {
    // The stop is stored, so nothing may refuse it now. A worker settles whatever is left.
    if (!(error instanceof RunnelError)) throw error;
  }
  await endNeedlessPause(transcript);
}

function encode(record: ConversationRecord): string {
  try {
    return JSON.stringify(record, (_, value) => {
      // JSON would have null in its place.
      if (typeof value === "number" && !Number.isFinite(value)) throw new RangeError(`${value} is not JSON`);
      return value;
    });
  } catch (cause) {
    throw new Refused("BAD_REQUEST", "a message's content must be a JSON value", { cause });
  }
}

function report(error: unknown, conversation: string): void {
  console.error("runnel: a turn of the conversation %j failed:", conversation, error);
}
