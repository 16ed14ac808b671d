/** The client, and how one is set up. */

import { hostname } from "node:os";

import { Admin } from "./admin.js";
import { type Appended, appendedFrom } from "./appended.js";
import { type TokenOptions, sourceOf } from "./bearer.js";
import { type AnswerTo, Call, type CallOptions } from "./calls.js";
import { Dialer, checkClusterId, newClientId, splitAddress } from "./dialer.js";
import { ENGINE, Engine } from "./engine.js";
import { Refused, attempt, ignore } from "./errors.js";
import { SendPromise } from "./failures.js";
import type { History } from "./history.js";
import { Hold } from "./hold.js";
import { Holding } from "./holding.js";
import { Lease } from "./lease.js";
import * as limits from "./limits.js";
import { Member } from "./member.js";
import { Pool } from "./pool.js";
import {
  APPEND_OPTIONS,
  type AppendOptions,
  FOLLOW_OPTIONS,
  type FollowOptions,
  type Followed,
  type Outgoing,
  append,
  follow,
  followCall,
  generationFor,
} from "./streams.js";
import { tail } from "./tail.js";
import { Tls, type TlsOptions } from "./tls.js";
import type { ChannelInfo, Location, Message, Page, Paused, Position, Stats } from "./values.js";
import { channelFrom, heldFrom, pageFrom, pageGenerations, pausedFrom, positionFrom } from "./values.js";
import type { Cluster } from "./wire/cluster.js";
import type * as wire from "./wire/runnel.js";
import { Writer } from "./writer.js";

const DEFAULT_SERVERS = "127.0.0.1:7400";

const TAIL_OPTIONS = [...limits.CHANNEL_OPTIONS, "after", "generation", "maxBytes", "awaitCreation"];

const CLIENT_OPTIONS = [
  "cluster",
  "name",
  "timeout",
  "window",
  "maxQueuedCalls",
  "maxQueuedBytes",
  "history",
  "tls",
  "tlsName",
  "token",
];
// A send reaches every group and `inspect` describes them all, so both accept the `group` of a shared options object.
const SEND_OPTIONS = [...limits.GROUP_OPTIONS, "headers"];
const READ_OPTIONS = [...limits.CHANNEL_OPTIONS, "start", "last", "limit", "mayEndEarly", "generation"];
const CHANNEL_FOLLOW_OPTIONS = [...FOLLOW_OPTIONS, "topic"];

/** `host:port` of one or more nodes, as a list or with commas. The client learns the rest. */
export type Servers = string | readonly string[];

export interface ClientOptions extends TlsOptions, TokenOptions {
  /**
   * The id of the only cluster to speak to, as `runnel cluster status` shows it. Default `$RUNNEL_CLUSTER`, or
   * else the first cluster that answers.
   */
  cluster?: string;
  /** What `inspect` shows for the channels that this client holds. The default is `PID@HOST`. */
  name?: string;
  /** How many milliseconds a call may take, unless it is given its own. Default 10,000. */
  timeout?: number;
  /** How many bytes may be on their way to each hold, or buffered for it. Default 256 KiB. */
  window?: number;
  /** With this many calls unanswered, new ones are refused with `OVERLOADED`. Follows count apart. Default 262,144. */
  maxQueuedCalls?: number;
  /** With this many bytes in unanswered sends, so are new sends. Default 128 MiB. */
  maxQueuedBytes?: number;
  /** Where to record calls and deliveries for `runnel check`. */
  history?: History;
}

export interface ChannelOptions extends CallOptions {
  topic?: string | undefined;
}

export interface GroupOptions extends ChannelOptions {
  group?: string | undefined;
}

export interface SendOptions extends ChannelOptions {
  headers?: limits.Headers | undefined;
}

export interface WriterOptions {
  /**
   * For how many milliseconds, 1,000 at most, messages may wait to leave together. The first goes at once, and so does
   * the first after a pause. That saves CPU on the nodes and in readers, and is off because it adds to the other
   * messages' waits. Turn it on where CPU counts for more (journal 3841).
   */
  flushInterval?: number | undefined;
  topic?: string | undefined;
  /** Milliseconds for each message. The default is the client's. */
  timeout?: number | undefined;
}

