/** Appends and follows: what they are on the wire, and what a follow answers with. */

import { Call, type CallOptions } from "./calls.js";
import type { Engine } from "./engine.js";
import { Refused } from "./errors.js";
import * as limits from "./limits.js";
import {
  type Form,
  type Held,
  type Message,
  type Position,
  formFrom,
  heldFrom,
  noteGeneration,
  pageGenerations,
  positionFrom,
} from "./values.js";
import type * as wire from "./wire/runnel.js";

const MODES = { any: "ANY", existing: "EXISTING", new: "NEW" } as const;
const CONTENT_TYPE = new RegExp(`^[\\t -~]{0,${limits.MAX_NAME_BYTES}}$`);

export const APPEND_OPTIONS = [
  ...limits.CHANNEL_OPTIONS,
  "mode",
  "contentType",
  "close",
  "expires",
  "abandonAfter",
  "order",
  "producer",
  "expectedLast",
  "expectedUnread",
  "generation",
];
export const FOLLOW_OPTIONS = [
  ...limits.CALL_OPTIONS,
  "after",
  "generation",
  "wait",
  "maxBytes",
  "goesOn",
  "awaitCreation",
];

/** A body, or a body and its headers. */
export type Outgoing = limits.Bytes | { body: limits.Bytes; headers?: limits.Headers | undefined };

/** Lets a writer repeat an append even after a restart. Each epoch counts its appends from 0. */
export interface Producer {
  id: limits.Bytes;
  epoch: number;
  seq: number;
}

export interface AppendOptions extends CallOptions {
  topic?: string | undefined;
  /**
   * `existing` is refused if there is no channel. `new` is refused if there is one, unless it has the same form
   * and there are no messages to add.
   */
  mode?: keyof typeof MODES | undefined;
  /** That of a channel which this makes. Otherwise it must match. */
  contentType?: string | undefined;
  /** Closes the channel after the messages. */
  close?: boolean | undefined;
  /**
   * A channel that this makes may go after so many milliseconds without activity, or at a time. It stays while any
   * group has unread messages, so use the topic `streams` if nobody commits.
   */
  expires?: number | Date | undefined;
  /**
   * A channel that this makes closes as abandoned after so many milliseconds without a send or an append. An append
   * without messages keeps it open.
   */
  abandonAfter?: number | undefined;
  /** It must sort above the last one that the channel has accepted. */
  order?: limits.Bytes | undefined;
  producer?: Producer | undefined;
  /** The last position that the channel must have. `Position.START` requires that it does not exist. */
  expectedLast?: Position | "any";
  /** A message that the group `default` must not have committed or skipped. */
  expectedUnread?: Position | undefined;
  /** That of the answer which gave those positions, as for `read`. */
  generation?: number | undefined;
}

/** The timeout counts from the end of the wait. */
export interface FollowOptions extends CallOptions {
  /** Without it, from the oldest message that is held. */
  after?: Position | "end" | undefined;
  /** That of the answer which gave `after`, as for `read`. A `nextAfter` brings its own. */
  generation?: number | undefined;
  /** For so many milliseconds, until there is a message or the channel is closed or gone. The most is 30,000, which `Infinity` also means. */
  wait?: number | undefined;
  /** The answer ends with the message that reaches this. The default and the most is 1 MiB. */
  maxBytes?: number | undefined;
  // `goesOn` saves a log entry for each answer that has messages. The time saved was not measured. It is off
  // because such an answer need not reach all that was acknowledged before the call. Turn it on for each call
  // after a reader's first (journal 152).
  /** It carries on from an earlier answer. That is cheaper, and does not put off an expiry. */
  goesOn?: boolean | undefined;
  // `awaitCreation` lets a reader start before the writer. The gain was not measured, and no journal entry is
  // about it. It is off because a misspelt name would wait instead of being refused. Turn it on when the
  // writer may not have begun.
  /**
   * Until `after` is a position in the channel, the wait is for the channel to exist. If it still does not, the
   * answer has no `end`, where the call would otherwise be refused. A lease always waits for its channel.
   */
  awaitCreation?: boolean | undefined;
}

