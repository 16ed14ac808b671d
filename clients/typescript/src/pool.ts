/** The application's side of a pool: loans, one after another or each with a handler of its own. */

import { inspect } from "node:util";

import { onAbort } from "./aborts.js";
import type { CallOptions } from "./calls.js";
import { Refused, RunnelError, earlierCodes, ignore } from "./errors.js";
import { Hold, type WaitOptions } from "./hold.js";
import type { Lease } from "./lease.js";
import { CALL_OPTIONS, DEFAULT, attemptWith, checkOptions, loanDeadline, position } from "./limits.js";
import type { Member } from "./member.js";
import { isTransient } from "./transient.js";
import { type ChannelInfo, textFrom } from "./values.js";
import type * as wire from "./wire/runnel.js";
import type { Code } from "./wire/runnel.js";

/** What a pool asks of the client that has joined it, in order to count a failed attempt. */
interface PoolClient {
  inspect(channel: string, options: { topic: string }): Promise<ChannelInfo>;
  lease(
    channel: string,
    options: { span: number; topic: string; group: string; condition: Partial<wire.LeaseCondition> },
  ): Promise<Lease>;
}

/** If a worker dies while it counts an attempt through a lease, the channel waits this long. */
const LEASE_MS = 5_000;
/** A channel waits this long if the cluster has failed its handler. */
const OUTAGE_PAUSE_MS = 1_000;
/** A refusal with one of these says that the shard no longer has the hold. */
const ENDINGS = new Set<Code>(["DISPLACED", "HOLD_LOST", "LOAN_ENDED", "LOAN_OVERRUN"]);

/**
 * A hold that a pool has lent. Its room is free again once it is let go of, as by `await using`.
 *
 * Iterating ends by itself when a commit has caught up with the channel or used up its turn, or when the
 * channel is suspended or failed. It throws `HoldLost` if the deadline was overrun or the channel taken. To
 * commit and then suspend, use `suspend(end, { commit })`, for a commit of its own may end the loan.
 */
export class Loan extends Hold {
  /** @internal Whether a handler of `Pool.run` has the loan. */
  hasHandler = false;

  /** Which attempt at its first message this loan is: 1, plus each `fail` and worker's death so far. */
  get attempt(): number {
    return this.holding.held.paused.attempts + 1;
  }

  /** Starts the deadline afresh, as a commit does. If one is given, that is the deadline from now on. */
  extend(deadline?: number, options: CallOptions = {}): Promise<void> {
    return attemptWith(options, CALL_OPTIONS, () => {
      const value = deadline === undefined ? 0 : loanDeadline(deadline);
      return this.holding.ask({ $case: "extend", value }, ignore, options);
    });
  }

  /**
   * Like `detach`, but it neither waits nor fails. The end of an `await using` does this. In a handler of
   * `Pool.run` it waits for the event loop's next turn, so that `run` can fail the loan if the handler is throwing.
   */
  override release(): void {
    this.holding.isLeaving = true;
    if (this.hasHandler && !this.lost) setImmediate(() => super.release());
    else super.release();
  }

  /**
   * @internal Counts an attempt. If the handler has let go of its loan, that takes a lease.
   *
   * The lease displaces a worker that has been lent the same message since. Waiting for the channel to be free
   * would count nothing for a message that is failed and lent again without a pause. Any other holder keeps
   * the channel, and so does a worker that has committed the message. The lease is then refused.
   */
  async countAttempt(client: PoolClient, reason: string): Promise<unknown> {
    const committed = this.holding.givenUpAfter;
    if (!committed) return this.fail({ reason });
    const { channel, topic } = this;
    const group = textFrom(this.holding.subject.group) || DEFAULT;
    const info = (await client.inspect(channel, { topic })).groups.get(group);
    if (info?.committed.compare(committed) !== 0 || info.paused.parked || info.paused.retryAtMs) return;
    const condition = { committed: position(committed), sparesAttach: true, sparesLease: true };
    const lease = await client.lease(channel, { span: LEASE_MS, topic, group, condition });
    try {
      const { held } = lease;
      if (held?.committed.compare(committed) === 0 && !held.paused.parked)
        await lease.fail({ reason, round: held.round });
    } finally {
      await lease.detach();
    }
  }
}

