/** Runs a handler for the core, and passes on what it yields and asks for. */

import { AsyncLocalStorage } from "node:async_hooks";
import { once } from "node:events";
import { setImmediate } from "node:timers/promises";

import { handled, ignore } from "../errors.js";
import * as limits from "../limits.js";
import { type Part, type TurnState, withParts } from "./browser.js";
import { type Link, encode } from "./link.js";
import { continuing } from "./tracing.js";

const DEFAULT_WAIT_MS = 7 * 24 * 3_600_000;

/** What a handler is asked to answer. */
export interface Turn<Content = unknown> {
  readonly conversation: string;
  readonly id: string;
  /** The message. It is whatever JSON value the sender gave, and nothing has checked its type. */
  readonly content: Content;
  readonly headers: Readonly<Record<string, string>>;
  /** The turn's parent, that one's parent and so on, oldest first. All of them have finished. */
  readonly history: readonly TurnState<Content>[];
  /** 1 the first time, and one more after each takeover, postponement or wait. */
  readonly attempt: number;
  /** How many earlier attempts the broker has counted as failed, nearly always because their servers died. */
  readonly failures: number;
  /** What earlier attempts wrote. It is discarded at the first `yield`, unless `resume` has been called. */
  readonly textSoFar: string;
  readonly partsSoFar: readonly Part[];
  /** The stored results of steps, and the replies to waits, by their names. */
  readonly steps: ReadonlyMap<string, unknown>;
  readonly replies: ReadonlyMap<string, unknown>;
  /** Aborted when the turn is stopped or taken over, or begins to wait. Pass it to the model's request. */
  readonly signal: AbortSignal;
  /** Keeps the answer so far as the start of this one, and returns its text. Call this before any `yield`. */
  resume(): string;
  /** Adds to the turn's `usage`, which sums all attempts, as in `addUsage({ output_tokens: 12 })`. */
  addUsage(amounts: Readonly<Record<string, number>>): void;
  /** A key for idempotency, which is the same in all attempts and differs for each turn and name. */
  key(name: string): string;
  /**
   * Calls the function and stores its result, which must be a JSON value, unless an earlier attempt has. Gives that
   * result. The function runs again if its attempt ends before the result is stored, so pass `key(name)` to whatever
   * must happen once. An error is not stored.
   */
  step<T>(name: string, run: () => T | Promise<T>): Promise<T>;
  /**
   * Gives a person's reply, or null after the timeout, which is 7 days by default. Readers are shown the name and the
   * prompt. If there is no reply yet, this attempt is aborted once its other steps have ended. The handler is then
   * called again from its beginning, on any server, and this call returns at once. Each wait needs its own name, so
   * that no reply passes for the answer to a second question.
   */
  wait<T = unknown>(name: string, prompt?: unknown, options?: { timeout?: number | Date }): Promise<T | null>;
}

export type Handler<Content = unknown> = (turn: Turn<Content>) => AsyncIterable<string | Part>;

function momentOf(end: number | Date): number {
  const moment = end instanceof Date ? end.getTime() : Date.now() + limits.span("a delay", end, Infinity);
  if (!Number.isSafeInteger(moment)) throw new RangeError("a turn cannot be postponed, or wait, for ever");
  return Math.max(moment, 0);
}

/** The core counts a span from the cluster's time, since this machine's clock may be wrong. */
function dueOf(end: number | Date): { at: number } | { after: number } {
  const at = momentOf(end);
  return end instanceof Date ? { at } : { after: limits.span("a delay", end, Infinity) };
}

const DUE = Symbol("due");

/**
 * A handler throws this to be called again after so many milliseconds, or at a time.
 *
 * The conversation's later turns wait too. No worker is kept busy, and other conversations go on.
 */
export class Postpone extends Error {
  override readonly name = "Postpone";
  readonly untilMs: number;
  /** @hidden */
  readonly [DUE]: object;

  constructor(end: number | Date) {
    super("the turn has been postponed");
    this.untilMs = momentOf(end);
    this[DUE] = dueOf(end);
  }
}

/** A handler throws this to fail its turn with a reason that readers are shown. */
export class Fail extends Error {
  override readonly name = "Fail";

  constructor(
    message: string,
    readonly code = "failed",
  ) {
    super(message);
  }
}

/** A step that an attempt has begun. `end` lets waits go ahead. */
class Step {
  hasEnded = false;
  end = ignore;
  readonly ended = new Promise<void>((resolve) => (this.end = () => ((this.hasEnded = true), resolve())));
}

/** The steps that the running code is inside of. */
const enclosingSteps = new AsyncLocalStorage<Step[]>();

export class Attempt<Content> {
  /** Whether the core waits for the next chunk. Otherwise it will come for it. */
  isIdle = true;
  readonly #cancellation = new AbortController();
  readonly #begun = new Map<string, Step>();
  /** The waits that it has begun, each with the steps that it is inside of. */
  readonly #waits = new Map<string, Step[]>();

