/**
 * What a conversation's records add up to. Senders, workers and watchers all read it through this module.
 *
 * A conversation's own channel has a few records for each turn. The text of a running turn goes to a separate
 * output channel, which expires once the `end` record has repeated it in one piece. So loading a conversation
 * costs the same however many tokens its answers had.
 *
 * A writer first requires the last position that it has read. Any record refuses that, so after `MAX_RACES`
 * refusals the writer requires only what its own record depends on.
 *
 * An operator's skip leaves no record, and readers show a skipped turn as failed. So a record may give a queued
 * turn another status only if its append requires that the turn's message is unread. A stop that cannot require
 * that is tentative: the turn will not run, but it is unsettled until a later record has given its status.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { Waiters } from "../aborts.js";
import type { Client } from "../client.js";
import { Refused, RunnelError } from "../errors.js";
import { DEFAULT } from "../limits.js";
import type { AppendOptions, Appended, Followed, Outgoing } from "../streams.js";
import { type ChannelInfo, type Message, Position } from "../values.js";
import type { Code } from "../wire/runnel.js";
import type { Status, TurnEvent, TurnState } from "./browser.js";

/** A watcher gets a heartbeat after this much silence, so that a browser can tell when its server has frozen. */
const HEARTBEAT_MS = 2_000;
/** A repeated stop is recognised among this many of the latest that had keys. All readers must agree on it. */
const MAX_STOP_KEYS = 256;
/** After other records have got in first this often, a writer no longer requires the last position. */
export const MAX_RACES = 3;
/** How deeply a message's content may nest arrays and objects. Every language must be able to read that much. */
export const MAX_DEPTH = 128;
/**
 * A conversation's size estimates what a reader keeps in memory. Beyond their bytes, it counts this much for
 * each parsed JSON value, for each turn, and for each answer that is still to come.
 */
const [VALUE_BYTES, TURN_BYTES, UNFINISHED_BYTES] = [64, 512, 16 << 10];

export type Resumed = TurnState["resumed"];
export type StartRecord = { type: "start"; id: string; epoch: number; text: string };
export type Ending = { status: Status; until?: number };
export type EndRecord = { type: "end"; id: string; text: string; resumed: Resumed; life?: number } & Ending;
export type ConversationRecord =
  | { type: "message"; id: string; content: unknown; interrupt: boolean; checked?: true; tentative?: true }
  | { type: "stop"; id: string | null; key?: string | undefined; tentative?: true; unstopped?: true }
  | { type: "unread"; seq: number }
  | { type: "wake" }
  | StartRecord
  | EndRecord;
export type OutputRecord = { text: string; resumed?: Resumed };

/** A turn that is queued, running or postponed. */
export interface Unfinished<Content> {
  readonly state: TurnState<Content>;
  /** The record of the turn's message. */
  readonly message: Message;
  /** The status that the turn is to end with, once someone has asked to stop it. */
  stopStatus?: Status;
}

/** A follow that is in flight, or has ended and not been applied yet. */
interface Following<Page = Followed> {
  readonly page: Promise<Page>;
  isDone: boolean;
}

export function outputTopic(topic: string): string {
  return `${topic}.output`;
}

export function hasCode(error: unknown, ...codes: Code[]): boolean {
  return error instanceof RunnelError && codes.includes(error.code);
}

/** What a message adds to its conversation's size, or nothing if its parsed content is nested too deeply. */
export function sizeOfTurn(content: unknown, storedBytes: number): number | undefined {
  let [size, values] = [storedBytes + TURN_BYTES, [content]];
  for (let depth = 0; depth <= MAX_DEPTH; depth++) {
    size += VALUE_BYTES * values.length;
    const containers = values.filter((value) => typeof value === "object" && value !== null);
    if (!containers.length) return size;
    values = containers.flatMap((container) => Object.values(container));
  }
  return undefined;
}

/** Gives nothing for a message that is not JSON, so that every reader ignores it. */
function decode<T>(message: Message): T | undefined {
  try {
    return JSON.parse(message.text) ?? undefined;
  } catch {
    return undefined;
  }
}

/** A message that began a turn, as it is parsed. */
interface Parsed {
  readonly message: Message;
  readonly record: ConversationRecord;
  readonly size: number;
}

/**
 * The parts of one conversation that never change. Its watchers in one process keep one copy of them.
 *
 * Each watcher still reads the conversation itself, at its own pace. A part is shared only if it equals what
 * that watcher has read, so nothing here can be stale.
 */
