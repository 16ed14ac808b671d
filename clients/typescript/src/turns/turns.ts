/**
 * Conversations in which the application writes only the function that answers one message. docs/build/turns.md is
 * the guide. The rules are in `crates/turns`, which the Python client runs too.
 */

import { AsyncResource } from "node:async_hooks";
import { randomUUID } from "node:crypto";

import { onAbort } from "../aborts.js";
import type { Client } from "../client.js";
import { ENGINE } from "../engine.js";
import { Refused, RunnelError, handled, ignore } from "../errors.js";
import type { WaitOptions } from "../hold.js";
import * as limits from "../limits.js";
import { Attempt, type Handler } from "./attempt.js";
import { type TurnEvent, type TurnPage, type TurnState, withParts } from "./browser.js";
import { type ConsumeOptions, type Sink, consume } from "./feed.js";
import { Link } from "./link.js";
import { Shared } from "./shared.js";
import { activeHeaders } from "./tracing.js";
import {
  type ExportOptions,
  type ImportOptions,
  type Imported,
  type Lines,
  exportLines,
  importLines,
} from "./transfer.js";

const DEFAULT_IDLE_MS = 30 * 24 * 3_600_000;
const DEFAULT_MAX_BYTES = 16 << 20;
/** Kubernetes kills a pod 30 s after it has told it to stop. */
const DEFAULT_DRAIN_MS = 25_000;
const DEFAULT_FLUSH_INTERVAL_MS = 100;
/** How long a server that stops waits for its aborted handlers to clean up. */
const CLEANUP_MS = 1_000;

/** Gives the routes a `Turns`' own link. */
export const LINK = Symbol("link");
/** Lets the routes send with a request's proviso. */
export const SEND = Symbol("send");

/** "queue" answers the message afterwards, "interrupt" stops all earlier turns, and "reject" throws `Busy`. */
export type WhenBusy = "queue" | "interrupt" | "reject";

export interface TurnsOptions {
  /** Default "turns". */
  topic?: string;
  /** For how many milliseconds a new topic keeps a conversation after its last turn. Default 30 days. */
  idle?: number;
  /** In a new topic, a message that kills more servers than this backs off for hours. Default 3. */
  maxAttempts?: number;
  /** `send` refuses a message that would make a reader of its conversation need more memory. Default 16 MiB. */
  maxBytes?: number;
}

export interface SendTurnOptions {
  /** A message whose id the conversation already has is ignored, so it is safe to send again. */
  id?: string | undefined;
  /**
   * The turn that this one follows, if not the latest. To edit or regenerate a turn, give that turn's own `parent`,
   * which is null for a first one.
   */
  parent?: string | null | undefined;
  /** What happens if an earlier turn is unfinished. Default "queue". */
  whenBusy?: WhenBusy | undefined;
  /** They reach the handler, but not the watchers. */
  headers?: Record<string, string> | undefined;
}

export interface ReadTurnsOptions {
  /** Only so many of the latest. */
  last?: number | undefined;
  /** Only those before the turn that has this `cursor`. */
  before?: string | undefined;
}

/** A conversation in the list of its folder. */
export interface Listed {
  name: string;
  title: string | null;
  /** The time of its latest message, in milliseconds since the Unix epoch. */
  updated_at: number;
  /** The `before` of the next page. */
  cursor: string;
}

export interface ServeOptions {
  /** How many turns this server may run at once. Default 256. */
  concurrency?: number;
  /** Another server takes over if this one's event loop is stuck for about this long. Default 4,000 ms. */
  deadline?: number;
  /** Once this is aborted, the server takes no new turns, and returns when its running ones have ended. */
  signal?: AbortSignal | undefined;
  /** After so long, it hands those that still run to other servers. Default 25,000 ms. */
  drain?: number;
  // A bound gains that a turn costs the same in a conversation of any length. There is none by default, since a
  // handler would silently lose context. Set it to what your prompt uses (journal 1761).
  /** A handler's `history` has at most so many turns. */
  history?: number | undefined;
  /** After each turn, those that ended more than so many milliseconds ago are trimmed. It needs `admin`. */
  keep?: number;
  /** Chunks that follow each other closely are stored together, once in this long. Default 100 ms. */
  flushInterval?: number;
  /** Hears why a turn failed, or could not be run. The default writes it to the console. */
  onError?: (error: unknown, conversation: string) => void;
}

/** An unfinished turn is in the way: a message was rejected and not stored, or a trim has left old turns. */
export class Busy extends Error {
  override readonly name = "Busy";
}

