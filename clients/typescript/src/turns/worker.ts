/**
 * What a worker does with the loan of a conversation: one attempt at its oldest unfinished turn.
 *
 * An earlier worker may be only frozen, so it is fenced twice. Its output channel is closed before its text is
 * read, and its records are refused, because each worker writes as a producer whose epoch is its loan's token.
 *
 * The committed position stays just before the message of the oldest unfinished turn. So the pool lends a
 * conversation exactly while it has work, and the first unread message is always the one being answered.
 */

import { Waiters } from "../aborts.js";
import { HoldLost, ignore } from "../errors.js";
import * as limits from "../limits.js";
import type { Loan } from "../pool.js";
import type { AppendOptions } from "../streams.js";
import { Position } from "../values.js";
import type { Status, TurnState } from "./browser.js";
import { create, release, releaseIfDeleted } from "./outputs.js";
import type { ConversationRecord, Ending, OutputRecord, Resumed, Unfinished } from "./transcript.js";
import { MAX_RACES, type Transcript, hasCode, outputTopic } from "./transcript.js";

/** The broker gives this producer headroom above the limits on what is unread, since only it can make room. */
const PRODUCER = "loan";
/** An answer's text, as JSON, has to fit in the one message that records the turn's end. */
const MAX_ANSWER_BYTES = 1_000_000;
/** That message needs at most this much besides the text and the turn's id. */
const END_RECORD_BYTES = 128;
/** How long the next turn waits for a cancelled handler to clean up. */
const CLEANUP_MS = 1_000;
/** A silent handler's output channel gets an empty record this often, so that sweeps pass over it. */
const OUTPUT_RENEWAL_MS = 600_000;
/**
 * These errors mean that the turn has passed to another worker, or that a shard was out of reach. They are not
 * the message's fault, so the loan is given back without being failed.
 */
const HANDOVERS = ["DISPLACED", "STALE_EPOCH", "UNAVAILABLE", "DEADLINE"] as const;
/**
 * These errors mean that the cluster is in trouble. Failing the loan for them would park innocent conversations,
 * so it is suspended for a while instead.
 */
const SETBACKS = [
  "OVERLOADED",
  "DISK_FULL",
  "TOPIC_FULL",
  "LIMIT_REACHED",
  "TOO_MANY_CHANNELS",
  "DAMAGED",
  "SESSION_FORGOTTEN",
] as const;
const SETBACK_MS = 1_000;

/** What a handler is asked to answer. */
export interface Turn<Content = unknown> {
  readonly conversation: string;
  readonly id: string;
  /** The message. It is whatever JSON value the sender gave, and nothing has checked its type. */
  readonly content: Content;
  readonly headers: Readonly<Record<string, string>>;
  /** The conversation's earlier turns, oldest first. All of them have finished. */
  readonly history: readonly TurnState<Content>[];
  /** 1 the first time, and one more after each takeover or postponement. */
  readonly attempt: number;
  /** How many earlier attempts the broker has counted as failed, nearly always because their servers died. */
  readonly failures: number;
  /** What earlier attempts wrote. It is discarded at the first `yield`, unless `resume` has been called. */
  readonly textSoFar: string;
  /** Aborted when the turn is stopped or taken over. Pass it to the model's request. */
  readonly signal: AbortSignal;
  /** Keeps `textSoFar` as the start of the answer, and returns it. Call this before any `yield`. */
  resume(): string;
}

export type Handler<Content = unknown> = (turn: Turn<Content>) => AsyncIterable<string>;

/**
 * A handler throws this to be called again after so many milliseconds, or at a time.
 *
 * The conversation's later turns wait too. No worker is kept busy, and other conversations go on.
 */
export class Postpone extends Error {
  override readonly name = "Postpone";
  readonly untilMs: number;

  constructor(end: number | Date) {
    super("the turn has been postponed");
    this.untilMs = end instanceof Date ? end.getTime() : Date.now() + limits.span("a delay", end, Infinity);
    if (!Number.isSafeInteger(this.untilMs)) throw new RangeError("a turn cannot be postponed for ever");
  }
}

