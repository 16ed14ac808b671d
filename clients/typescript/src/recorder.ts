/** One client's part of a history. Each call is written as unknown before it is made, and again when it ends. */

import { createHash } from "node:crypto";

import type { AnswerKind, Call, Ending } from "./calls.js";
import { Refused, RunnelError } from "./errors.js";
import { type History, now } from "./history.js";
import { DEFAULT, type Subject, type Terms } from "./limits.js";
import { type Held, type Message, type Position, textFrom } from "./values.js";
import type * as wire from "./wire/runnel.js";

const REASONS: Partial<Record<wire.Code, string>> = {
  CLOSED: "released",
  DISPLACED: "displaced",
  LOAN_ENDED: "loan_ended",
  LOAN_OVERRUN: "overrun",
};

export class Recorder {
  #lastCall = 0;
  #lastHold = 0;

  constructor(
    private readonly history: History,
    private readonly client: string,
  ) {}

  tape(subject: Subject): Tape {
    return new Tape(this.history, ++this.#lastHold, this.#about(subject));
  }

  /** Records that a call is being made, and returns what records its ending. */
  begin(call: Call, tape: Tape | undefined): ((ending?: Ending) => void) | undefined {
    const { kind } = call;
    const fields = fieldsOf(call, tape?.hold);
    // A token without a tape is a lease's, for which the format has no place.
    if (!fields || (call.wire.token && !tape)) return undefined;
    const operations: [string, object][] = [[kind.$case, fields]];
    if (kind.$case === "suspend" && kind.value.commit) {
      operations.unshift(["commit", { hold: tape?.hold, position: text(kind.value.commit) }]);
    }
    const [about, start, first] = [this.#about(call.wire), now(), this.#lastCall + 1];
    this.#lastCall += operations.length;
    const write = (ending?: Ending) => {
      const end = ending ? now() : start;
      operations.forEach(([key, fields], index) => {
        const operation = { [key]: { ...fields, outcome: outcomeOf(key, ending) } };
        this.history.write("call", { ...about, number: first + index, start, end, operation });
      });
    };
    write();
    return write;
  }

  join({ member, subject, prefix, room, deadline, turn }: Terms): void {
    const pool = { topic: named(subject.topic), group: named(subject.group), prefix: textFrom(prefix) };
    this.history.write("join", {
      client: this.client,
      member,
      ...pool,
      room,
      deadline_ms: deadline,
      turn,
      at: now(),
    });
  }

  leave(member: bigint): void {
    this.history.write("leave", { client: this.client, member, at: now() });
  }

  /** The application gets a loan whose offer was taken at `start`. */
  loan(subject: Subject, held: Held, member: bigint, start: number): Tape {
    const tape = this.tape(subject);
    const ok = { committed: text(held.committed), token: held.token, member };
    const attach = { group: named(subject.group), hold: tape.hold, outcome: { ok } };
    this.history.write("call", { ...this.#about(subject), start, end: now(), operation: { attach } });
    return tape;
  }

  gone(): void {
    this.history.write("gone", { client: this.client, at: now() });
  }

  #about({ topic, channel }: Subject): object {
    return { client: this.client, topic: named(topic), channel: textFrom(channel) };
  }
}

/** One hold's part of a history. */
export class Tape {
  constructor(
    private readonly history: History,
    readonly hold: number,
    private readonly about: object,
  ) {}

  delivery({ position, body }: Message): void {
    this.#write("delivery", { position: text(position), body: digest(body) });
  }

  handBack(): void {
    this.#write("hand_back", {});
  }

  /** Without a code, the application let go of it. */
  end(code: wire.Code | undefined): void {
    this.#write("hold_end", { reason: code ? (REASONS[code] ?? "lost") : "released" });
  }

  #write(line: string, fields: object): void {
    this.history.write(line, { ...this.about, hold: this.hold, at: now(), ...fields });
  }
}

function named(label: Uint8Array): string {
  return textFrom(label) || DEFAULT;
}

function digest(body: Uint8Array): number {
  return createHash("sha256").update(body).digest().readUIntBE(0, 6);
}

function text(position: Position | wire.Position | undefined): string {
  return `${position?.life ?? 0}-${position?.seq ?? 0}`;
}

/** What the format has of a call, if it has a place for it. */
function fieldsOf(
  { kind: { $case, value }, wire: { group } }: Call,
  hold: number | undefined,
): object | undefined {
  const by = hold ? { hold } : group.length ? { group: named(group) } : "every_group";
  switch ($case) {
    case "send":
      return { body: digest(value.body) };
    case "attach":
      return hold ? { group: named(group), hold } : undefined;
    case "extend":
      return { hold, deadline_ms: value };
    case "commit":
      return { hold, position: text(value) };
    case "suspend":
      return { by, end: { [value.end?.$case === "until" ? "until_ms" : "for_ms"]: value.end?.value } };
    case "resume":
      return { by };
    case "fail":
    case "detach":
      return { hold };
    case "read":
      return { start: startOf(value.start), limit: value.limit };
    case "inspect":
      return {};
    case "delete":
      return { force: value.force };
    default:
      return undefined;
  }
}

function startOf(start: wire.Read["start"]): unknown {
  if (!start) return "oldest";
  if (start.$case === "from") return { from: text(start.value) };
  return start.$case === "since" ? { since_ms: start.value } : { last: start.value };
}

function outcomeOf(key: string, ending: Ending | undefined): unknown {
  if (ending instanceof Refused) return { refused: ending.code };
  if (!ending || ending instanceof RunnelError) return "unknown";
  return { ok: key === "commit" ? null : answerOf(ending) };
}

function answerOf({ $case, value }: AnswerKind): object | null {
  switch ($case) {
    case "sent":
      return { position: text(value) };
    case "held":
      return { committed: text(value.committed), token: value.token };
    case "paused":
      return pausedOf(value);
    case "page": {
      const messages = value.messages.map(({ position, body }) => ({
        position: text(position),
        body: digest(body),
      }));
      return { messages, end: text(value.end) };
    }
    case "channel": {
      const groups = value.groups.map(({ name, committed, unread, paused, holder }) => {
        return { name, committed: text(committed), unread, paused: pausedOf(paused), holder };
      });
      return { exists: value.exists, first: text(value.first), last: text(value.last), groups };
    }
    default:
      return null;
  }
}

function pausedOf(paused: wire.Paused | undefined): object {
  const { suspendedUntil, retryAt, attempts, parked } = paused ?? {};
  return { suspended_until_ms: suspendedUntil, retry_at_ms: retryAt, attempts, parked };
}
