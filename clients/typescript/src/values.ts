/**
 * What calls answer with. Each value has a copy of its bytes, so keeping one never keeps its frame.
 *
 * Fields that end in `Ms` are milliseconds since the Unix epoch on the cluster's clock.
 */

import type * as wire from "./wire/runnel.js";

/** A message's place in its channel. Positions compare as they should, and so do their texts. */
export class Position {
  /** Before any message. */
  static readonly START = new Position(0, 0);

  constructor(
    readonly life: number,
    readonly seq: number,
  ) {}

  /** Reads `LIFE-SEQ`, such as `7-42`. */
  static parse(text: string): Position {
    const [life, seq] = /^\d+-\d+$/.test(text) ? text.split("-").map(Number) : [];
    if (!Number.isSafeInteger(life) || !Number.isSafeInteger(seq)) {
      throw new SyntaxError(`a position is LIFE-SEQ, such as 7-42, and ${JSON.stringify(text)} is not`);
    }
    return new Position(life!, seq!);
  }

  /** Negative if this one comes first, and 0 if they are the same. */
  compare(other: Position): number {
    return this.life - other.life || this.seq - other.seq;
  }

  /** The position that follows this one in the same life. */
  next(): Position {
    return new Position(this.life, this.seq + 1);
  }

  toString(): string {
    return `${String(this.life).padStart(16, "0")}-${String(this.seq).padStart(16, "0")}`;
  }

  toJSON(): string {
    return this.toString();
  }
}

/** One message of a channel. */
export class Message {
  readonly position: Position;
  readonly body: Buffer;
  /** Names may repeat. `new Map(message.headers)` keeps the last of each. */
  readonly headers: readonly (readonly [name: string, value: Buffer])[];
  /** When the broker took it. */
  readonly timeMs: number;
  /** The hold's round in which it was delivered. 0 if it was read. */
  readonly round: number;

  /** @internal */
  constructor(position: Position, body: Uint8Array, headers: wire.Header[], timeMs: number, round: number) {
    this.position = position;
    this.body = Buffer.from(body);
    this.headers = headers.map(({ name, value }) => [name, Buffer.from(value)]);
    this.timeMs = timeMs;
    this.round = round;
  }

  /** The body, as UTF-8. */
  get text(): string {
    return this.body.toString();
  }
}

/** Why a group gets no deliveries from a channel. All zero if it does. */
export interface Paused {
  /** `Infinity` if only a resume ends it. */
  readonly suspendedUntilMs: number;
  /** The end of the back-off after a `fail`. */
  readonly retryAtMs: number;
  /** Failures since the position last advanced. */
  readonly attempts: number;
  /** The attempts are used up, and only `resume` helps. */
  readonly parked: boolean;
}

/** A hold as the broker described it, at the attach or when messages were handed back. */
export interface Held {
  /** Unique in the shard and higher for each attach, so it can fence writes to other systems. */
  readonly token: number;
  /** Delivery starts after this position. */
  readonly committed: Position;
  /** Rises whenever what is uncommitted is handed back. Within a round no message comes twice. */
  readonly round: number;
  readonly paused: Paused;
}

/** The channel is closed, and its messages have all been taken or committed, up to `end`. */
export class Finished {
  constructor(readonly end: Position) {}
}

/** What one life of a channel has beyond its messages. */
export interface Form {
  readonly contentType: string;
  /** It takes no more messages. */
  readonly closed: boolean;
  /** It may go before its topic's `idle`: after so many milliseconds without activity, or at a time. */
  readonly ttl: number | undefined;
  readonly expiresAtMs: number | undefined;
  /** It closes by itself after so many milliseconds without a send or an append. */
  readonly abandonAfter: number | undefined;
  /** It has closed in that way, so its writer may not have finished. */
  readonly abandoned: boolean;
}

/** A client's counters. Follows are neither queued nor in flight, because they wait on purpose. */
export interface Stats {
  /** How often a node that the client had been connected to has been connected to again. */
  readonly reconnects: number;
  /** How often a call has had to be sent again, after a failover, a reconnect or an overload. */
  readonly retries: number;
  /** The calls that wait in the client now: for a leader, for an overload to pass, or to be written. */
  readonly queuedCalls: number;
  /** The calls that have been written to a leader, and now wait for its answer. */
  readonly callsInFlight: number;
}

/** A run of a channel's messages. */
export interface Page {
  readonly messages: Message[];
  /** The channel's last position when it was read. */
  readonly end: Position;
  /** Where the next page starts, unless this one reaches the end. */
  readonly nextStart: Position | undefined;
  /** Store it with any of these positions that you store, and give both to a later `read` or `replay`. */
  readonly generation: number;
}

/** Where one group stands in a channel. */
export interface GroupInfo {
  readonly committed: Position;
  readonly unread: number;
  /** The name of the holder's client. */
  readonly holder: string | undefined;
  readonly paused: Paused;
  /** Why the latest of `paused.attempts` failed. It is empty if no reason was given. */
  readonly failureReason: string;
}

/** Where a channel lives. */
export interface Location {
  readonly shard: number;
  readonly leader: number | undefined;
  readonly nodes: readonly number[];
}

/** A channel as it is now. */
export interface ChannelInfo {
  readonly name: string;
  readonly exists: boolean;
  /** The oldest message that is held. */
  readonly first: Position | undefined;
  /** The newest message that was sent. */
  readonly last: Position | undefined;
  /** The latest send, commit or attach. */
  readonly activeAtMs: number;
  /** About the size of the messages that some group has not committed. */
  readonly unreadBytes: number;
  /** None of those was sent before this. */
  readonly unreadSinceMs: number;
  readonly groups: ReadonlyMap<string, GroupInfo>;
  readonly location: Location;
  readonly form: Form;
  /** Store it with any of these positions that you store. */
  readonly generation: number;
}