/** The answer to a follow. It may stop short of `end`. */
export interface Followed {
  readonly messages: Message[];
  /** The position before the first of them. */
  readonly after: Position;
  /** The `after` of the next follow. */
  readonly nextAfter: Position;
  /** The `generation` of the next follow. */
  readonly generation: number;
  /** The channel's last position. It is absent if a lease, or a follow that awaits creation, finds no channel. */
  readonly end: Position | undefined;
  readonly form: Form;
  /** The channel is closed, and this reaches its end. */
  readonly isFinished: boolean;
  /** For a lease. */
  readonly held: Held | undefined;
}

export function append(
  subject: limits.Subject,
  messages: limits.Bytes | Iterable<Outgoing>,
  options: AppendOptions,
): Call<limits.CallOf<"append">> {
  const { mode = "any", order = "", producer, expectedUnread } = options;
  if (!Object.hasOwn(MODES, mode)) throw new Refused("BAD_REQUEST", "a mode is any, existing or new");
  const sends = sendsOf(isBytes(messages) ? [messages] : messages);
  const value = {
    mode: MODES[mode],
    messages: sends,
    part: 0,
    hasMoreParts: false,
    expectedLife: 0n,
    removes: new Uint8Array(),
    notAfter: 0n,
    effects: undefined,
    form: formOf(options),
    order: short("an order", order, 0),
    expectedLast: expectedLastOf(options),
    expectedUnread: expectedUnread === undefined ? undefined : limits.position(expectedUnread),
    expectedGeneration: generationFor(options.generation, options.expectedLast, expectedUnread),
    producer:
      producer === undefined
        ? undefined
        : {
            id: short("a producer's id", producer?.id, 1),
            epoch: BigInt(limits.integer("an epoch", producer.epoch)),
            seq: BigInt(limits.integer("a seq", producer.seq)),
          },
  };
  return new Call(subject, { $case: "append", value });
}

/** The generation that the caller has named, or else the earliest of those that its positions bring. */
export function generationFor(
  named: number | undefined,
  ...positions: (Position | Message | "any" | undefined)[]
): bigint | undefined {
  if (named !== undefined) return BigInt(limits.integer("a generation", named));
  const brought = positions
    .filter((given) => typeof given === "object")
    .map((given) => pageGenerations.get("position" in given ? given.position : given) ?? 0);
  return brought.length && Math.min(...brought) ? BigInt(Math.min(...brought)) : undefined;
}

/** Throws if it is refused on the spot. */
export function follow(
  engine: Engine,
  subject: limits.Subject,
  options: FollowOptions,
  round = 0,
): Promise<Followed> {
  const [call, { timeout = engine.settings.timeout, signal }] = [
    followCall(subject, options, round),
    options,
  ];
  return engine.ask(call, (answer) => followedFrom(answer, engine.items), {
    timeout: call.kind.value.wait + limits.timeout(timeout),
    signal,
  });
}

export function followCall(
  subject: limits.Subject,
  {
    after,
    generation = typeof after === "object" ? pageGenerations.get(after) : undefined,
    wait = 0,
    maxBytes = 0,
    goesOn = false,
    awaitCreation,
  }: FollowOptions,
  round = 0,
): Call<limits.CallOf<"follow">> {
  if (wait > limits.MAX_WAIT_MS && wait !== Infinity)
    throw new Refused("BAD_REQUEST", "a follow can wait 30,000 ms at most; use `tail` to wait for longer");
  const value: wire.Follow = {
    start:
      after === "end"
        ? { $case: "atEnd", value: {} }
        : after === undefined
          ? undefined
          : { $case: "after", value: limits.position(after) },
    wait: limits.span("a wait", wait, limits.MAX_WAIT_MS),
    maxBytes: limits.integer("maxBytes", maxBytes, 0, limits.MAX_UINT32),
    goesOn: limits.flag("goesOn", goesOn),
    awaitCreation: limits.flag("awaitCreation", awaitCreation),
    round: BigInt(limits.integer("a round", round)),
    generation: generation === undefined ? undefined : BigInt(limits.integer("a generation", generation)),
    window: 0,
  };
  return new Call(subject, { $case: "follow", value });
}