  constructor(
    private readonly link: Link,
    private readonly number: number,
  ) {
    link.engine.attempts.set(number, this);
  }

  /** The signal's listeners are the application's, and must not run in the middle of a batch of events. */
  cancel(): void {
    queueMicrotask(() => this.#cancellation.abort());
  }

  async run(
    handler: Handler<Content>,
    described: string,
    onError: (error: unknown, conversation: string) => void,
  ): Promise<void> {
    const [{ engine }, turn] = [this.link, this.#turnOf(described)];
    let ending: object = { status: "completed" };
    try {
      turn.signal.throwIfAborted();
      await continuing(turn.headers, async () => {
        for await (const chunk of handler(turn)) {
          if (turn.signal.aborted) break;
          const isUrgent = this.isIdle;
          this.isIdle = false;
          engine.commands.chunk(this.number, encode(chunk));
          engine.flushSoon(isUrgent);
        }
      });
    } catch (error) {
      const { code, message } =
        error instanceof Fail ? error : new Fail("the handler has failed", "handler_error");
      const reason = { code: String(code).toWellFormed(), message: message.toWellFormed() };
      ending =
        error instanceof Postpone
          ? { status: "postponed", until: error[DUE] }
          : { status: "failed", error: reason };
      if (!(error instanceof Postpone || error instanceof Fail || turn.signal.aborted))
        onError(error, turn.conversation);
    } finally {
      engine.attempts.delete(this.number);
      void this.#note({ done: ending });
    }
  }

  #note(note: unknown): Promise<void> {
    return this.link.ask("attempt", { attempt: this.number, note });
  }

  #turnOf(described: string): Turn<Content> {
    const { conversation, headers, failures, key, history, ...rest } = JSON.parse(described);
    const { id, content, attempt, text, parts, ...state } = withParts<Content>(rest.turn);
    const [steps, replies] = [new Map(Object.entries(rest.steps)), new Map(Object.entries(state.replies))];
    return {
      ...{ conversation, id, content, headers, attempt, failures, steps, replies },
      history: history.map(withParts),
      textSoFar: text,
      partsSoFar: parts,
      signal: this.#cancellation.signal,
      resume: () => (void this.#note("resume"), text),
      addUsage: (usage) => {
        if (!Object.values(usage).every(Number.isFinite)) throw new TypeError("usage must be numbers");
        void this.#note({ usage });
      },
      key: (name) => `${key}-${name}`,
      step: <T>(name: string, run: () => T | Promise<T>) =>
        handled(this.#step(steps, name, run) as Promise<T>),
      wait: <T>(name: string, prompt: unknown = null, options = {}) =>
        handled(this.#reply(replies, name, prompt, options) as Promise<T>),
    };
  }

  async #step(results: Map<string, unknown>, name: string, run: () => unknown): Promise<unknown> {
    limits.name("a step's name", name, 1);
    if (this.#begun.has(name))
      throw new RangeError(`the turn has a step named ${name} already; give each its own name`);
    const step = new Step();
    this.#begun.set(name, step);
    try {
      if (!results.has(name)) {
        await this.#note({ begin_step: name });
        // Every attempt gets the same, such as text for a date.
        const result = JSON.parse(
          encode(await enclosingSteps.run([...(enclosingSteps.getStore() ?? []), step], run)),
        );
        await this.#note({ end_step: { name, result } });
        results.set(name, result);
      }
      return results.get(name);
    } catch (error) {
      this.#begun.delete(name);
      for (const [wait, steps] of this.#waits) if (steps.includes(step)) this.#waits.delete(wait);
      throw error;
    } finally {
      step.end();
    }
  }

  async #reply(
    replies: Map<string, unknown>,
    name: string,
    prompt: unknown,
    options: object,
  ): Promise<unknown> {
    if (this.#waits.has(name))
      throw new RangeError(`the turn has a wait named ${name} already; give each its own name`);
    this.#waits.set(name, enclosingSteps.getStore() ?? []);
    return replies.has(name) ? replies.get(name) : this.#wait(name, prompt, options);
  }

  async #wait(name: string, prompt: unknown, options: { timeout?: number | Date }): Promise<never> {
    limits.checkOptions(options, ["timeout"]);
    const [{ signal }, until] = [this.#cancellation, dueOf(options.timeout ?? DEFAULT_WAIT_MS)];
    for (const own of enclosingSteps.getStore() ?? []) own.end();
    await this.#awaitSteps();
    await this.#note({ wait: { wait: { name, prompt }, until } });
    if (!signal.aborted) await once(signal, "abort");
    throw signal.reason;
  }

  /** Returns after a whole turn of the event loop without a step, in which the code beside a wait can begin its next. */
  async #awaitSteps(): Promise<void> {
    for (;;) {
      await setImmediate();
      const running = [...this.#begun.values()].find(({ hasEnded }) => !hasEnded);
      if (!running) return;
      await running.ended;
    }
  }
}