/** Durations are milliseconds. */
export interface TopicSettings {
  /** A channel with nothing unread goes after this long without a send, commit or attach, or `Infinity`. */
  idle: number;
  /** A message that has been read stays replayable for this long after it was sent, or `Infinity`. */
  history: number;
  /** A channel is parked after this many `fail`s in a row. 0 means no limit. */
  maxAttempts: number;
  /** The back-off after the first `fail`. It doubles with each further one, up to `maxBackoff`. */
  backoff: number;
  maxBackoff: number;
  maxMessageBytes: number;
  /** Sends to a channel are refused while it has this many unread messages. 0 means no limit. */
  maxUnreadMessages: number;
  /** Or while its unread messages have this many bytes, with names and headers. Without groups, all that it holds counts. 0 means no limit. */
  maxUnreadBytes: number;
  /** These two are for the whole topic, and may be passed by what is sent in about two seconds. 0 means no limit. */
  maxChannels: number;
  maxTopicUnreadBytes: number;
  /** These four are each subject's quotas, unless its token has its own. 0 means no limit. */
  quotaMessagesPerSecond: number;
  quotaBytesPerSecond: number;
  quotaConnections: number;
  quotaStoredBytes: number;
  /** The changes that would destroy conversations are refused. `Turns.open` turns this on. */
  holdsTurns: boolean;
}

export interface Topic extends TopicSettings {
  name: string;
  groups: string[];
}

/** The wire's one number beyond 2^53 means never. */
export function millisFrom(millis = 0n): number {
  return millis > Number.MAX_SAFE_INTEGER ? Infinity : Number(millis);
}

export function textFrom(bytes: Uint8Array): string {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length).toString();
}

export function positionFrom(position: wire.Position | undefined): Position {
  return position ? new Position(Number(position.life), Number(position.seq)) : Position.START;
}

export function messageFrom({ position, body, headers, time }: wire.Message, round: number): Message {
  return new Message(positionFrom(position), body, headers, Number(time), round);
}

export function pausedFrom(paused: wire.Paused | undefined): Paused {
  return {
    suspendedUntilMs: millisFrom(paused?.suspendedUntil),
    retryAtMs: millisFrom(paused?.retryAt),
    attempts: paused?.attempts ?? 0,
    parked: paused?.parked ?? false,
  };
}

export function heldFrom(held: wire.Held): Held {
  return {
    token: Number(held.token),
    committed: positionFrom(held.committed),
    round: Number(held.round),
    paused: pausedFrom(held.paused),
  };
}

export function formFrom(form: wire.Form | undefined): Form {
  const expiry = form?.expiry;
  return {
    contentType: form?.contentType ?? "",
    closed: form?.closed ?? false,
    ttl: expiry?.$case === "ttl" ? millisFrom(expiry.value) : undefined,
    expiresAtMs: expiry?.$case === "expiresAt" ? millisFrom(expiry.value) : undefined,
    abandonAfter: form?.abandonAfter ? millisFrom(form.abandonAfter) : undefined,
    abandoned: form?.abandoned ?? false,
  };
}

/**
 * The generation for a position that is known to be from after the last restore or salvage, such as one that a send or
 * a delivery has just given. A read or a follow from it is not checked.
 */
export const ANY_GENERATION: number = Number.MAX_SAFE_INTEGER;

/** The generation of the answer that gave a position. A salvage or a restore gives positions to other messages. */
export const pageGenerations = new WeakMap<object, number>();

/** Has an answer's positions bring its generation to any call that takes them. */
export function noteGeneration(
  generation: bigint,
  positions: (Position | undefined)[],
  messages: Message[] = [],
): void {
  if (!generation) return;
  for (const position of [...positions, ...messages.map((message) => message.position)]) {
    if (position?.life) pageGenerations.set(position, Number(generation));
  }
}

export function pageFrom(page: wire.Page, messages: Message[]): Page {
  const [last, end] = [messages.at(-1)?.position, positionFrom(page.end)];
  const nextStart = last && last.compare(end) < 0 ? last.next() : undefined;
  const generation = Number(page.generation);
  if (nextStart) pageGenerations.set(nextStart, generation);
  noteGeneration(page.generation, [end], messages);
  return { messages, end, nextStart, generation };
}

export function channelFrom(info: wire.ChannelInfo): ChannelInfo {
  const groups = info.groups.map(
    ({ name, committed, unread, holder, paused, failureReason }): [string, GroupInfo] => [
      name,
      {
        committed: positionFrom(committed),
        unread: Number(unread),
        holder,
        paused: pausedFrom(paused),
        failureReason,
      },
    ],
  );
  const [first, last] = [info.first && positionFrom(info.first), info.last && positionFrom(info.last)];
  noteGeneration(info.generation, [first, last, ...groups.map(([, group]) => group.committed)]);
  return {
    name: textFrom(info.name),
    exists: info.exists,
    first,
    last,
    generation: Number(info.generation),
    activeAtMs: Number(info.activeAt),
    unreadBytes: Number(info.unreadBytes),
    unreadSinceMs: Number(info.unreadSince),
    groups: new Map(groups),
    location: { shard: info.shard, leader: info.leader || undefined, nodes: info.nodes },
    form: formFrom(info.form),
  };
}