/** The reply counts for nothing, because its turn has had another, has timed out, or does not wait for it. */
export class NotWaiting extends Error {
  override readonly name = "NotWaiting";
}

/** The conversations of one topic. Make one with `open`. It keeps no state, so any server can have one. */
export class Turns<Content = unknown> {
  /** @hidden */
  readonly [LINK]: Link;
  readonly #watched = new Map<string, Shared<Content>>();

  static {
    // As with the client's own calls, a change that nobody awaits is still made, and its failure does not end the process.
    for (const name of ["send", "stop", "reply", "rename", "trim", "delete", "deleteAll"] as const) {
      const call = this.prototype[name] as (...given: unknown[]) => Promise<unknown>;
      Object.defineProperty(this.prototype, name, {
        value(this: Turns, ...given: unknown[]) {
          return handled(call.apply(this, given));
        },
      });
    }
  }

  private constructor(link: Link) {
    this[LINK] = link;
  }

  /** Creates the topic and its companion `TOPIC.output` if they are missing, which needs `admin`. */
  static async open<Content = unknown>(client: Client, options: TurnsOptions = {}): Promise<Turns<Content>> {
    limits.checkOptions(options, ["topic", "idle", "maxAttempts", "maxBytes"]);
    const {
      topic = "turns",
      idle = DEFAULT_IDLE_MS,
      maxAttempts = 3,
      maxBytes = DEFAULT_MAX_BYTES,
    } = options;
    const link = new Link(client[ENGINE], topic, limits.integer("maxBytes", maxBytes, 1));
    await link.ask("open", {
      idle: idle === Infinity ? null : millis("idle", idle),
      max_attempts: maxAttempts,
    });
    return new Turns(link);
  }

  /** Stores a user's message, which is any JSON value, and answers with the id of its turn. */
  async send(conversation: string, content: Content, options: SendTurnOptions = {}): Promise<string> {
    limits.checkOptions(options, ["id", "parent", "whenBusy", "headers"]);
    return (await this[SEND](conversation, content, options)).id;
  }

  /** @hidden */
  async [SEND](
    conversation: string,
    content: Content,
    options: SendTurnOptions,
    proviso?: unknown,
  ): Promise<{ id: string; unmet: unknown }> {
    const { id = randomUUID(), parent, whenBusy = "queue", headers = {} } = options;
    const trace = headers?.traceparent ? undefined : activeHeaders();
    const unmet = await this[LINK].ask<unknown>("send", {
      ...{ conversation, id, proviso },
      headers: trace ? { ...trace, ...headers } : headers,
      content: content ?? null,
      is_id_new: options.id === undefined,
      parent: parent === undefined ? null : [parent],
      when_busy: whenBusy,
    }).catch(throwing(Busy));
    return { id, unmet };
  }

  /** This server's metrics for the topic, in Prometheus's text format. See docs/operate/monitoring.md. */
  metrics(): Promise<string> {
    return this[LINK].ask("metrics", {});
  }

  /**
   * Stops a turn, wherever it runs, or else the oldest that is unfinished and not yet stopped. Its answer so far is kept.
   * A stop whose `key` an earlier one had is ignored, so that repeating a stop without an `id` does not end a second turn.
   */
  async stop(conversation: string, id?: string, options: { key?: string | undefined } = {}): Promise<void> {
    limits.checkOptions(options, ["key"]);
    await this[LINK].ask("stop", { conversation, id, ...options });
  }

  /**
   * Answers a turn's `wait` with any JSON value but null, and has its handler called again. It throws `NotWaiting`
   * unless the handler gets this value. With the wait's `name`, a repeat is ok. Only a turn's first wait needs none.
   */
  async reply(
    conversation: string,
    id: string,
    value: unknown,
    options: { name?: string | undefined } = {},
  ): Promise<void> {
    limits.checkOptions(options, ["name"]);
    await this[LINK].ask("reply", { conversation, id, value: value ?? null, ...options }).catch(
      throwing(NotWaiting),
    );
  }

  /** The conversation's turns as they are now, oldest first. */
  async read(conversation: string, options: ReadTurnsOptions = {}): Promise<TurnState<Content>[]> {
    return (await this.page(conversation, options)).turns;
  }

  /** Like `read`, but also says whether there may be earlier turns. */
  async page(conversation: string, options: ReadTurnsOptions = {}): Promise<TurnPage<Content>> {
    limits.checkOptions(options, ["last", "before"]);
    const { turns, more } = await this[LINK].ask<TurnPage<Content>>("read", { conversation, ...options });
    return { turns: turns.map(withParts), more };
  }