export class Shared<Content> {
  watchers = 0;
  #life = Position.START.life;
  /** By `seq`. */
  readonly #messages = new Map<Position["seq"], Parsed>();
  readonly #finished = new Map<string, TurnState<Content>>();

  findMessage(message: Message): Parsed | undefined {
    const known = this.#messages.get(message.position.seq);
    if (known?.message.position.compare(message.position) !== 0) return undefined;
    return Buffer.compare(known.message.body, message.body) === 0 ? known : undefined;
  }

  addMessage(parsed: Parsed): void {
    const { life, seq } = parsed.message.position;
    if (life > this.#life) {
      this.#life = life;
      this.#messages.clear();
      this.#finished.clear();
    }
    if (life === this.#life) this.#messages.set(seq, parsed);
  }

  shareFinished(state: TurnState<Content>): TurnState<Content> {
    const known = this.#finished.get(state.id);
    if (!known) this.#finished.set(state.id, state);
    const fields = Object.keys({ ...known, ...state }) as (keyof TurnState)[];
    return known && fields.every((field) => known[field] === state[field]) ? known : state;
  }
}

/** The state of one conversation, as of `position`. */
export class Transcript<Content> {
  readonly turns = new Map<string, TurnState<Content>>();
  /** The last position that has been applied. It stays 0-0 while the conversation does not exist. */
  position = Position.START;
  /** The fencing token of the latest attempt. */
  epoch = 0;
  /** The running attempt's output channel, until it has been read to its end. */
  output: string | undefined;
  #outputPosition: Position | undefined;
  /** The generations in which those two positions were read. If a salvage undoes either, its follow gets `NOT_HELD`. */
  #generation: number | undefined;
  #outputGeneration: number | undefined;
  readonly #unfinished = new Map<string, Unfinished<Content>>();
  /** The queued turns that a tentative stop has ended, and which may have been skipped before it. */
  readonly #unsettled = new Map<string, Unfinished<Content>>();
  /** The `seq` of the latest message whose sender had checked the conversation. */
  lastChecked = 0;
  #sizeOfMessages = 0;
  readonly #stopKeys = new Set<string>();
  /** The turn at which the conversation is parked or suspended. No record says so, only an inspect. */
  #paused: TurnState<Content> | undefined;
  #isParked = false;
  /** Nor does a record say that an operator has skipped a queued turn, until a later one brings a worker. */
  readonly #skipped = new Set<string>();
  /** The message of a turn that was stopped while it was postponed, until another turn starts. */
  stoppedWhilePostponed: Position | undefined;

  constructor(
    readonly client: Client,
    readonly topic: string,
    readonly conversation: string,
    /** Ends every call, by throwing. */
    private readonly signal?: AbortSignal,
    private readonly shared?: Shared<Content>,
  ) {}

  /** The oldest unfinished turn, which is the only one that may run. */
  get current(): Unfinished<Content> | undefined {
    return this.#unfinished.values().next().value;
  }

