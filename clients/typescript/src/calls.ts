/**
 * A call's life, from the moment it is made to its one ending.
 *
 * A call is refused only if the shard says so, if it changes nothing or has never been written to a socket,
 * or if it is a send behind one that was refused. Once it has ended it is never sent again, but for a detach,
 * which is never reported refused while it may be.
 */

import { Refused, type RunnelError, Unknown } from "./errors.js";
import { type CallKind, NOTHING, type Subject } from "./limits.js";
import type { Pipelines } from "./pipelines.js";
import type { Queued, Session } from "./session.js";
import type * as wire from "./wire/runnel.js";

/** How long to wait before repeating a call of the library's own that an overloaded node refused. */
const OVERLOAD_PAUSE_MS = 100;

export type AnswerKind = Exclude<NonNullable<wire.Answer["kind"]>, { $case: "refused" | "unknown" }>;
export type Ending = AnswerKind | RunnelError;
export type AnswerOf<K extends AnswerKind["$case"]> = Extract<AnswerKind, { $case: K }>["value"];

/** The answer that each kind of call expects. */
const ANSWERS = {
  send: "sent",
  commit: "done",
  attach: "held",
  reattach: "held",
  detach: "done",
  suspend: "paused",
  resume: "done",
  fail: "paused",
  skip: "done",
  read: "page",
  inspect: "channel",
  delete: "done",
  list: "listing",
  join: "done",
  extend: "done",
  append: "appended",
  follow: "followed",
  lease: "held",
  release: "done",
  admin: "done",
  describe: "cluster",
} as const satisfies Record<CallKind["$case"], AnswerKind["$case"]>;
const ONLY_LOOK = new Set<CallKind["$case"]>([
  "read",
  "follow",
  "inspect",
  "list",
  "describe",
  "reattach",
  "join",
]);

/** `EARLIER_SEND_REFUSED` can overtake the earlier send's own answer, which decides what becomes of both. */
const REPEATABLE = new Set<wire.Code>(["OVERLOADED", "EARLIER_SEND_REFUSED"]);

export type AnswerTo<K extends CallKind> = AnswerOf<(typeof ANSWERS)[K["$case"]]>;

export interface CallOptions {
  /** Milliseconds. The default is the client's. */
  timeout?: number | undefined;
  /** Ends the call as its timeout would: as `Refused` or `Unknown`, whose `cause` is the signal's reason. */
  signal?: AbortSignal | undefined;
}

/** The timer keeps no process alive, and a closed client's sessions send nothing. */
export function afterOverload(repeat: () => void): void {
  setTimeout(repeat, OVERLOAD_PAUSE_MS).unref();
}

/** Until it has an `onEnd` it tells nobody, and until it has been through `Engine.ask` it has no deadline. */
export class Call<K extends CallKind = CallKind> implements Queued {
  readonly wire: wire.Call;
  size = 0;
  number = 0;
  isSent = false;
  /** Whether it counts among the application's unanswered calls, which leaves out follows. */
  isCounted = false;
  canLinger = false;
  /** For a follow, when its wait is over, however often it is sent. */
  waitsUntil: number | undefined;
  /** Absent until the cluster's description has come. */
  session: Session | undefined;
  /** Set for a send or an append. */
  pipelines: Pipelines | undefined;
  onEnd: ((ending: Ending) => void) | undefined;

  constructor(
    { topic, channel, group, token }: Subject,
    readonly kind: K,
  ) {
    this.wire = {
      shard: 0,
      number: 0n,
      awaited: 0,
      topic,
      channel,
      group,
      token,
      salt: 0,
      previous: 0n,
      untaken: false,
      onBehalfOf: NOTHING,
      leaseCondition: undefined,
      timeout: 0,
      kind,
    };
  }

  enqueue(session: Session): void {
    this.session = session;
    if (this.pipelines) this.pipelines.enqueue(this, session);
    else session.push(this, this.canLinger);
  }

  mayHaveTakenEffect(): boolean {
    return this.isSent && !ONLY_LOOK.has(this.kind.$case);
  }

  handleAnswer({ kind }: wire.Answer): void {
    if (kind?.$case === "unknown") return this.end(new Unknown(kind.value.code, kind.value.message));
    if (kind?.$case !== "refused") {
      return this.end(kind?.$case === ANSWERS[this.kind.$case] ? kind : new Unknown("BAD_FRAME"));
    }
    const error = new Refused(kind.value.code, kind.value.message);
    if (this.pipelines && REPEATABLE.has(error.code)) this.pipelines.repeatLater(this, error);
    else this.end(error);
  }

  /** Its caller waits no longer. Which of the two errors it ends with depends on how far it has got. */
  expire(refused: Refused, unknown: Unknown): void {
    this.session?.withdraw(this.number);
    this.end(this.mayHaveTakenEffect() ? unknown : refused);
  }

  /** Ends a call that will never be sent again. */
  giveUp(code: wire.Code): void {
    this.end(this.mayHaveTakenEffect() ? new Unknown(code) : new Refused(code));
  }

  end(ending: Ending): void {
    const onEnd = this.onEnd;
    this.onEnd = undefined;
    onEnd?.(ending);
    this.pipelines?.end(this, ending instanceof Error ? ending : undefined);
  }
}

/** The shard keeps a token until it is detached, so this goes on trying when its caller has gone. */
export class Detach extends Call<{ $case: "detach"; value: wire.Empty }> {
  constructor(hold: Subject, untaken = false) {
    super(hold, { $case: "detach", value: {} });
    this.wire.untaken = untaken;
  }

  override expire(_: Refused, unknown: Unknown): void {
    this.end(unknown);
  }

  override end(ending: Ending): void {
    const session = this.session;
    if (session && ending instanceof Refused && ending.code === "OVERLOADED") {
      afterOverload(() => new Detach(this.wire, this.wire.untaken).enqueue(session));
      ending = new Unknown(ending.code, ending.message);
    }
    super.end(ending);
  }
}