/** With neither `start` nor `last`, it starts at the oldest message that is held. */
export interface ReadOptions extends ChannelOptions {
  /** The first message at or after this position or time. Refused with `NOT_HELD` if that has gone. */
  start?: Position | Date | undefined;
  /** The last so many messages. */
  last?: number | undefined;
  /** Of messages in a page, which never has more than 1,000, or much more than 1 MiB. */
  limit?: number | undefined;
  // `mayEndEarly` keeps a page within its timeout on any disk. It is off because a caller who asks for the last 50
  // messages expects all 50. Turn it on in a loop over `nextStart`, as `replay` does (journal 1351).
  /**
   * A slow disk gives what it has read in half a second, and at least one message. Only the page's `nextStart` then
   * tells whether there is more.
   */
  mayEndEarly?: boolean | undefined;
  /**
   * That of the page from which the position `start` comes, or `ANY_GENERATION`. The read is refused with `NOT_HELD` if a
   * restore or a salvage has undone what came before. A `nextStart` brings its own, and any other position counts as from
   * before all of those.
   */
  generation?: number | undefined;
}

export interface LeaseOptions extends GroupOptions {
  /** The lease lapses after so many milliseconds unused, which may be an hour at most. Default 60,000. */
  span?: number | undefined;
  /** @internal The lease is refused with `NOT_AVAILABLE` unless this holds. */
  condition?: Partial<wire.LeaseCondition>;
}

export interface JoinOptions {
  topic?: string;
  group?: string;
  /** Only channels whose names start so. */
  prefix?: string;
  /** How many loans this member may have at once. Default 16. */
  concurrency?: number;
  /** A loan is recalled after this many milliseconds without a commit or an `extend`. Default 30,000. */
  deadline?: number;
  /** A loan ends after this many messages, so that other channels get their turn. Default 64. */
  turn?: number;
}

/** Makes a client, and waits until a node has welcomed it. */
export async function connect(servers?: Servers, options: ClientOptions & CallOptions = {}): Promise<Client> {
  limits.checkOptions(options, [...CLIENT_OPTIONS, "signal"]);
  const { signal, ...settings } = options;
  const client = new Client(servers, settings);
  try {
    await client.ready({ signal });
  } catch (error) {
    client.abort();
    throw error;
  }
  return client;
}

/**
 * A connection to a cluster. It keeps the process alive until it is closed.
 *
 * A call takes its place in the order when it is made. Its promise gives the answer, or is rejected with
 * `Refused` or `Unknown`. If nobody awaits it, that goes unnoticed and is no unhandled rejection.
 */
export class Client implements AsyncDisposable {
  readonly admin: Admin;
  readonly #engine: Engine;

  /**
   * Starts connecting. Calls wait for the cluster, up to their timeouts. The default servers are
   * `$RUNNEL_SERVERS`, or else 127.0.0.1:7400.
   */
  constructor(servers: Servers = process.env.RUNNEL_SERVERS || DEFAULT_SERVERS, options: ClientOptions = {}) {
    limits.checkOptions(options, CLIENT_OPTIONS);
    const { name = "", history } = options;
    const addresses = (typeof servers === "string" ? servers.split(",") : servers).map((each) => each.trim());
    if (!addresses.length) throw new Refused("BAD_REQUEST", "name at least one server, as host:port");
    addresses.forEach(splitAddress);
    limits.name("a client's name", name, 0);
    const shownAs = name || `${process.pid}@${hostname().slice(0, 60)}`;
    const [dialer, token, id] = [new Dialer(Tls.of(options)), sourceOf(options), newClientId()];
    const timeout = limits.timeout(options.timeout ?? limits.DEFAULT_TIMEOUT_MS);
    const hasProvider = typeof token !== "string";
    this.#engine = new Engine({ dialer, timeout, token, history });
    this.#engine.commands.start(
      addresses.join("\n"),
      id,
      shownAs,
      checkClusterId(options.cluster),
      hasProvider ? "" : token,
      hasProvider,
      timeout / 1000,
      limits.integer("window", options.window ?? limits.DEFAULT_WINDOW, 1, limits.MAX_WINDOW),
      limits.integer("maxQueuedCalls", options.maxQueuedCalls ?? 1 << 18, 1),
      limits.integer("maxQueuedBytes", options.maxQueuedBytes ?? 128 << 20, 1),
      /* lingers */ true,
      performance.timeOrigin / 1000,
      history ? `${name || "client"}-${id.toString("hex", 0, 6)}` : "",
    );
    this.#engine.exchange();
    this.admin = new Admin(this.#engine);
  }

