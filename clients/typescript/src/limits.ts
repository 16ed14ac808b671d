/**
 * The limits that both ends of a connection know, and the way from an application's values to the wire's.
 *
 * Whatever passes the checks here can be encoded and fits in a frame, so one bad call can't cost a client
 * its connection.
 */

import { Refused, attempt } from "./errors.js";
import type { Message, Position } from "./values.js";
import * as wire from "./wire/runnel.js";

export const MAX_MESSAGE_BYTES = 1 << 20;
export const MAX_HEADERS = 64;
export const MAX_NAME_BYTES = 255;
export const MAX_APPENDED = 10_000;
/** What each message of an append but the first counts for beside its bytes. */
export const APPENDED_OVERHEAD = 16;
export const MAX_WAIT_MS = 30_000;
export const MAX_LEASE_MS = 3_600_000;
export const DEFAULT_WINDOW = 256 << 10;
export const MAX_WINDOW = 16 << 20;
export const DEFAULT_TIMEOUT_MS = 10_000;
const MAX_REASON_BYTES = 256;
export const MAX_UINT32 = 2 ** 32 - 1;
/** About 25 days. Node fires a longer timer at once. */
export const MAX_TIMER = 2 ** 31 - 1;
const NEVER = 2n ** 64n - 1n;

export const DEFAULT = "default";
export const NOTHING = new Uint8Array();
const LABEL = new RegExp(`^[A-Za-z0-9._-]{1,${MAX_NAME_BYTES}}$`);
const HEADERS_RULE = "headers must be an object or a list of [name, value] pairs, and each name a string";

/** The keys of the options that every call takes, that a call on a channel takes, and that a call for a group takes. */
export const CALL_OPTIONS = ["timeout", "signal"];
export const CHANNEL_OPTIONS = [...CALL_OPTIONS, "topic"];
export const FAIL_OPTIONS = [...CALL_OPTIONS, "reason"];
export const COMMIT_OPTIONS = [...CALL_OPTIONS, "generation"];
export const GROUP_OPTIONS = [...CHANNEL_OPTIONS, "group"];

/** The default of the calls that are made for each token, which needs no check. */
export const NO_OPTIONS = Object.freeze({});

/** Text is sent as UTF-8. */
export type Bytes = Uint8Array | string;
export type Headers = Readonly<Record<string, Bytes>> | Iterable<readonly [string, Bytes]>;
export type CallKind = NonNullable<wire.Call["kind"]>;
export type CallOf<K extends CallKind["$case"]> = Extract<CallKind, { $case: K }>;
/** What a call is about. */
export type Subject = Pick<wire.Call, "topic" | "channel" | "group" | "token">;

/** What a member of a pool joins with. */
export interface Terms {
  readonly subject: Subject;
  readonly prefix: Uint8Array;
  readonly room: number;
  readonly deadline: number;
  readonly turn: number;
  readonly keepsAlive: boolean;
}

// This option gains that a message which freezes workers backs off. Without it, one froze 13 servers in 50 s
// (journal 560). It is off because an ordinary worker may be silent while its handler is merely slow. Turn it
// on only in code that extends every loan by itself.
/** An option of `join` for turns alone. The caller promises to extend its loans, so an overrun shows a frozen process. */
export const KEEPS_ALIVE = Symbol("keepsAlive");

export const NO_SUBJECT: Subject = { topic: NOTHING, channel: NOTHING, group: NOTHING, token: 0n };

export function integer(what: string, value: number, least = 0, most = Number.MAX_SAFE_INTEGER): number {
  if (!Number.isInteger(value) || value < least || value > most) {
    throw new Refused("BAD_REQUEST", `${what} must be a whole number from ${least} to ${most}, not ${value}`);
  }
  return value;
}

/** Refuses anything but a boolean. The text "false", for example, would otherwise count as true. */
export function flag(what: string, value = false): boolean {
  if (typeof value !== "boolean") throw new Refused("BAD_REQUEST", `\`${what}\` must be true or false`);
  return value;
}

/** Refuses options that are not an object or have a key that is not `known`, since a misspelt one would be ignored. */
export function checkOptions(options: object, known: readonly string[]): void {
  if (options === NO_OPTIONS) return;
  // This also catches a Date, a Map or an AbortSignal in place of the options, which have no keys to complain of.
  if (Object.prototype.toString.call(options) !== "[object Object]")
    throw new Refused("BAD_REQUEST", `expected an object with some of the keys ${known.join(", ")}`);
  for (const key in options) {
    if (!known.includes(key))
      throw new Refused("BAD_REQUEST", `\`${key}\` is not known here; the keys are ${known.join(", ")}`);
  }
}

/** Checks a duration. It is rounded up, so that a wait never ends earlier than was asked, and capped at `most`. */
export function span(what: string, millis: number, most: number): number {
  if (typeof millis !== "number" || Number.isNaN(millis) || millis < 0) {
    throw new Refused("BAD_REQUEST", `${what} must be 0 or more milliseconds, not ${millis}`);
  }
  return Math.min(Math.ceil(millis), most);
}

export function timeout(millis: number): number {
  return span("a timeout", millis, MAX_TIMER);
}

export function loanDeadline(millis: number): number {
  return span("a deadline", millis, MAX_UINT32) || 1;
}

export function millisOrNever(what: string, millis: number): bigint {
  const whole = span(what, millis, Infinity);
  return Number.isSafeInteger(whole) ? BigInt(whole) : NEVER;
}

/** Converts a time to milliseconds since the Unix epoch. An earlier time is as much in the past as the epoch. */
export function moment(what: string, time: Date): bigint {
  return millisOrNever(what, Math.max(time.getTime(), 0));
}