  /**
   * Gives a `snapshot` event, and then `turn`, `text`, `part` and `heartbeat` events until the signal is aborted. With
   * `last`, a snapshot has only so many of the latest turns, and every unfinished one. It needs only `read`, and works
   * before the first message. It begins at this call, so the client's later calls come as events. If the conversation
   * is deleted or trimmed, a new snapshot follows.
   * Do not change a finished turn or any `content`, which the conversation's other watchers share.
   */
  watch(
    conversation: string,
    options: WaitOptions & { last?: number | undefined } = {},
  ): AsyncGenerator<TurnEvent<Content>, void> {
    return begun(this.#events(conversation, options), () => options?.signal?.aborted === true);
  }

  async *#events(
    conversation: string,
    options: WaitOptions & { last?: number | undefined },
  ): AsyncGenerator<TurnEvent<Content>, void> {
    limits.checkOptions(options, ["signal", "last"]);
    const { signal, last } = options;
    const [shared, turns] = [
      this.#watched.get(conversation) ?? new Shared<Content>(),
      [] as TurnState<Content>[],
    ];
    this.#watched.set(conversation, shared);
    shared.watchers++;
    let leave = (): void => {
      leave = ignore;
      if (!--shared.watchers) this.#watched.delete(conversation);
    };
    // A watcher that is aborted while it waits at a `yield` may never reach the `finally`.
    const unwatch = signal && onAbort(signal, () => leave());
    try {
      for await (const piece of this[LINK].watch({ conversation, last, sse: false }, signal)) {
        for (const event of shared.eventsIn(piece.toString(), turns)) if (!signal?.aborted) yield event;
      }
    } finally {
      unwatch?.();
      leave();
    }
  }

  /** The conversations directly in a folder, such as "ada/", with the latest message first. The default `limit` is 50. */
  async list(
    folder: string,
    options: { limit?: number; before?: string | undefined } = {},
  ): Promise<Listed[]> {
    limits.checkOptions(options, ["limit", "before"]);
    return this[LINK].ask("list", { folder, limit: options.limit ?? 50, before: options.before });
  }

  /** Sets the title that `list` gives, in place of the start of the first message. */
  async rename(conversation: string, title: string): Promise<void> {
    await this[LINK].ask("rename", { conversation, title });
  }

  /** Adds every conversation whose name begins so to the list of its folder, and counts them. */
  async reindex(prefix = ""): Promise<number> {
    return this[LINK].ask("reindex", { prefix });
  }

  /**
   * Removes the oldest turns as far as they ended so many milliseconds ago, and counts them. It needs `admin`.
   * It throws `Busy` if old turns are left, since a turn that was queued behind them must stay. Trim again later.
   */
  async trim(conversation: string, olderThan: number): Promise<number> {
    const fields = { conversation, older_than: millis("an age", olderThan) };
    return this[LINK].ask<number>("trim", fields).catch(throwing(Busy));
  }

  /** Deletes a conversation, if it exists, with all its answers. It needs `admin` on both topics. */
  async delete(conversation: string): Promise<void> {
    await this[LINK].ask("delete", { conversation });
  }

  /** Deletes every conversation in or below a folder, such as "ada/", and counts them. */
  async deleteAll(folder: string): Promise<number> {
    return this[LINK].ask("delete_all", { folder });
  }

  /**
   * Turns on the feed of finished turns, which then keeps each event until this group has consumed it. It needs `admin`
   * on `TOPIC.feed`, unless the group is there already.
   */
  async subscribe(group: string): Promise<void> {
    await this[LINK].ask("subscribe", { group });
  }

  /** Passes a subscribed group's events to the sink, at least once each, until the signal is aborted. */
  async consume(group: string, sink: Sink, options: ConsumeOptions = {}): Promise<void> {
    limits.checkOptions(options, ["linger", "signal", "onError"]);
    await consume(this[LINK], group, sink, { ...options, linger: millis("linger", options.linger ?? 1_000) });
  }

  /** Gives finished turns as lines of JSON, each with its line break, by their conversations' names. */
  export(options: ExportOptions = {}): AsyncGenerator<string, void> {
    limits.checkOptions(options, ["conversation", "prefix", "start"]);
    return exportLines(this[LINK], options);
  }

  /**
   * Stores the finished turns of an export. No handler runs, and a repeat stores nothing. An error names its line, and
   * all earlier ones are stored. It throws `Busy` if a conversation that lacks some of the turns has an unfinished one.
   */
  async import(lines: Lines, options: ImportOptions = {}): Promise<Imported> {
    limits.checkOptions(options, ["onProgress"]);
    return importLines(this[LINK], lines, options).catch(throwing(Busy));
  }