  /** @hidden */
  get [ENGINE](): Engine {
    return this.#engine;
  }

  /**
   * Appends a message to a channel, which appears on its first send. Answers with the message's position
   * once it is synced on 2 of 3 replicas. The send waits out a brief overload; see `room`. If it is refused,
   * so is every later send to the channel until you have seen that refusal, so pipelined sends leave no holes.
   */
  send(channel: string, body: limits.Bytes, options: SendOptions = {}): Promise<Position> {
    return this.#attemptSend(channel, options, SEND_OPTIONS, () => {
      const headers = limits.checkMessage(body, options.headers);
      const { topic, channel: name } = limits.onChannel(channel, options.topic);
      const { commands } = this.#engine;
      return this.#engine.call(
        (call, madeAt, timeout) => commands.send(call, madeAt, timeout, topic, name, body, headers),
        (position: Position) => position,
        options,
        SendPromise,
        { topic, channel: name },
      );
    });
  }

  /** Makes a `Writer`, which streams messages to a channel without awaiting each. Throws `Refused` for a bad name. */
  writer(channel: string, options: WriterOptions = {}): Writer {
    limits.checkOptions(options, ["topic", "timeout", "group", "flushInterval"]);
    const timeout = limits.timeout(options.timeout ?? this.#engine.settings.timeout);
    const interval = limits.span("flushInterval", options.flushInterval ?? 0, 1001);
    if (interval > 1000) throw new Refused("BAD_REQUEST", "a `flushInterval` can be 1,000 ms at most");
    return new Writer(this.#engine, limits.onChannel(channel, options.topic), timeout, interval);
  }

  /**
   * Waits until the channel has room for another send, which is at once unless the cluster is behind. Await this
   * before each send whose answer you do not await. You then send as fast as the cluster can take, and no faster.
   * It is refused with `OVERLOADED` if there is no room within the timeout.
   */
  room(channel: string, options: ChannelOptions = {}): Promise<void> {
    return limits.attemptWith(options, limits.CHANNEL_OPTIONS, () => {
      const { topic, channel: name } = limits.onChannel(channel, options.topic);
      const { commands } = this.#engine;
      const room = this.#engine.call(
        (call, madeAt, timeout) => commands.room(call, madeAt, timeout, topic, name),
        ignore,
        options,
      );
      // If there is room the promise is then settled, so awaiting it does not end the batch of sends.
      this.#engine.exchange();
      return room;
    });
  }

  /**
   * Adds up to 10,000 messages or none in one step, on conditions, and can make or close the channel. Together
   * they may be as large as one. A condition that is not met throws `ConditionFailed`, which is a `Refused`. A
   * producer's repeat of an append that was accepted before is ok, and has the verdict `REPEATED`.
   */
  append(
    channel: string,
    messages: limits.Bytes | Iterable<Outgoing>,
    options: AppendOptions = {},
  ): Promise<Appended> {
    return this.#attemptSend(channel, options, APPEND_OPTIONS, () => {
      const call = append(limits.onChannel(channel, options.topic), messages, options);
      return this.#engine.ask(call, appendedFrom, options);
    });
  }

  /**
   * Closes a channel behind the sends made before, and answers with its last position. Later sends are refused
   * with `CHANNEL_CLOSED`, and each holder's loop ends after the last message. One that does not exist appears,
   * closed and empty. Closing again changes nothing, but the call is refused if the channel has been abandoned.
   */
  closeChannel(channel: string, options: ChannelOptions = {}): Promise<Position> {
    return this.#attemptSend(channel, options, limits.CHANNEL_OPTIONS, () => {
      const call = append(limits.onChannel(channel, options.topic), [], { close: true });
      return this.#engine.ask(call, ({ end }) => positionFrom(end), options);
    });
  }

  /**
   * Makes this client the channel's holder, in place of any other. It works before the first send. The
   * timeout and the signal are for the attach alone, and the hold lasts until it is let go of.
   */
  attach(channel: string, options: GroupOptions = {}): Promise<Hold> {
    return limits.attemptWith(options, limits.GROUP_OPTIONS, () => {
      const subject = limits.onChannel(channel, options.topic, options.group);
      return this.#engine.ask(
        new Call(subject, { $case: "attach", value: { window: 0, loan: undefined } } as const),
        ({ hold, held }) => new Hold(new Holding(this.#engine, hold, subject, held)),
        options,
      );
    });
  }

  /** Like `attach`, but the hold belongs to no client. It lasts until it has gone unused for its `span`. */
  lease(channel: string, options: LeaseOptions = {}): Promise<Lease> {
    return limits.attemptWith(options, [...limits.GROUP_OPTIONS, "span", "condition"], () => {
      const subject = limits.onChannel(channel, options.topic, options.group);
      const value = limits.span("a span", options.span ?? 60_000, Infinity);
      if (value === 0 || value > limits.MAX_LEASE_MS)
        throw new Refused("BAD_REQUEST", "a lease's span must be more than 0, and an hour at most");
      const convert = (held: wire.Held) =>
        new Lease(this.#engine, subject, Number(held.token), heldFrom(held));
      const call = new Call(subject, { $case: "lease", value } as const);
      const sparesNobody = {
        committed: undefined,
        sparesAttach: false,
        sparesLoan: false,
        sparesLease: false,
      };
      if (options.condition) call.wire.leaseCondition = { ...sparesNobody, ...options.condition };
      return this.#engine.ask(call, convert, options);
    });
  }

  /** The lease with this token, whichever client began it. */
  leased(channel: string, token: number, options: Pick<GroupOptions, "topic" | "group"> = {}): Lease {
    limits.checkOptions(options, ["topic", "group"]);
    return new Lease(this.#engine, limits.onChannel(channel, options.topic, options.group), token);
  }

  /** Joins the pool that is lent the channels which have unread messages and no holder. */
  join(options: JoinOptions = {}): Pool {
    limits.checkOptions(options, ["topic", "group", "prefix", "concurrency", "deadline", "turn"]);
    const { topic, group, prefix = "", concurrency = 16, deadline = 30_000, turn = 64 } = options;
    const terms = {
      subject: limits.inTopic(topic, group),
      prefix: limits.name("a prefix", prefix, 0),
      room: limits.integer("concurrency", concurrency, 1, limits.MAX_UINT32),
      deadline: limits.loanDeadline(deadline),
      turn: limits.integer("turn", turn, 1, limits.MAX_UINT32),
      keepsAlive: limits.KEEPS_ALIVE in options,
    };
    return new Pool(this, new Member(this.#engine, terms));
  }

  /**
   * As an operator, stops delivery to one group or all, for so many milliseconds or until a time.
   * `Infinity` means until a resume. The holder stops when the broker tells it to, even if it is this
   * client: one that needs to stop at once uses its own `suspend`.
   */
  suspend(channel: string, end: number | Date, options: GroupOptions = {}): Promise<Paused> {
    return limits.attemptWith(options, limits.GROUP_OPTIONS, () =>
      this.#ask(channel, limits.suspension(end), pausedFrom, options, options.group),
    );
  }

  /** As an operator, ends a suspension, a back-off or parking, for one group or all. */
  resume(channel: string, options: GroupOptions = {}): Promise<void> {
    return limits.attemptWith(options, limits.GROUP_OPTIONS, () =>
      this.#ask(channel, { $case: "resume", value: {} }, ignore, options, options.group),
    );
  }

  /**
   * As an operator, commits a group's first unread message, and ends its back-off or parking. It is refused with
   * `WRONG_POSITION` unless that message is the one named. Without a group, it is for the default one.
   */
  skip(
    channel: string,
    message: Message | Position,
    options: GroupOptions & Pick<ReadOptions, "generation"> = {},
  ): Promise<void> {
    return limits.attemptWith(options, [...limits.GROUP_OPTIONS, "generation"], () => {
      const subject = limits.onChannel(channel, options.topic, options.group);
      const call = new Call(subject, { $case: "skip", value: limits.position(message) });
      call.wire.generation = generationFor(options.generation, message);
      return this.#engine.ask(call, ignore, options);
    });
  }

  /** Replays one page, and moves nothing. */
  read(channel: string, options: ReadOptions = {}): Promise<Page> {
    return limits.attemptWith(options, READ_OPTIONS, () =>
      this.#ask(channel, reading(options), (page) => pageFrom(page, this.#engine.items), options),
    );
  }

  /** Like `read`, but goes on until it has reached the channel's end. It asks one page ahead. */
  replay(channel: string, options: ReadOptions = {}): AsyncGenerator<Message, void> {
    const request = () => {
      limits.checkOptions(options, READ_OPTIONS);
      return new Call(limits.onChannel(channel, options.topic), reading(options)).encode();
    };
    return tail(this.#engine, request, options);
  }

  /** Reads without a hold, and can wait for something to read. */
  follow(channel: string, options: FollowOptions & ChannelOptions = {}): Promise<Followed> {
    return limits.attemptWith(options, CHANNEL_FOLLOW_OPTIONS, () =>
      follow(this.#engine, limits.onChannel(channel, options.topic), options),
    );
  }

  /**
   * Like `follow`, but goes on until the channel is closed, and the broker pushes each message. It takes no hold, and
   * moves nothing. If the channel was abandoned, it throws `Refused` with `CHANNEL_CLOSED` after the last message.
   */
  tail(
    channel: string,
    options: Pick<FollowOptions, "after" | "generation" | "maxBytes" | "awaitCreation"> & ChannelOptions = {},
  ): AsyncGenerator<Message, void> {
    const request = () => {
      limits.checkOptions(options, TAIL_OPTIONS);
      return followCall(limits.onChannel(channel, options.topic), options).encode();
    };
    return tail(this.#engine, request, options);
  }

  /** Describes a channel as it is now, whether it exists or not. This does not count as activity. */
  inspect(channel: string, options: ChannelOptions = {}): Promise<ChannelInfo> {
    return limits.attemptWith(options, limits.GROUP_OPTIONS, () =>
      this.#ask(channel, { $case: "inspect", value: {} }, channelFrom, options),
    );
  }

  /** Removes a channel with whatever it holds. Refused while anything is unread, unless forced. */
  delete(channel: string, options: ChannelOptions & { force?: boolean } = {}): Promise<void> {
    return limits.attemptWith(options, [...limits.CHANNEL_OPTIONS, "force"], () =>
      this.#ask(
        channel,
        { $case: "delete", value: { force: limits.flag("force", options.force), expectedLast: undefined } },
        ignore,
        options,
      ),
    );
  }

  /**
   * Lists a topic's channels, shard by shard and by name within each. It is not a snapshot. With `unread`,
   * only those in which `group` has something unread, and the others cost nothing. With `shard`, only that
   * shard's, and with `after`, only the names above that.
   */
  async *channels(
    prefix = "",
    options: ChannelOptions & { group?: string; unread?: boolean; shard?: number; after?: string } = {},
  ): AsyncGenerator<ChannelInfo, void> {
    limits.checkOptions(options, [...limits.GROUP_OPTIONS, "unread", "shard", "after"]);
    const subject = limits.inTopic(options.topic, options.group);
    const list = {
      prefix: limits.name("a prefix", prefix, 0),
      limit: 0,
      unread: limits.flag("unread", options.unread),
    };
    if (!list.unread && options.group !== undefined)
      throw new Refused("BAD_REQUEST", "`group` selects channels only together with `unread`");
    const { shards } = await this.#ready(options);
    const dataShards = shards.filter(({ id, isPending }) => id !== 0 && !isPending).map(({ id }) => id);
    if (options.shard !== undefined && !dataShards.includes(options.shard))
      throw new Refused("WRONG_SHARD", "the cluster has no such shard of channels");
    const start: Uint8Array = limits.name("a name", options.after ?? "", 0);
    const remaining = (options.shard === undefined ? dataShards : [options.shard]).map((shard) => ({
      shard,
      start,
    }));
    for (const { shard, start } of remaining) {
      let after = start;
      do {
        const call = new Call(subject, { $case: "list", value: { ...list, after } });
        call.wire.shard = shard;
        const listing: wire.Listing = await this.#engine.ask(call, (answer) => answer, options);
        for (const child of listing.children.filter((id) => !dataShards.includes(id))) {
          dataShards.push(child);
          remaining.push({ shard: child, start: after });
        }
        yield* listing.channels.map(channelFrom);
        after = listing.next;
      } while (after.length);
    }
  }

  /** Where a channel lives, as far as the client knows. Nothing until it is `ready`. */
  locate(channel: string, options: { topic?: string } = {}): Location | undefined {
    limits.checkOptions(options, ["topic"]);
    return this.#engine.locate(limits.onChannel(channel, options.topic));
  }

  /** Counts reconnects, retries and waiting calls, which tell a delay in the client from one in the broker. */
  stats(): Stats {
    return this.#engine.stats();
  }

  /** The client's own copy of the cluster's description, as soon as any node has welcomed it. */
  ready(options: CallOptions = {}): Promise<Cluster> {
    return limits.attemptWith(options, limits.CALL_OPTIONS, () => this.#ready(options));
  }

  /** Refuses new calls, ends holds and waiting follows, waits up to the timeout for calls, and disconnects. */
  close(): Promise<void> {
    return this.#engine.close();
  }

  /** Disconnects at once, as a crash would. Nothing is detached, and calls end with `CLOSED`. */
  abort(): void {
    this.#engine.abort();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  #ready(options: CallOptions): Promise<Cluster> {
    const { commands } = this.#engine;
    return this.#engine.call(
      (call, madeAt, timeout) => commands.call(call, madeAt, timeout, limits.NOTHING),
      (cluster: Cluster) => cluster,
      options,
    );
  }

  /** Makes a send or an append now. If it is refused on the spot, the later sends to its channel are too. */
  #attemptSend<T>(
    channel: string,
    options: ChannelOptions,
    known: readonly string[],
    call: () => Promise<T>,
  ): Promise<T> {
    try {
      limits.checkOptions(options, known);
      return call();
    } catch (error) {
      return attempt(() => this.#engine.refuseSend(limits.onChannel(channel, options?.topic), error));
    }
  }

  #ask<const K extends limits.CallKind, T>(
    channel: string,
    kind: K,
    convert: (answer: AnswerTo<K>) => T,
    options: ChannelOptions,
    group?: string,
  ): Promise<T> {
    return this.#engine.ask(
      new Call(limits.onChannel(channel, options.topic, group), kind),
      convert,
      options,
    );
  }
}

function reading(options: ReadOptions): { $case: "read"; value: wire.Read } {
  // On the wire, 0 means a full page.
  const limit =
    options.limit === undefined ? 0 : limits.integer("a limit", options.limit, 1, limits.MAX_UINT32);
  const mayEndEarly = limits.flag("mayEndEarly", options.mayEndEarly ?? false);
  const known = options.generation ?? (options.start ? pageGenerations.get(options.start) : undefined);
  const generation = known === undefined ? undefined : BigInt(limits.integer("a generation", known));
  return { $case: "read", value: { start: startOf(options), limit, mayEndEarly, generation } };
}

function startOf({ start, last }: ReadOptions): wire.Read["start"] {
  if (start !== undefined && last !== undefined)
    throw new Refused("BAD_REQUEST", "a read takes `start` or `last`, not both");
  if (start instanceof Date) return { $case: "since", value: limits.moment("a start", start) };
  if (start !== undefined) return { $case: "from", value: limits.position(start) };
  return last === undefined ? undefined : { $case: "last", value: BigInt(limits.integer("last", last)) };
}
