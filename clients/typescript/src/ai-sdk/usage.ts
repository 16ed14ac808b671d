/**
 * Adds the responses of the models that the application's own code calls, as in a tool, to the turn's usage.
 *
 * The SDK tells of those only through its hooks for telemetry, which are the whole process's. They do nothing for a call
 * that begins elsewhere (journal 5364).
 */

import { AsyncLocalStorage } from "node:async_hooks";

import { type LanguageModelUsage, type Telemetry, registerTelemetry } from "ai";

import type { Turn } from "../turns/attempt.js";
import { delegate } from "./delegate.js";

type Amounts = Readonly<Record<string, number>>;

/** The usage of one call of a tool or a hook. Once it has added tokens itself, only its own count. */
class Bill {
  isRunning = true;
  /** What has been charged for the SDK's responses. Nothing once that has been taken back. */
  #heard: Map<string, number> | undefined = new Map();

  constructor(readonly usage: Usage) {}

  hear(amounts: Amounts): void {
    if (!this.#heard) return;
    for (const [name, it] of Object.entries(amounts))
      this.#heard.set(name, (this.#heard.get(name) ?? 0) + it);
    this.usage.charge(amounts);
  }

  add(amounts: Amounts): void {
    const corrected = { ...amounts };
    if ("input_tokens" in amounts || "output_tokens" in amounts) {
      for (const [name, it] of this.#heard ?? []) corrected[name] = (corrected[name] ?? 0) - it;
      this.#heard = undefined;
    }
    this.usage.charge(corrected);
  }
}

/** That of the code that is running. */
const current = new AsyncLocalStorage<Bill | undefined>();
/** By the SDK's ids of its calls. A stream's callbacks may run in another context than the one that began it. */
const bills = new Map<string, Bill>();
/** Each turn's `addUsage` as it was. */
const charges = new WeakMap<Turn, Turn["addUsage"]>();

const listener: Telemetry = {
  onStart: ({ callId }) => current.getStore()?.usage.follow(callId),
  onLanguageModelCallEnd: hear,
  onObjectStepEnd: hear,
};

/** That of one run. */
export class Usage {
  /** The ids of its calls, until it has ended. */
  #calls: string[] | undefined = [];

  constructor(private readonly turn: Turn) {
    if (!globalThis.AI_SDK_TELEMETRY_INTEGRATIONS?.includes(listener)) registerTelemetry(listener);
    if (charges.has(turn)) return;
    const charge = turn.addUsage.bind(turn);
    charges.set(turn, charge);
    turn.addUsage = (amounts) => {
      const bill = current.getStore();
      const isOwn = bill?.usage.turn === turn && Object.values(amounts).every(Number.isFinite);
      return isOwn ? bill.add(amounts) : charge(amounts);
    };
  }

  charge(amounts: Amounts): void {
    charges.get(this.turn)!(amounts);
  }

  /** Runs the application's code. */
  count<Result>(call: () => Result): Result {
    const bill = new Bill(this);
    const end = () => void (bill.isRunning = false);
    const result = current.run(bill, call);
    if (typeof (result as Partial<PromiseLike<unknown>> | undefined)?.then !== "function")
      return (end(), result);
    // A query's builder runs each time that it is awaited.
    return current.run(bill, () => Promise.resolve(result).finally(end)) as Result;
  }

  /** The same function, whose every call is counted. Any other value is given as it is. */
  counting<Value>(value: Value, self?: unknown): Value {
    if (typeof value !== "function") return value;
    return ((...values: unknown[]) => this.count(() => Reflect.apply(value, self, values))) as Value;
  }

  /** Takes a function, or an object of them. */
  countingAll<Value>(value: Value): Value {
    if (typeof value !== "object" || !value) return this.counting(value);
    const own = Object.entries(value).map(([name, it]) => [name, this.counting(it, value)]);
    return delegate(value, Object.fromEntries(own));
  }

  /** Takes note of a call that the running code has begun. A queue may begin another's in its context. */
  follow(id: string): void {
    const bill = current.getStore()!;
    if (bill.isRunning && this.#calls?.push(id)) bills.set(id, bill);
  }

  close(): void {
    for (const id of this.#calls ?? []) bills.delete(id);
    this.#calls = undefined;
  }
}

/** Runs the adapter's own code, whose responses may be stored ones. */
export function uncounted<Result>(call: () => Result): Result {
  return current.run(undefined, call);
}

function hear({ callId, usage }: { callId: string; usage: LanguageModelUsage }): void {
  const { cacheReadTokens: cacheRead, cacheWriteTokens: cacheWrite } = usage.inputTokenDetails;
  const output = { total: usage.outputTokens, reasoning: usage.outputTokenDetails.reasoningTokens };
  bills.get(callId)?.hear(amountsOf({ total: usage.inputTokens, cacheRead, cacheWrite }, output));
}

export function amountsOf(
  input: Record<"total" | "cacheRead" | "cacheWrite", number | undefined>,
  output: Record<"total" | "reasoning", number | undefined>,
): Amounts {
  return {
    input_tokens: input.total ?? 0,
    output_tokens: output.total ?? 0,
    // Providers price these apart. They are part of the two totals.
    ...(input.cacheRead && { cache_read_tokens: input.cacheRead }),
    ...(input.cacheWrite && { cache_write_tokens: input.cacheWrite }),
    ...(output.reasoning && { reasoning_tokens: output.reasoning }),
  };
}