  /** Like `consume`, but the sink gets the lines that keep a standby up to date, as by its `import`. It lingers 250 ms. */
  async follow(
    group: string,
    sink: (lines: string[]) => unknown,
    options: ConsumeOptions = {},
  ): Promise<void> {
    limits.checkOptions(options, ["linger", "signal", "onError"]);
    await consume(
      this[LINK],
      group,
      sink,
      { ...options, linger: millis("linger", options.linger ?? 250) },
      true,
    );
  }

  /**
   * Answers turns until the signal is aborted. The handler is an async generator that yields the chunks of one
   * answer. If it throws anything but `Postpone`, the turn ends as failed.
   */
  async serve(handler: Handler<Content>, options: ServeOptions = {}): Promise<void> {
    limits.checkOptions(options, [
      "concurrency",
      "deadline",
      "signal",
      "drain",
      "history",
      "keep",
      "flushInterval",
      "onError",
    ]);
    const { concurrency = 256, deadline = 4_000, history, keep, signal, onError = report } = options;
    const [link, { engine }] = [this[LINK], this[LINK]];
    const [wasOpen, running] = [!engine.isClosed, new Map<Attempt<Content>, Promise<unknown>>()];
    const drain = millis("drain", options.drain ?? DEFAULT_DRAIN_MS);
    const settings = {
      concurrency: limits.integer("concurrency", concurrency, 1, limits.MAX_UINT32),
      deadline: limits.loanDeadline(deadline),
      history: history === undefined ? null : limits.integer("history", history),
      keep: keep === undefined ? null : millis("keep", keep),
      flush_interval: millis("flushInterval", options.flushInterval ?? DEFAULT_FLUSH_INTERVAL_MS),
    };
    if (signal?.aborted) return;
    // No code of the application may run in the middle of a batch of events.
    const begin = AsyncResource.bind((number: number, turn: string) => {
      const attempt = new Attempt<Content>(link, number);
      const ran = Promise.resolve().then(() => attempt.run(handler, turn, onError));
      running.set(
        attempt,
        ran.catch(console.error).then(() => running.delete(attempt)),
      );
    });
    const onProblem = (error: unknown, conversation: string) =>
      void Promise.resolve()
        .then(() => onError(error, conversation))
        .catch(console.error);
    let call = 0;
    const serving = link.ask("serve", settings, (id) =>
      engine.servers.set((call = id), { begin, onProblem }),
    );
    const unwatch =
      signal && onAbort(signal, () => (engine.commands.drain(call, drain / 1000), engine.flushSoon()));
    try {
      await serving;
    } catch (error) {
      if (!(wasOpen && error instanceof RunnelError && error.code === "CLOSED")) throw error;
    } finally {
      unwatch?.();
      engine.servers.delete(call);
      for (const attempt of running.keys()) attempt.cancel();
      await waitAtMost(Promise.all(running.values()), CLEANUP_MS);
    }
  }
}

/** Runs a generator up to its first item now, and keeps that or its error for the first `next`. */
function begun<T>(items: AsyncGenerator<T, void>, isAborted: () => boolean): AsyncGenerator<T, void> {
  const [next, end] = [items.next.bind(items), items.return.bind(items)];
  let first: Promise<IteratorResult<T, void>> | undefined = handled(next());
  items.next = () => {
    if (first && isAborted()) return items.return();
    const item = first ?? next();
    first = undefined;
    return item;
  };
  items.return = async (value) => {
    const ended = end(value);
    if (!first) return ended;
    // It does not wait for an item that nobody has asked for.
    first = undefined;
    ended.catch(ignore);
    return { done: true, value: undefined };
  };
  return items;
}

function millis(what: string, span: number): number {
  return limits.span(what, span, Number.MAX_SAFE_INTEGER);
}

function throwing(Conflict: typeof Busy | typeof NotWaiting): (error: unknown) => never {
  return (error) => {
    throw error instanceof Refused && error.code === "NOT_AVAILABLE" ? new Conflict(error.message) : error;
  };
}

async function waitAtMost(work: Promise<unknown>, ms: number): Promise<void> {
  let timer: NodeJS.Timeout | undefined;
  await Promise.race([work, new Promise((resolve) => (timer = setTimeout(resolve, ms)))]);
  clearTimeout(timer);
}

function report(error: unknown, conversation: string): void {
  console.error("runnel: a turn of the conversation %j failed:", conversation, error);
}