export function suspension(end: number | Date, through?: Message | Position): CallOf<"suspend"> {
  const $case = end instanceof Date ? "until" : "duration";
  const value = end instanceof Date ? moment("a suspension's end", end) : millisOrNever("a suspension", end);
  const commit = through === undefined ? undefined : position(through);
  return { $case: "suspend", value: { end: { $case, value }, commit } };
}

export function positionOf(of: Message | Position): Position {
  if (typeof of !== "object" || !of)
    throw new Refused("BAD_REQUEST", `${of} is not a Position; \`Position.parse\` reads one from text`);
  const found = "position" in of ? of.position : of;
  integer("a life", found.life);
  integer("a seq", found.seq);
  return found;
}

export function position(of: Message | Position): wire.Position {
  const { life, seq } = positionOf(of);
  return { life: BigInt(life), seq: BigInt(seq) };
}

/** Cuts a reason to what the broker keeps. No text is refused, since the attempt must be counted. */
export function failure(reason = "", round?: number): wire.Fail {
  if (typeof reason !== "string") throw new Refused("BAD_REQUEST", "a reason must be a string");
  const kept = Buffer.alloc(MAX_REASON_BYTES);
  const taken = round === undefined ? undefined : BigInt(integer("a round", round));
  return { reason: kept.subarray(0, kept.write(reason)), round: taken, handlerDied: false };
}

/** The name of a topic or a group. */
export function label(kind: string, name: string): string {
  if (typeof name !== "string" || !LABEL.test(name)) {
    const message = `a ${kind}'s name must be 1 to ${MAX_NAME_BYTES} letters, digits, '.', '_' or '-'`;
    throw new Refused("BAD_NAME", message);
  }
  return name;
}

export function name(what: string, text: string, shortest: number): Uint8Array {
  // Half of a surrogate pair would be replaced, and two names might become one.
  if (typeof text !== "string" || !text.isWellFormed())
    throw new Refused("BAD_NAME", `${what} must be Unicode text`);
  const bytes = Buffer.from(text);
  if (bytes.length < shortest || bytes.length > MAX_NAME_BYTES) {
    const message = `${what} must have ${shortest} to ${MAX_NAME_BYTES} bytes, and this one has ${bytes.length}`;
    throw new Refused("BAD_NAME", message);
  }
  return bytes;
}

export function inTopic(topic = DEFAULT, group?: string): Subject {
  return {
    topic: topic === DEFAULT ? NOTHING : Buffer.from(label("topic", topic)),
    channel: NOTHING,
    group: group === undefined ? NOTHING : Buffer.from(label("group", group)),
    token: 0n,
  };
}

export function onChannel(channel: string, topic?: string, group?: string): Subject {
  const subject = inTopic(topic, group);
  subject.channel = name("a channel's name", channel, 1);
  return subject;
}

/** Refuses text that UTF-8 can't encode. Half of a surrogate pair would be replaced with U+FFFD. */
function wellFormed(text: string): string {
  if (!text.isWellFormed())
    throw new Refused("BAD_REQUEST", "the text has half of a surrogate pair, which is not UTF-8");
  return text;
}

/** A copy, since an iterator of messages may use its buffer again. */
export function copy(bytes: Bytes): Uint8Array {
  if (typeof bytes === "string") return Buffer.from(wellFormed(bytes));
  if (bytes instanceof Uint8Array) return Buffer.from(bytes);
  throw new Refused("BAD_REQUEST", "bytes must be given as a string or a Uint8Array");
}

export function sizeOf(body: Uint8Array, headers: Iterable<readonly [string, Uint8Array]>): number {
  let size = body.length;
  for (const [name, value] of headers) size += Buffer.byteLength(name) + value.length;
  return size;
}

function header(pair: readonly [string, Bytes]): readonly [string, Uint8Array] {
  // A string would be taken apart into its first two letters.
  if (!Array.isArray(pair) || pair.length !== 2 || typeof pair[0] !== "string")
    throw new Refused("BAD_REQUEST", HEADERS_RULE);
  return [wellFormed(pair[0]), copy(pair[1])];
}

/** A message and its size. A topic's own limit is the node's to enforce. */
export function message(body: Uint8Array, headers: Headers = []): [wire.Send, number] {
  if (typeof headers !== "object" || !headers) throw new Refused("BAD_REQUEST", HEADERS_RULE);
  const copies = Array.from(Symbol.iterator in headers ? headers : Object.entries(headers), header);
  const size = sizeOf(body, copies);
  if (copies.length > MAX_HEADERS)
    throw new Refused("MESSAGE_TOO_LARGE", `a message may have ${MAX_HEADERS} headers`);
  if (size > MAX_MESSAGE_BYTES) {
    const why = `a message may have ${MAX_MESSAGE_BYTES} bytes with its headers, and this one has ${size}`;
    throw new Refused("MESSAGE_TOO_LARGE", why);
  }
  return [{ body, headers: copies.map(([name, value]) => ({ name, value })) }, size];
}

/** Checks a message whose body goes into a command as it is. Returns its headers as a command has them. */
export function checkMessage(body: Bytes, headers: Headers | undefined): Uint8Array {
  const isBytes = body instanceof Uint8Array;
  const isValid = isBytes || (typeof body === "string" && body.isWellFormed());
  // A unit of UTF-16 takes three bytes at most.
  if (isValid && headers === undefined && 3 * body.length <= MAX_MESSAGE_BYTES) return NOTHING;
  const [send] = message(isBytes ? body : copy(body), headers);
  return wire.Send.encode({ ...send, body: NOTHING }).finish();
}

/** Makes a call with `attempt`, once its options have been found to have only `known` keys. */
export function attemptWith<T>(
  options: object,
  known: readonly string[],
  call: () => Promise<T>,
): Promise<T> {
  return attempt(() => {
    checkOptions(options, known);
    return call();
  });
}