function followedFrom(answer: wire.Followed, messages: Message[]): Followed {
  const held = answer.held && heldFrom(answer.held);
  const [after, end, form] = [
    positionFrom(answer.after),
    answer.end && positionFrom(answer.end),
    formFrom(answer.form),
  ];
  const nextAfter = messages.at(-1)?.position ?? after;
  noteGeneration(answer.generation, [after, end], messages);
  return {
    messages,
    after,
    nextAfter,
    generation: Number(answer.generation),
    end,
    form,
    isFinished: form.closed && end?.compare(nextAfter) === 0,
    held,
  };
}

function isBytes(value: unknown): value is limits.Bytes {
  return typeof value === "string" || value instanceof Uint8Array;
}

function sendsOf(messages: Iterable<Outgoing>): wire.Send[] {
  const sends: wire.Send[] = [];
  let total = 0;
  if (typeof messages?.[Symbol.iterator] !== "function")
    throw new Refused(
      "BAD_REQUEST",
      "an append takes a body or a list of messages; encode an object, as with JSON.stringify",
    );
  for (const each of messages) {
    if (!isBytes(each)) limits.checkOptions(each, ["body", "headers"]);
    const [send, size] = isBytes(each)
      ? limits.message(limits.copy(each))
      : limits.message(limits.copy(each.body), each.headers);
    total += size + (sends.length ? limits.APPENDED_OVERHEAD : 0);
    if (sends.push(send) > limits.MAX_APPENDED || total > limits.MAX_MESSAGE_BYTES) {
      const why = `an append may have ${limits.MAX_MESSAGE_BYTES} bytes in ${limits.MAX_APPENDED} messages`;
      throw new Refused("MESSAGE_TOO_LARGE", why);
    }
  }
  return sends;
}

function expectedLastOf(options: AppendOptions): wire.Position | undefined {
  if (!("expectedLast" in options) || options.expectedLast === "any") return undefined;
  // `inspect` gives undefined for a channel that does not exist, and that must not turn the condition off.
  if (options.expectedLast === undefined)
    throw new Refused(
      "BAD_REQUEST",
      '`expectedLast` must be a Position, Position.START for no channel, or "any"',
    );
  return limits.position(options.expectedLast);
}

function formOf({ contentType = "", close, expires, abandonAfter: silence }: AppendOptions): wire.Form {
  const closed = limits.flag("close", close);
  if (typeof contentType !== "string" || !CONTENT_TYPE.test(contentType)) {
    const why = `a content type must be printable ASCII of at most ${limits.MAX_NAME_BYTES} bytes`;
    throw new Refused("BAD_REQUEST", why);
  }
  // On the wire, 0 means never.
  const abandonAfter = silence === undefined ? 0n : limits.millisOrNever("abandonAfter", silence);
  if (silence !== undefined && !abandonAfter)
    throw new Refused("BAD_REQUEST", "`abandonAfter` must be more than 0");
  const form = { contentType, closed, abandonAfter, abandoned: false };
  if (expires === undefined) return { ...form, expiry: undefined };
  const $case = expires instanceof Date ? "expiresAt" : "ttl";
  const value =
    expires instanceof Date
      ? limits.moment("an expiry", expires)
      : limits.millisOrNever("an expiry", expires);
  return { ...form, expiry: { $case, value } };
}

function short(what: string, value: limits.Bytes, shortest: number): Uint8Array {
  const bytes = limits.copy(value);
  if (bytes.length < shortest || bytes.length > limits.MAX_NAME_BYTES)
    throw new Refused("BAD_REQUEST", `${what} must have ${shortest} to ${limits.MAX_NAME_BYTES} bytes`);
  return bytes;
}