export interface WorkerSettings<Content> {
  handler: Handler<Content>;
  deadline: number;
  onError: (error: unknown, conversation: string) => void;
}

/** Handles one loan. */
export class Worker<Content> {
  readonly #output: string;
  readonly #outputTopic: string;
  #committed: Position;
  #nextSeq = 0;
  /** Whether this worker has appended a `start` or an `end`, which has the text of every earlier output. */
  #hasRecordedText = false;
  /** The outputs that this worker has created or closed, each with its last position. */
  readonly #outputs = new Map<string, Position>();
  /** The whole answer, and the record that has the part of it which has not been sent yet. */
  #text = "";
  #unsent: OutputRecord = { text: "" };
  #maxAnswerBytes = MAX_ANSWER_BYTES;
  #wantsToResume = false;
  #resumed: Resumed = null;
  /** How the attempt ends, once that is known. No text is accepted afterwards. */
  #ending: Ending | undefined;
  #hasNews = false;
  readonly #changed = new Waiters();
  readonly #cancellation = new AbortController();

  constructor(
    private readonly transcript: Transcript<Content>,
    private readonly loan: Loan,
    private readonly settings: WorkerSettings<Content>,
  ) {
    this.#output = transcript.outputOf(loan.token);
    this.#outputTopic = outputTopic(transcript.topic);
    this.#committed = loan.committed;
  }