  /** The oldest turn that is unfinished or unsettled. To commit its message would pass for a skip. */
  get firstNeeded(): Unfinished<Content> | undefined {
    let first = this.current;
    for (const turn of this.#unsettled.values()) if (!first || byAge(turn, first) < 0) first = turn;
    return first;
  }

  /** The oldest unfinished turn that nobody has stopped or interrupted yet. */
  get nextToStop(): Unfinished<Content> | undefined {
    for (const turn of this.#unfinished.values()) if (!turn.stopStatus) return turn;
    return undefined;
  }

  /** Whether the record with this `seq` is the message of an unsettled turn. */
  isUnsettled(seq: number): boolean {
    return [...this.#unsettled.values()].some(({ message }) => message.position.seq === seq);
  }

  /** About how many bytes of memory a reader of the conversation needs. */
  size(): number {
    const answers = [...this.turns.values()].reduce((sum, { text }) => sum + text.length, 0);
    return this.#sizeOfMessages + answers + UNFINISHED_BYTES * this.#unfinished.size;
  }

  outputOf(epoch: number): string {
    return `${this.conversation}/${epoch}`;
  }

  /**
   * Appends to the conversation's channel, whatever becomes of this client's other appends to it.
   *
   * The client refuses every append that is pipelined behind a refused one. Here they come from unrelated
   * callers, such as a user and a worker, so one that was refused only for that reason is made again.
   */
  async append(messages: Outgoing[], conditions: AppendOptions = {}): Promise<Appended> {
    const { topic, signal } = this;
    for (;;) {
      try {
        return await this.client.append(this.conversation, messages, { ...conditions, topic, signal });
      } catch (error) {
        if (!hasCode(error, "EARLIER_SEND_REFUSED")) throw error;
      }
      // The channel stays blocked until the other caller has run and seen its refusal.
      await sleep(1);
    }
  }

  /** Applies the records that the conversation has now. */
  async catchUp(): Promise<void> {
    let end;
    for (;;) {
      let page;
      try {
        page = await this.#follow(0);
      } catch (error) {
        if (hasCode(error, "NO_SUCH_CHANNEL") && !this.position.life) return;
        throw error;
      }
      this.#checkStart(page);
      for (const message of page.messages) this.apply(message);
      [this.position, this.#generation] = [page.nextAfter, page.generation];
      end ??= page.end;
      if (!end || this.position.compare(end) >= 0) return;
    }
  }

  /** Applies the text that the running attempt has written so far. */
  async catchUpOutput(): Promise<TurnEvent<Content>[]> {
    const events = [];
    while (this.output !== undefined) {
      const follow = this.#followOutput(this.output, 0);
      events.push(...(await this.#applyOutput(follow)));
      if (this.output !== undefined && (await follow).end?.compare(this.#outputPosition!) === 0) break;
    }
    return events;
  }

  /** Whether a turn is unfinished, and has not been skipped. */
  async isBusy(): Promise<boolean> {
    if (this.current && this.current.state.status !== "queued") await this.inspectAndWake();
    const skipped = await this.#findSkipped();
    return this.#unfinished.size > skipped.filter(({ id }) => this.#unfinished.has(id)).length;
  }

  /** Records that skipped turns have failed, so that a stop passes over them. */
  async endSkipped(): Promise<void> {
    const skipped = await this.#findSkipped();
    for (const state of skipped) await this.#record(this.#failureOf(state));
    if (skipped.length) await this.catchUp();
  }

  /** Records the status of each unsettled turn: that of its stop, unless it has been skipped. */
  async settle(record = this.#record.bind(this)): Promise<void> {
    for (const { state, message } of [...this.#unsettled.values()].sort(byAge)) {
      if (!this.#unsettled.has(state.id)) continue;
      try {
        await record({ type: "unread", seq: message.position.seq }, { expectedUnread: message.position });
      } catch (error) {
        if (!hasCode(error, "WRONG_POSITION")) throw error;
        // A worker commits the message only after it has settled the turn.
        await this.catchUp();
        if (this.#unsettled.has(state.id)) await record(this.#failureOf(state));
      }
      await this.catchUp();
    }
  }

  /** It needs no condition, since no record can give a skipped turn another status. */
  #failureOf({ id }: TurnState<Content>): EndRecord {
    return { type: "end", id, status: "failed", text: "", resumed: null, life: this.position.life };
  }

  async #record(record: ConversationRecord, conditions: AppendOptions = {}): Promise<void> {
    await this.append([JSON.stringify(record)], { mode: "existing", ...conditions });
  }

  /** The condition for a record that must not follow a skip of the current turn. */
  unlessSkipped(): AppendOptions {
    return this.current?.state.status === "queued" ? { expectedUnread: this.current.message.position } : {};
  }

  /** The conditions for a record that must not follow any change of status, including a skip. */
  asItStands(): AppendOptions {
    return { expectedLast: this.position, ...this.unlessSkipped() };
  }

  /** The turns, with the running attempt's text and any parking. Only unfinished ones are copied. */
  async snapshot(): Promise<TurnState<Content>[]> {
    await this.catchUpOutput();
    if (this.#mayBeParked()) {
      const info = await this.inspectAndWake();
      // If the running turn's output has expired meanwhile, only a later record has its text.
      const hasEnded = this.output === undefined && this.current?.state.status === "running";
      if (hasEnded || !this.#skippedIn(info)) {
        await this.catchUp();
        await this.catchUpOutput();
      }
      this.#applyParking(info);
    }
    return Array.from(this.turns.values(), (state) =>
      this.#unfinished.has(state.id) || this.#unsettled.has(state.id) ? this.#shown(state) : state,
    );
  }

  /** Gives a snapshot, and then an event for each change. */
  async *watch(): AsyncGenerator<TurnEvent<Content>, never> {
    yield { type: "snapshot", turns: await this.snapshot() };
    let parking: Following<ChannelInfo> | undefined;
    const changed = new Waiters();
    let records: Following | undefined;
    let output: Following | undefined;
    for (;;) {
      records ??= track(this.#follow(Infinity), changed);
      if (this.output !== undefined) output ??= track(this.#followOutput(this.output, Infinity), changed);
      if (!records.isDone && !output?.isDone && !parking?.isDone) {
        const heartbeat = setTimeout(() => changed.wake(), HEARTBEAT_MS);
        await changed.wait();
        clearTimeout(heartbeat);
      }
      const events: TurnEvent<Content>[] = [];
      if (parking?.isDone) {
        // A failed inspect is made again after the next silence.
        const info = await parking.page.catch(() => undefined);
        if (info) events.push(...this.#applyParking(info));
        parking = undefined;
      } else if (!records.isDone && !output?.isDone && this.#mayBeParked()) {
        parking ??= track(this.inspectAndWake(), changed);
      }
      if (output?.isDone) {
        events.push(...(await this.#applyOutput(output.page)));
        output = undefined;
      }
      if (records.isDone) {
        const page = await records.page;
        this.#checkStart(page);
        for (const message of page.messages) {
          const type = (this.shared?.findMessage(message)?.record ?? decode<ConversationRecord>(message))
            ?.type;
          if (type === "start" || type === "end") {
            // The previous output was closed before this record was written. Its last words may still be
            // on their way, and the watcher must get those first.
            output = undefined;
            events.push(...(await this.catchUpOutput()));
          }
          events.push(...this.apply(message));
        }
        [this.position, this.#generation] = [page.nextAfter, page.generation];
        records = page.isFinished ? track(this.#followLater(), changed) : undefined;
        // That follow may end before every heartbeat, so there would be no silence.
        if (page.isFinished && this.#mayBeParked()) parking ??= track(this.inspectAndWake(), changed);
      }
      yield* events.length ? events : [{ type: "heartbeat" }];
    }
  }

  /** Applies one record of the conversation's channel, unless it has been applied already. */
  apply(message: Message): TurnEvent<Content>[] {
    if (message.position.compare(this.position) <= 0) return [];
    this.position = message.position;
    const known = this.shared?.findMessage(message);
    const record = known?.record ?? decode<ConversationRecord>(message);
    const changed = record ? this.#applyRecord(record, known?.message ?? message, known?.size) : [];
    if (changed.some((state) => state === this.#paused && !state.stopping)) this.#paused = undefined;
    return changed.map((state) => ({ type: "turn", turn: this.#shown(state) }));
  }

  /** Refuses a conversation that has lost records, because its topic's history was shortened. */
  #checkStart(page: Followed): void {
    if (this.position.life || !page.after.seq) return;
    const why = `has lost its start to the history of the topic ${this.topic}; delete it`;
    throw new Refused("BAD_REQUEST", `the conversation ${this.conversation} ${why}`);
  }

  /** Whether a turn is waiting for a worker or running. */
  #mayBeParked(): boolean {
    const turn = this.firstNeeded;
    return turn !== undefined && (turn.state.until ?? 0) <= Date.now();
  }

  /** Also wakes a worker. Only one can end a turn that has started, and none comes once all its records are skipped. */
  async inspectAndWake(): Promise<ChannelInfo> {
    const info = await this.client.inspect(this.conversation, { topic: this.topic, signal: this.signal });
    const hasStarted = this.current !== undefined && this.current.state.status !== "queued";
    if (hasStarted && info.groups.get(DEFAULT)?.committed.compare(this.position) === 0)
      await this.append([JSON.stringify({ type: "wake" })], { expectedLast: this.position }).catch(
        (error) => {
          // The token may only read, or another record may have come first.
          if (!(error instanceof RunnelError)) throw error;
        },
      );
    return info;
  }

  /** The queued turns that an operator has skipped. Readers show them as failed. */
  async #findSkipped(): Promise<TurnState<Content>[]> {
    if (this.current?.state.status !== "queued") return [];
    const info = await this.inspectAndWake();
    if (!this.#skippedIn(info)) await this.catchUp();
    return this.#skippedIn(info) ?? [];
  }

  /**
   * A worker commits a turn's message only after a record has ended the turn, and none has ended these. Gives
   * nothing if that depends on records which have not been applied yet.
   */
  #skippedIn({ groups, last }: ChannelInfo): TurnState<Content>[] | undefined {
    const group = groups.get(DEFAULT);
    if (!group || !last) return [];
    const skipped = [];
    for (const { state, message } of this.#unsettled.values())
      if (message.position.compare(group.committed) <= 0) skipped.push(state);
    for (const { state, message } of this.#unfinished.values()) {
      if (state.status !== "queued" || message.position.compare(group.committed) > 0) break;
      skipped.push(state);
    }
    return skipped.length && last.compare(this.position) > 0 ? undefined : skipped;
  }

  #applyParking(info: ChannelInfo): TurnEvent<Content>[] {
    const [paused, before, wasParked] = [info.groups.get(DEFAULT)?.paused, this.#paused, this.#isParked];
    this.#isParked = paused?.parked ?? false;
    // A shorter suspension may be the end of a postponement, or a worker's pause.
    const isSuspended = paused && paused.suspendedUntilMs > Date.now() + HEARTBEAT_MS;
    this.#paused = this.#isParked || isSuspended ? this.current?.state : undefined;
    let changed = this.#paused === before ? [] : [before, this.#paused];
    if (!changed.length && this.#isParked !== wasParked) changed = [this.#paused];
    for (const skipped of this.#skippedIn(info) ?? []) {
      if (this.#skipped.has(skipped.id)) continue;
      this.#skipped.add(skipped.id);
      changed = [...changed.filter((state) => state !== skipped), skipped];
    }
    return changed.flatMap((state) => (state ? [{ type: "turn", turn: this.#shown(state) }] : []));
  }

  #shown(state: TurnState<Content>): TurnState<Content> {
    if (this.#skipped.has(state.id) && state.status === "queued")
      return { ...state, status: "failed", stopping: false };
    if (state !== this.#paused) return { ...state };
    return this.#isParked ? { ...state, status: "parked" } : { ...state, suspended: true };
  }

  /** Returns the turns that the record has changed. */
  #applyRecord(record: ConversationRecord, message: Message, knownSize?: number): TurnState<Content>[] {
    // Readers show no skip behind a turn that has started, so a stop is final there.
    const isQueued = this.current?.state.status === "queued";
    if (record.type === "message") {
      if (record.checked === true) this.lastChecked = message.position.seq;
      const { id, content = null, interrupt } = record;
      if (typeof id !== "string" || this.turns.has(id)) return [];
      const storedBytes = message.headers.reduce((sum, [, value]) => sum + value.length, message.body.length);
      const size = knownSize ?? sizeOfTurn(content, storedBytes);
      if (size === undefined) return [];
      this.shared?.addMessage({ message, record, size });
      this.#sizeOfMessages += size;
      const earlier = interrupt === true ? [...this.#unfinished.values()] : [];
      const isTentative = isQueued && record.tentative === true;
      const stopped = earlier.flatMap((turn) => this.#stop(turn, "interrupted", isTentative));
      const state: TurnState<Content> = {
        id,
        content: content as Content,
        status: "queued",
        text: "",
        attempt: 0,
        resumed: null,
        until: null,
        stopping: false,
      };
      this.turns.set(id, state);
      this.#unfinished.set(id, { state, message });
      return [...stopped, state];
    }
    if (record.type === "wake") return [];
    if (record.type === "unread") {
      if (!Number.isInteger(record.seq)) return [];
      const unread = [...this.#unsettled.values()].filter((turn) => turn.message.position.seq >= record.seq);
      return unread.map((turn) => this.#settle(turn, turn.stopStatus!));
    }
    if (record.type === "end") {
      if (record.life !== undefined && record.life !== message.position.life) return [];
      const unsettled = this.#unsettled.get(record.id);
      if (unsettled) return [this.#settle(unsettled, "failed")];
    }
    if (record.type === "stop" && !this.#noteStopKey(record.key)) return [];
    let turn = this.#unfinished.get(record.id!);
    if (record.type === "stop" && record.id == null)
      turn = record.unstopped === true ? this.nextToStop : this.current;
    if (!turn) return [];
    switch (record.type) {
      case "stop":
        return this.#stop(turn, "stopped", isQueued && record.tentative === true);
      case "start":
        this.#start(turn.state, record);
        return [turn.state];
      case "end":
        this.#end(turn, record);
        return [turn.state];
      default:
        return [];
    }
  }

  /** Returns false if an earlier stop had this key. */
  #noteStopKey(key: unknown): boolean {
    if (typeof key !== "string") return true;
    if (this.#stopKeys.has(key)) return false;
    this.#stopKeys.add(key);
    if (this.#stopKeys.size > MAX_STOP_KEYS) this.#stopKeys.delete(this.#stopKeys.values().next().value!);
    return true;
  }

  #start(state: TurnState<Content>, { text, epoch }: StartRecord): void {
    Object.assign(state, { status: "running", text, attempt: state.attempt + 1, resumed: null, until: null });
    this.epoch = epoch;
    this.stoppedWhilePostponed = undefined;
    this.output = this.outputOf(epoch);
    this.#outputPosition = undefined;
  }

  #end(turn: Unfinished<Content>, { status, text, resumed, until }: EndRecord): void {
    this.output = undefined;
    Object.assign(turn.state, { status, text, resumed: resumed ?? null, until: until ?? null });
    if (status !== "postponed") this.#finish(turn.state);
    else if (turn.stopStatus) this.#stop(turn, turn.stopStatus);
  }

  /** A turn that is not running ends at once. A running one ends when a worker records its text. */
  #stop(turn: Unfinished<Content>, status: Status, isTentative = false): TurnState<Content>[] {
    if (turn.state.status === "postponed" && !turn.stopStatus)
      this.stoppedWhilePostponed = turn.message.position;
    turn.stopStatus ??= status;
    if (turn.state.status === "running" || isTentative) {
      if (turn.state.status !== "running") {
        this.#unfinished.delete(turn.state.id);
        this.#unsettled.set(turn.state.id, turn);
      }
      if (turn.state.stopping) return [];
      turn.state.stopping = true;
      return [turn.state];
    }
    Object.assign(turn.state, { status: turn.stopStatus, until: null });
    this.#finish(turn.state);
    return [turn.state];
  }

  #settle({ state }: Unfinished<Content>, status: Status): TurnState<Content> {
    Object.assign(state, { status });
    this.#finish(state);
    return state;
  }

  #finish(state: TurnState<Content>): void {
    state.stopping = false;
    this.#unsettled.delete(state.id);
    this.#unfinished.delete(state.id);
    if (this.shared) this.turns.set(state.id, this.shared.shareFinished(state));
  }

  async #applyOutput(follow: Promise<Followed>): Promise<TurnEvent<Content>[]> {
    let page;
    try {
      page = await follow;
    } catch (error) {
      if (!hasCode(error, "NO_SUCH_CHANNEL", "NOT_HELD")) throw error;
      // The output has expired, so a later record has its text.
      this.output = undefined;
      return [];
    }
    [this.#outputPosition, this.#outputGeneration] = [page.nextAfter, page.generation];
    if (page.isFinished) this.output = undefined;
    const { state } = this.current!;
    const records = page.messages.map((message) => decode<OutputRecord>(message));
    const events: TurnEvent<Content>[] = [];
    const resumed = records.find((record) => record?.resumed)?.resumed;
    if (resumed) {
      Object.assign(state, { resumed, text: resumed === "continued" ? state.text : "" });
      events.push({ type: "turn", turn: { ...state } });
    }
    // Only empty records can come before one with `resumed`, so all of this text belongs after it.
    const text = records.map((record) => record?.text ?? "").join("");
    if (text) {
      state.text += text;
      events.push({ type: "text", id: state.id, text });
    }
    return events;
  }

  #follow(wait: number): Promise<Followed> {
    const { topic, signal } = this;
    const after = this.position.life ? this.position : undefined;
    return this.client.follow(this.conversation, {
      after,
      generation: after && this.#generation,
      wait,
      goesOn: wait > 0,
      awaitCreation: wait > 0,
      topic,
      signal,
    });
  }

  /** A follow does not wait at the end of a closed channel, so a watcher has to poll for its deletion. */
  async #followLater(): Promise<Followed> {
    await sleep(HEARTBEAT_MS, undefined, { signal: this.signal });
    return this.#follow(Infinity);
  }

  #followOutput(output: string, wait: number): Promise<Followed> {
    const [topic, after] = [outputTopic(this.topic), this.#outputPosition];
    const generation = after && this.#outputGeneration;
    return this.client.follow(output, {
      after,
      generation,
      wait,
      goesOn: wait > 0,
      topic,
      signal: this.signal,
    });
  }
}

function byAge(one: Unfinished<unknown>, other: Unfinished<unknown>): number {
  return one.message.position.compare(other.message.position);
}

/** Used in place of `Promise.race`, which would keep a callback on the slower follow for every token. */
function track<Page>(page: Promise<Page>, changed: Waiters): Following<Page> {
  const following = { page, isDone: false };
  const finish = () => {
    following.isDone = true;
    changed.wake();
  };
  page.then(finish, finish);
  return following;
}
