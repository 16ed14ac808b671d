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

/** The usage of one call of a tool or a hook. What it adds itself is taken to include what the SDK tells of. */
class Bill {
  readonly #totals = { heard: new Map<string, number>(), own: new Map<string, number>() };

  constructor(readonly usage: Usage) {}

  add(source: "heard" | "own", amounts: Amounts): void {
    const { heard, own } = this.#totals;
    const larger = (name: string) => Math.max(heard.get(name) ?? 0, own.get(name) ?? 0);
    const rises = Object.entries(amounts).map(([name, amount]) => {
      const before = larger(name);
      this.#totals[source].set(name, (this.#totals[source].get(name) ?? 0) + amount);
      return [name, heard.has(name) ? larger(name) - before : amount];
    });
    this.usage.charge(Object.fromEntries(rises));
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
      return isOwn ? bill.add("own", amounts) : charge(amounts);
    };
  }

  charge(amounts: Amounts): void {
    charges.get(this.turn)!(amounts);
  }

  /** Runs the application's code. */
  count<Result>(call: () => Result): Result {
    return current.run(new Bill(this), call);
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

  /** Takes note of a call that the running code has begun. */
  follow(id: string): void {
    if (this.#calls?.push(id)) bills.set(id, current.getStore()!);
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
  bills.get(callId)?.add("heard", amountsOf({ total: usage.inputTokens, cacheRead, cacheWrite }, output));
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
