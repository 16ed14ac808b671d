/** The iterator over a hold's messages. A generator around `next` would make seven promises for each, and this makes one. */

import { ignore } from "./errors.js";
import type { Holding, Taker } from "./holding.js";
import { checkOptions } from "./limits.js";
import type { Receipt, Receipts } from "./receipts.js";
import { Finished, type Held, Message } from "./values.js";

type Result = IteratorResult<Message, void>;

/** A result that notes when its message is taken out. `for await` always does that, and a race's loser never. */
class Item {
  readonly done = false;
  readonly #message: Message;
  readonly #receipt: Receipt = { isPassedOn: true, isRead: false };

  constructor(message: Message, receipts: Receipts) {
    this.#message = message;
    receipts.give(message, this.#receipt);
  }

  get value(): Message {
    this.#receipt.isRead = true;
    return this.#message;
  }
}

export class Messages implements AsyncGenerator<Message, void>, Taker {
  readonly #holding: Holding;
  readonly #options: { signal?: AbortSignal | undefined };
  #isDone = false;
  /** The promise of the call that is under way. As in a generator, other calls wait for it. */
  #current: Promise<Result> | undefined;
  #resolve: (result: Result) => void = ignore;
  #reject: (error: unknown) => void = ignore;

  constructor(holding: Holding, options: { signal?: AbortSignal | undefined }) {
    this.#holding = holding;
    this.#options = options;
  }

  next(): Promise<Result> {
    if (this.#current) return this.#current.catch(ignore).then(() => this.next());
    if (this.#isDone) return this.return();
    const result = (this.#current = new Promise(this.#capture));
    try {
      checkOptions(this.#options, ["signal"]);
      this.#holding.enlist(this, this.#options.signal);
    } catch (error) {
      this.fail(error);
    }
    return result;
  }

  async return(): Promise<Result> {
    while (this.#current) await this.#current.catch(ignore);
    this.#isDone = true;
    return { done: true, value: undefined };
  }

  async throw(error: unknown): Promise<never> {
    await this.return();
    throw error;
  }

  offer(event: Message | Held | Finished): boolean {
    if (event instanceof Message) this.#answer(new Item(event, this.#holding.receipts));
    else if (event instanceof Finished) this.#answer({ done: true, value: undefined });
    return !this.#current;
  }

  fail(error: unknown): void {
    const { lost, isLetGo } = this.#holding;
    if (!lost || error !== lost || !(isLetGo || lost.code === "LOAN_ENDED")) this.#reject(error);
    this.#answer({ done: true, value: undefined });
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  async [Symbol.asyncDispose](): Promise<void> {
    await this.return();
  }

  #answer(result: Result): void {
    this.#isDone = !!result.done;
    this.#current = undefined;
    this.#resolve(result);
  }

  readonly #capture = (resolve: (result: Result) => void, reject: (error: unknown) => void): void => {
    this.#resolve = resolve;
    this.#reject = reject;
  };
}