  async run(): Promise<void> {
    const { loan, transcript } = this;
    let ranAt = performance.now();
    const keepAlive = setInterval(() => {
      // After a freeze the loan is lost, and the broker would take a late call for proof that there was none.
      if (performance.now() - ranAt < this.settings.deadline) loan.extend().catch(() => loan.release());
      ranAt = performance.now();
    }, this.settings.deadline / 4);
    const renewal = setInterval(() => this.#wakeWriter(), OUTPUT_RENEWAL_MS);
    try {
      const turn = await this.#start();
      if (turn) await this.#answer(turn);
      for (const [output, last] of this.#outputs) {
        // Without a record of this worker's, its own output has no text.
        if (this.#hasRecordedText || output === this.#output)
          await release(transcript.client, transcript.topic, output, last, loan.signal);
      }
      await this.#catchUp();
      await this.#commit();
      const delay = delayOf(transcript.current);
      if (delay) await loan.suspend(delay);
    } catch (error) {
      // A server that shuts down does not wait for this.
      if (this.#outputs.size && (loan.lost || hasCode(error, "NO_SUCH_CHANNEL")))
        void releaseIfDeleted(transcript, this.#outputs.keys());
      if (loan.lost || hasCode(error, ...HANDOVERS)) return;
      if (!hasCode(error, ...SETBACKS)) throw error;
      this.settings.onError(error, loan.channel);
      await loan.suspend(SETBACK_MS).catch(ignore);
    } finally {
      clearInterval(keepAlive);
      clearInterval(renewal);
    }
  }

  /** Takes the current turn over from any earlier worker. Returns it if the handler is to run. */
  async #start(): Promise<Turn<Content> | undefined> {
    const { loan, transcript } = this;
    const options = { topic: this.#outputTopic, signal: loan.signal };
    let refusedAt: Position | undefined;
    let races = 0;
    for (;;) {
      await this.#catchUp();
      // If no record has come, the turn has been skipped, which has also ended the loan.
      if (refusedAt?.compare(transcript.position) === 0) return undefined;
      const { current } = transcript;
      if (!current || delayOf(current) || transcript.epoch > loan.token) return undefined;
      if (transcript.firstNeeded !== current) continue;
      await this.#commit();
      const { output } = transcript;
      if (output !== undefined) {
        this.#outputs.set(output, await transcript.client.closeChannel(output, options));
        await transcript.catchUpOutput();
      }
      const { id, text, resumed } = current.state;
      // Workers never commit an unfinished turn's message, so an operator has skipped this one.
      const isSkipped = current.message.position.compare(loan.committed) <= 0;
      const status = current.stopStatus ?? (isSkipped ? "failed" : undefined);
      if (!status) {
        const first = JSON.stringify(this.#unsent);
        this.#outputs.set(
          this.#output,
          await create(transcript.client, transcript.topic, this.#output, first, loan.signal),
        );
      }
      // The earlier worker may have started or ended the turn meanwhile, unless it has been fenced.
      const isFenced = races >= MAX_RACES;
      try {
        await this.#record(
          status
            ? { type: "end", id, text, status, resumed }
            : { type: "start", id, text, epoch: loan.token },
          {
            ...(isFenced ? {} : { expectedLast: transcript.position }),
            ...(status ? {} : transcript.unlessSkipped()),
          },
        );
      } catch (error) {
        if (!hasCode(error, "WRONG_POSITION")) throw error;
        // The turn's message has been committed, so the loan has ended.
        if (isFenced) return undefined;
        refusedAt = transcript.position;
        // After any record of this worker's, the broker refuses those of earlier workers.
        if (++races === MAX_RACES) await this.#record({ type: "wake" });
        continue;
      }
      this.#hasRecordedText = true;
      if (status) return undefined;
      const turn = this.#turnOf(current);
      if (isFenced) {
        // A stop may have come first. Readers then ignore the `start`, unless the turn was running.
        await this.#catchUp();
        if (transcript.current !== current || transcript.epoch !== loan.token) return undefined;
        if (current.stopStatus) continue;
      }
      return turn;
    }
  }

  #turnOf({ state, message }: Unfinished<Content>): Turn<Content> {
    const states = [...this.transcript.turns.values()];
    const textSoFar = state.text;
    return {
      conversation: this.loan.channel,
      id: state.id,
      content: state.content,
      headers: Object.fromEntries(message.headers.map(([name, value]) => [name, value.toString()])),
      history: states.slice(0, states.indexOf(state)),
      attempt: state.attempt + 1,
      // A commit clears the count, which then belonged to an earlier record.
      failures: this.#committed.compare(this.loan.committed) === 0 ? this.loan.attempt - 1 : 0,
      textSoFar,
      signal: this.#cancellation.signal,
      resume: () => {
        this.#wantsToResume = true;
        return textSoFar;
      },
    };
  }

  async #answer(turn: Turn<Content>): Promise<void> {
    this.#text = turn.textSoFar;
    for (const { name, maxMessageBytes } of (await this.transcript.client.ready()).topics) {
      if (name !== this.transcript.topic && name !== this.#outputTopic) continue;
      const room = maxMessageBytes - END_RECORD_BYTES - sizeAsJson(turn.id);
      this.#maxAnswerBytes = Math.min(this.#maxAnswerBytes, Math.max(room, 0));
    }
    const handler = this.#callHandler(turn);
    // This fails only when the loan is lost, which the writer notices by itself.
    this.#watchForStop().catch(ignore);
    try {
      const ending = await this.#writeOutput();
      await this.#record({ type: "end", id: turn.id, text: this.#text, resumed: this.#resumed, ...ending });
    } finally {
      // If the attempt has no ending yet, it has lost its loan, and this status is never recorded.
      this.#cancel("failed");
      await waitAtMost(handler, CLEANUP_MS);
    }
  }

  async #callHandler(turn: Turn<Content>): Promise<void> {
    try {
      await this.#collect(turn, this.settings.handler(turn));
    } catch (error) {
      if (error instanceof Postpone) this.#end({ status: "postponed", until: error.untilMs });
      else if (this.#end({ status: "failed" })) this.settings.onError(error, turn.conversation);
    }
  }

  async #collect(turn: Turn<Content>, pieces: AsyncIterable<string>): Promise<void> {
    let size: number | undefined;
    for await (const piece of pieces) {
      if (this.#ending) return;
      if (typeof piece !== "string")
        throw new TypeError(`a handler must yield strings, and this one yielded a ${typeof piece}`);
      size = (size ?? this.#continueOrRestart(turn)) + sizeAsJson(piece);
      if (size > this.#maxAnswerBytes)
        throw new RangeError(`an answer may have ${this.#maxAnswerBytes} bytes at most`);
      this.#text += piece;
      this.#unsent.text += piece;
      this.#wakeWriter();
    }
    if (size === undefined && !this.#ending) this.#continueOrRestart(turn);
    this.#end({ status: "completed" });
  }

  /** Tells readers what becomes of the earlier attempts' text. Returns the size of what is kept. */
  #continueOrRestart(turn: Turn<Content>): number {
    if (turn.textSoFar)
      this.#resumed = this.#unsent.resumed = this.#wantsToResume ? "continued" : "restarted";
    if (!this.#wantsToResume) this.#text = "";
    return sizeAsJson(this.#text);
  }

  /** Decides how the attempt ends. Returns false if that has been decided already. */
  #end(ending: Ending): boolean {
    if (this.#ending) return false;
    this.#ending = ending;
    this.#wakeWriter();
    return true;
  }

  #cancel(status: Status): void {
    if (this.#end({ status })) this.#cancellation.abort();
  }

  #wakeWriter(): void {
    this.#hasNews = true;
    this.#changed.wake();
  }

  /** Keeps one append in flight, with all the text that has come since the last, until the ending. */
  async #writeOutput(): Promise<Ending> {
    const { signal } = this.loan;
    for (;;) {
      if (!this.#hasNews && !signal.aborted) await this.#changed.wait(signal);
      signal.throwIfAborted();
      const [body, ending] = [JSON.stringify(this.#unsent), this.#ending];
      this.#unsent = { text: "" };
      this.#hasNews = false;
      try {
        const options = { mode: "existing", close: ending !== undefined, topic: this.#outputTopic } as const;
        const { end } = await this.transcript.client.append(this.#output, body, { ...options, signal });
        if (ending) this.#outputs.set(this.#output, end);
      } catch (error) {
        if (!hasCode(error, "CHANNEL_CLOSED", "NO_SUCH_CHANNEL")) throw error;
        throw new HoldLost("DISPLACED", "another worker has taken the turn over");
      }
      if (ending) return ending;
    }
  }

  /** The loan delivers the conversation's new records, so a stop arrives while the handler is silent. */
  async #watchForStop(): Promise<void> {
    for await (const message of this.loan) {
      // Once the attempt is ending, `run` reads the remaining records itself.
      if (this.#ending) return;
      this.transcript.apply(message);
      const status = this.transcript.current?.stopStatus;
      if (status) this.#cancel(status);
    }
  }

  async #catchUp(): Promise<void> {
    await this.transcript.catchUp();
    await this.transcript.settle(this.#record.bind(this));
  }

  async #record(record: ConversationRecord, conditions: AppendOptions = {}): Promise<void> {
    const producer = { id: PRODUCER, epoch: this.loan.token, seq: this.#nextSeq };
    await this.transcript.append([JSON.stringify(record)], { mode: "existing", producer, ...conditions });
    this.#nextSeq++;
  }

  /** Commits everything before the message of the oldest turn that is unfinished or unsettled. */
  async #commit(): Promise<void> {
    const { firstNeeded: turn, position: last } = this.transcript;
    const position = turn ? new Position(last.life, turn.message.position.seq - 1) : last;
    if (position.seq && position.compare(this.#committed) > 0) {
      await this.loan.commit(position);
      this.#committed = position;
    }
  }
}

/** How many milliseconds remain until a postponed turn is due. It is 0 for any other turn. */
function delayOf(turn: Unfinished<unknown> | undefined): number {
  return Math.max((turn?.state.until ?? 0) - Date.now(), 0);
}

function sizeAsJson(text: string): number {
  return Buffer.byteLength(JSON.stringify(text)) - '""'.length;
}

async function waitAtMost(work: Promise<void>, millis: number): Promise<void> {
  let timer: NodeJS.Timeout | undefined;
  try {
    await Promise.race([work, new Promise((resolve) => (timer = setTimeout(resolve, millis)))]);
  } finally {
    clearTimeout(timer);
  }
}