export interface RunOptions {
  /** Closes the pool. */
  signal?: AbortSignal | undefined;
  /** Hears what a handler threw. The default writes it to the console. If this throws, so does `run`. */
  onError?: ((error: unknown, loan: Loan) => unknown) | undefined;
}

/** A handler can throw anything, even a value that `String` refuses. */
function describe(error: unknown): string {
  return error instanceof Error ? `${error.name}: ${error.message}` : inspect(error);
}

/** Whether the cluster is to blame for an error. A quota or a pace may be the job's own doing. */
function isOutage(error: unknown, own: WeakSet<RunnelError>): boolean {
  // A set's loop also comes to what is added meanwhile.
  const errors = new Set([error]);
  for (const it of errors) {
    if (!(it instanceof Error)) continue;
    if (it instanceof RunnelError && own.has(it)) {
      const code = earlierCodes.get(it) ?? it.code;
      if (isTransient(new Refused(code, "")) && code !== "QUOTA_EXCEEDED") return true;
    }
    // A SuppressedError has the first two.
    const { error: first, suppressed, cause } = it as Error & { error?: unknown; suppressed?: unknown };
    for (const inner of [first, suppressed, cause, ...(it instanceof AggregateError ? it.errors : [])])
      errors.add(inner);
  }
  return false;
}

function report(error: unknown, loan: Loan): void {
  console.error("runnel: the handler of %j failed:", loan.channel, error);
}

/** A membership of a pool. Iterate over it for loans, or `run` a handler. `await using` closes it. */
export class Pool implements AsyncIterable<Loan>, AsyncDisposable {
  readonly #client: PoolClient;
  readonly #member: Member;

  /** @internal */
  constructor(client: PoolClient, member: Member) {
    this.#client = client;
    this.#member = member;
  }

  /** The loans, until the pool is closed. Throws `Refused` if the broker will not have the member. */
  async *loans(options: WaitOptions = {}): AsyncGenerator<Loan, void> {
    checkOptions(options, ["signal"]);
    const { signal } = options;
    const member = this.#member;
    while (!member.hasLeft) {
      signal?.throwIfAborted();
      const holding = member.take();
      if (holding) yield new Loan(holding);
      else if (!member.hasLeft) await member.changed.wait(signal);
    }
    if (member.failure) throw member.failure;
  }

  /**
   * Calls the handler with each loan, up to the pool's `concurrency` at once, and lets go of the loan when
   * it returns. If it throws, the loan is failed, so its first uncommitted message comes again after a
   * back-off. An error that comes from an outage of the cluster counts as no attempt.
   * Once the pool is closed this waits for the handlers and returns.
   */
  async run(handler: (loan: Loan) => unknown, options: RunOptions = {}): Promise<void> {
    checkOptions(options, ["signal", "onError"]);
    const { signal, onError = report } = options;
    const running = new Set<Promise<unknown>>();
    const escaped: unknown[] = [];
    const handle = async (loan: Loan) => {
      try {
        loan.hasHandler = true;
        await handler(loan);
      } catch (error) {
        // A call that came after the loan's ordinary end is no failure.
        if (loan.lost?.code === "LOAN_ENDED" && error instanceof RunnelError && ENDINGS.has(error.code))
          return;
        // Whatever becomes of this, the uncommitted messages come again.
        if (isOutage(error, this.#member.ownErrors)) await loan.suspend(OUTAGE_PAUSE_MS).catch(ignore);
        else await loan.countAttempt(this.#client, describe(error)).catch(ignore);
        await onError(error, loan);
      } finally {
        loan.hasHandler = false;
        loan.release();
      }
    };
    const stop = (error: unknown) => {
      escaped.push(error);
      this.close();
    };
    if (signal?.aborted) this.close();
    const unwatch = signal && onAbort(signal, () => this.close());
    try {
      for await (const loan of this) {
        const task: Promise<unknown> = handle(loan)
          .catch(stop)
          .then(() => running.delete(task));
        running.add(task);
      }
    } finally {
      unwatch?.();
      await Promise.all(running);
    }
    if (escaped.length) throw escaped[0];
  }

  /** Takes no more loans. Those that the application has stay its own. */
  close(): void {
    this.#member.leave();
  }

  [Symbol.asyncIterator](): AsyncGenerator<Loan, void> {
    return this.loans();
  }

  async [Symbol.asyncDispose](): Promise<void> {
    this.close();
  }
}
