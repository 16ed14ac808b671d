/**
 * Reads and writes one conversation from a browser, through the HTTP routes that docs/reference/turns-reference.md describes.
 *
 * This module imports nothing, so a page can load it as it is. Its source is the TypeScript client's
 * `src/turns/browser.ts`, and the Python client ships a compiled copy.
 */

export type Status =
  | "queued"
  | "running"
  | "postponed"
  | "waiting"
  | "parked"
  | "completed"
  | "stopped"
  | "interrupted"
  | "failed";

/** A piece of an answer, such as text, reasoning, a tool's call or its result. The handler chooses its fields. */
export interface Part {
  type: string;
  text?: string;
  [field: string]: unknown;
}

/** One message and its answer, as watchers see them. */
export interface TurnState<Content = unknown> {
  id: string;
  /** The id of the turn that it follows. */
  parent: string | null;
  /** Names the turn for `before`. */
  cursor: string;
  content: Content;
  status: Status;
  /** The answer so far, and the text of those of its parts whose type is "text". */
  parts: Part[];
  text: string;
  /** How many times a handler has been started for this turn. */
  attempt: number;
  /** What the latest attempt did with the text of the earlier ones. */
  resumed: "continued" | "restarted" | null;
  /** When a postponed or waiting turn is due, in milliseconds since the Unix epoch. */
  until: number | null;
  /** Whether the turn has been stopped or interrupted, and has yet to end. */
  stopping: boolean;
  /** Present only on the turn at which an operator has suspended the conversation. */
  suspended?: true;
  /** What a waiting turn asks. */
  wait: { name: string; prompt: unknown } | null;
  /** By the names of the turn's waits. One that has timed out has null. */
  replies: Record<string, unknown>;
  usage: Record<string, number>;
  /** Why it has failed. */
  error: { code: string; message: string } | null;
  /** When it was sent, was first started and ended, in milliseconds since the Unix epoch. */
  created_at: number;
  started_at: number | null;
  ended_at: number | null;
}

/** Consecutive turns, oldest first, and whether there may be earlier ones. */
export interface TurnPage<Content = unknown> {
  turns: TurnState<Content>[];
  more: boolean;
}

/** A message of this page that is not among its turns yet. */
export interface PendingMessage<Content = unknown> {
  id: string;
  content: Content;
  parent?: string | null;
  /** A message that has `failed` stays until it is sent again with its id, or discarded. */
  status: "sending" | "sent" | "failed";
  /** Why it has failed. */
  error?: string;
}

export type TurnEvent<Content = unknown> =
  | { type: "snapshot"; turns: TurnState<Content>[]; more?: true; resumes?: true; first?: number }
  | { type: "turn"; turn: TurnState<Content> }
  | { type: "text"; id: string; text: string; index?: number; part?: Part }
  | { type: "part"; id: string; index: number; part: Part }
  | { type: "heartbeat" }
  | { type: "reconnect" };

export interface ConversationOptions {
  // This gains that a page opens as quickly with 5,000 turns as with 5. It is off because the page must then
  // offer `loadEarlier`. Turn it on for conversations that grow long (journal 1761).
  /** Loads only so many of the latest turns at first. */
  last?: number;
  /** Is called when `pending`, `pendingReply` or `connection` has changed. */
  onStatus?: () => void;
  // This gains that a reload loses no message that was on its way. It is off because it leaves users' text in
  // the browser, and sends it for whoever has the tab next. Turn it on in a chat (journal 1380).
  /** Keeps `pending` through a reload, after which the messages are sent again. Pass `sessionStorage`. */
  storage?: { getItem(key: string): string | null; setItem(key: string, value: string): void };
  /** Makes the requests. Pass your own to add an `Authorization` header, for example. */
  fetch?: (url: string, init: RequestInit) => Promise<Response>;
  /** Hears why watching was interrupted. It starts again, unless this is an `HttpError` that `isFinal`. */
  onError?: (error: unknown) => void;
}

/** Servers send a heartbeat every 2 s, so one that is silent for this long has frozen or is out of reach. */
const SILENCE_MS = 5_000;
const FIRST_PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 2_000;
/** A message or a stop is repeated for this long before its failure is reported. */
const REPEAT_FOR_MS = 30_000;
/** A page cannot see an upload's progress, so each attempt has time for its body at this speed, 128 kbit/s. */
const SLOWEST_BYTES_PER_MS = 16;
/** A stop waits this long for a message that is on its way, since it may be meant for that message's turn. */
const STOP_WAIT_MS = 1_000;
/** A hidden tab that has given up its connection loads the conversation this often. */
const HIDDEN_POLL_MS = 10_000;
const UNFINISHED: readonly Status[] = ["queued", "running", "postponed", "waiting", "parked"];

/** The server answered with an error. A message that was rejected because a turn is unfinished gets 409. */
export class HttpError extends Error {
  override readonly name = "HttpError";

  constructor(
    readonly status: number,
    message: string,
    /** How long the server has asked its callers to wait, in `Retry-After`. */
    readonly retryAfterMs = 0,
  ) {
    super(message);
  }

  /** Whether the request itself is at fault, so that repeating it would not help. */
  get isFinal(): boolean {
    return this.status < 500 && this.status !== 408 && this.status !== 429;
  }
}

/**
 * A message, a stop or a reply has failed, but one of its attempts got no clear answer, and may have taken effect or may
 * still do so. To find out about a message, send it again with this `id`. `cause` is the last attempt's error.
 */
export class UnknownOutcome extends Error {
  override readonly name = "UnknownOutcome";

  constructor(
    readonly id: string,
    cause: unknown,
  ) {
    super("the request may have taken effect, or may still do so", { cause });
  }
}

/** On the wire, an answer that is only plain text has no `parts`. */
export function withParts<Content>(turn: TurnState<Content>): TurnState<Content> {
  return turn.parts ? turn : { ...turn, parts: turn.text ? [{ type: "text", text: turn.text }] : [] };
}

/** Without an index, the part is plain text, which extends the last part if that is plain too. */
function addPart(parts: Part[], part: Part, index?: number): Part[] {
  const last = parts[parts.length - 1];
  index ??= parts.length - Number(last?.type === "text" && Object.keys(last).length === 2);
  const [added, old] = [[...parts], parts[index]];
  added[index] = old ? { ...old, text: old.text! + part.text! } : part;
  return added;
}

/** Returns the turns after an event. It changes none of its arguments, and reuses the unchanged turns. */
export function applyEvent<Content>(
  turns: TurnState<Content>[],
  event: TurnEvent<Content>,
): TurnState<Content>[] {
  switch (event.type) {
    case "snapshot": {
      const kept = event.resumes ? turns.findIndex(({ cursor }) => cursor === event.turns[0]?.cursor) : 0;
      const isHeld = ({ cursor }: TurnState<Content>) =>
        !event.first || Number(cursor.split("-")[2]) >= event.first;
      return [...turns.slice(0, kept).filter(isHeld), ...event.turns.map(withParts)];
    }
    case "turn":
      if (!turns.some(({ id }) => id === event.turn.id)) return [...turns, withParts(event.turn)];
      return turns.map((turn) => (turn.id === event.turn.id ? withParts(event.turn) : turn));
    case "text":
    case "part": {
      const text = event.type === "text" ? event.text : "";
      const part = event.part ?? { type: "text", text };
      return turns.map((turn) =>
        turn.id === event.id
          ? { ...turn, text: turn.text + text, parts: addPart(turn.parts, part, event.index) }
          : turn,
      );
    }
    default:
      return turns;
  }
}

/** Watches a conversation until it is closed, and reconnects whenever its server fails. */
export class Conversation<Content = unknown> {
  /** The turns, oldest first. Each change makes a new array. */
  turns: TurnState<Content>[] = [];
  /** Whether `loadEarlier` may find turns before the first of `turns`. */
  hasEarlier = false;
  /** This page's messages that are not among the turns yet, oldest first. Each change makes a new array. */
  pending: PendingMessage<Content>[] = [];
  /** Until it is "connected", `turns` may be incomplete. It is "closed" after `close`, or a final error. */
  connection: "connecting" | "connected" | "closed" = "connecting";
  readonly #url: string;
  readonly #onChange: (turns: TurnState<Content>[]) => void;
  readonly #options: ConversationOptions;
  readonly #fetch: NonNullable<ConversationOptions["fetch"]>;
  #stream: AbortController | undefined;
  /** Counts the snapshots that may stand for a trim. Earlier turns that were read before one may no longer be stored. */
  #possibleTrims = 0;
  /** Requests are made one after another, so that they keep their order through retries. */
  #lastRequest: Promise<unknown> = Promise.resolve();
  /** The end of this page's latest stop of each turn, by the turn's id. */
  readonly #stops = new Map<string | undefined, Promise<void>>();
  /** The routes and ids of the requests that have had an attempt with an unknown outcome, and no success. */
  readonly #inDoubt = new Set<string>();
  /** The id of the latest message, unless that was refused. */
  #lastSent: string | undefined;
  /** The parents that this page's messages have named, so that an edit which is sent again stays an edit. */
  readonly #parents = new Map<string, string | null | undefined>();
  /** This page's replies, from when they are made unless they fail, by their turns' cursors and their waits' names. */
  readonly #replies = new Map<string, { value: unknown; made: Promise<void> }>();

  /**
   * @param url The conversation's address, such as `/chat/42`.
   * @param onChange Is called with all the turns when they have loaded, and after each change.
   */
  constructor(
    url: string,
    onChange: (turns: TurnState<Content>[]) => void,
    options: ConversationOptions = {},
  ) {
    this.#url = url;
    this.#onChange = onChange;
    this.#fetch = options.fetch ?? ((url, init) => fetch(url, init));
    this.#options = options;
    this.pending = JSON.parse(options.storage?.getItem(`runnel ${url}`) ?? "[]");
    for (const { id, content, status, parent } of this.pending) {
      // An attempt from before the reload may have been stored.
      this.#inDoubt.add(`messages ${id}`);
      this.#parents.set(id, parent);
      // A failure shows in `pending`.
      if (status === "sending") this.send(content, id, parent).catch(() => {});
    }
    void this.#watch(options.onError ?? ((error) => console.warn("runnel:", error)));
  }

  /** The oldest unfinished turn. */
  get current(): TurnState<Content> | undefined {
    return this.turns.find(({ status }) => UNFINISHED.includes(status));
  }

  /** A turn, by default the latest, after those of its ancestors that are loaded. Edited turns are not among them. */
  branch(id = this.turns[this.turns.length - 1]?.id): TurnState<Content>[] {
    let wanted: string | null | undefined = id;
    return [...this.turns]
      .reverse()
      .filter((turn) => turn.id === wanted && ((wanted = turn.parent), true))
      .reverse();
  }

  /** Puts so many earlier turns, 100 at most, in front of `turns`. */
  async loadEarlier(count = 50): Promise<void> {
    const cursor = this.turns[0]?.cursor;
    if (!this.hasEarlier || !cursor) return;
    const possibleTrims = this.#possibleTrims;
    const response = await this.#request(`turns?before=${cursor}&last=${count}`, {
      signal: AbortSignal.timeout(REPEAT_FOR_MS),
    });
    const { turns, more } = (await response.json()) as TurnPage<Content>;
    // Another call or a new snapshot may have come first.
    if (this.turns[0]?.cursor !== cursor || this.#isClosed) return;
    if (this.#possibleTrims !== possibleTrims) return this.loadEarlier(count);
    [this.turns, this.hasEarlier] = [[...turns, ...this.turns], more];
    this.#onChange(this.turns);
  }

  /** Sends a message in place of a turn's. Without new content, that regenerates its answer. */
  edit(turn: TurnState<Content>, content = turn.content): Promise<string> {
    return this.send(content, undefined, turn.parent);
  }

  /**
   * Answers what a waiting turn asks. It gets 409 if the turn has had another reply, or waits no longer. Replies to one
   * question keep their order, so the first counts.
   */
  async reply(turn: TurnState<Content>, value: unknown): Promise<void> {
    const { id, cursor, wait } = turn;
    if (!wait) throw new HttpError(409, "the turn is not waiting");
    const [body, key] = [JSON.stringify({ id, name: wait.name, value }), `${cursor} ${wait.name}`];
    const post = () => this.#post("reply", id, body, (status) => status === 204);
    const earlier = this.#replies.get(key)?.made;
    if (earlier) return earlier.then(post, () => this.reply(turn, value));
    // A message that is held up must not let the wait time out, but an earlier stop of its turn comes first.
    const stop = this.#stops.get(id) ?? Promise.resolve();
    const made = this.#inOrder(0, () => stop.then(post)).catch((error: unknown) => {
      this.#replies.delete(key);
      this.#tellStatus();
      throw error;
    });
    this.#replies.set(key, { value, made });
    this.#tellStatus();
    return made;
  }

  /** This page's reply to what a turn is still seen to ask, or `undefined`. */
  pendingReply({ cursor, wait }: TurnState<Content>): unknown {
    return wait ? this.#replies.get(`${cursor} ${wait.name}`)?.value : undefined;
  }

  /**
   * Sends a message, and answers with its turn's id. It is stored once, however often it is repeated. An
   * `HttpError` means that it was not stored, and an `UnknownOutcome` that it may be.
   */
  async send(content: Content, id: string = randomId(), parent?: string | null): Promise<string> {
    if (parent === undefined) parent = this.#parents.get(id);
    else this.#parents.set(id, parent);
    const before = this.#lastSent;
    this.#lastSent = id;
    const message = parent === undefined ? { id, content } : { id, content, parent };
    try {
      const body = JSON.stringify(message);
      this.#setPending(id, { ...message, status: "sending" });
      await this.#inOrder(Infinity, () =>
        this.#post("messages", id, body, (_, answer) => fieldOf(answer, "id") === id),
      );
    } catch (error) {
      if (!(error instanceof UnknownOutcome) && this.#lastSent === id) this.#lastSent = before;
      if (this.#isPending(id))
        this.#setPending(id, { ...message, status: "failed", error: (error as Error).message });
      throw error;
    }
    if (this.#isPending(id)) this.#setPending(id, { ...message, status: "sent" });
    return id;
  }

  /** Takes a message out of `pending`. That does not call back one which is on its way. */
  discard(id: string): void {
    this.#setPending(id, undefined);
  }

  /**
   * Stops a turn, by default the oldest unfinished one that is not stopping already. If this reader sees no
   * unfinished turn, or has not seen its own last message yet, it may be behind, so the server chooses. A copy that
   * arrives late stops no other. A message that is held up, as by a rate limit, does not hold up the stop of a turn
   * that this reader sees.
   */
  async stop(id?: string): Promise<void> {
    const isBehind = this.#lastSent !== undefined && !this.turns.some((turn) => turn.id === this.#lastSent);
    const unstopped = this.turns.find(({ status, stopping }) => UNFINISHED.includes(status) && !stopping);
    const seen = (id === undefined ? unstopped : this.turns.find((turn) => turn.id === id))?.id;
    id ??= isBehind ? undefined : (unstopped ?? this.current)?.id;
    const patienceMs = seen === undefined ? Infinity : seen === id ? 0 : STOP_WAIT_MS;
    const made = this.#inOrder(patienceMs, (isOvertaking) => {
      // A stop that overtakes a message must name its turn, or it might end that message's instead.
      const named = isOvertaking ? seen : id;
      const key = named ?? randomId();
      const body = JSON.stringify(named === undefined ? { key } : { id: named });
      return this.#post("stop", key, body, (status) => status === 204);
    });
    this.#stops.set(
      id ?? seen,
      made.catch(() => {}),
    );
    await made;
  }

  /** Stops watching. The answers go on without this reader. */
  close(): void {
    this.#setConnection("closed");
    this.#stream?.abort();
  }

  get #isClosed(): boolean {
    return this.connection === "closed";
  }

  #isPending(id: string): boolean {
    return this.pending.some((message) => message.id === id);
  }

  /** Replaces, adds or removes a pending message. */
  #setPending(id: string, message: PendingMessage<Content> | undefined): void {
    const put = message && !this.turns.some((turn) => turn.id === id) ? [message] : [];
    if (this.#isPending(id)) this.pending = this.pending.flatMap((old) => (old.id === id ? put : [old]));
    else this.pending = [...this.pending, ...put];
    // A request that ends after `close` must not overwrite what a newer `Conversation` has stored.
    const storage =
      this.#isClosed && message && message.status !== "sending" ? undefined : this.#options.storage;
    try {
      const unsent = this.pending.filter(({ status }) => status !== "sent");
      storage?.setItem(`runnel ${this.#url}`, JSON.stringify(unsent));
    } catch (error) {
      // A full storage must not keep a message from being sent.
      console.warn("runnel: a reload would lose the pending messages:", error);
    }
    this.#tellStatus();
  }

  #setConnection(state: Conversation["connection"]): void {
    if (this.#isClosed || this.connection === state) return;
    this.connection = state;
    this.#tellStatus();
  }

  /** It comes later, so that the callback never runs inside the constructor or breaks a request. */
  #tellStatus(): void {
    queueMicrotask(() => this.#options.onStatus?.());
  }

  async #watch(onError: (error: unknown) => void) {
    for (let failures = 0; !this.#isClosed; await pause(failures++)) {
      try {
        let isRenewal = false;
        for await (const events of this.#readEvents()) {
          failures = 0;
          isRenewal = events[events.length - 1]?.type === "reconnect";
          const before = this.turns;
          this.turns = events.reduce(applyEvent, before);
          for (const event of events) {
            if (event.type !== "snapshot") continue;
            if (!event.resumes) this.hasEarlier = !!event.more;
            if (!event.resumes || event.first) this.#possibleTrims++;
          }
          this.#setConnection("connected");
          // A message that was sent and is not in a new snapshot is either about to follow, or has been deleted.
          const isNew = events[0]?.type === "snapshot";
          for (const { id, status } of this.pending)
            if ((isNew && status === "sent") || this.turns.some((turn) => turn.id === id)) this.discard(id);
          if (this.turns !== before) this.#onChange(this.turns);
          if (mustYieldConnection(this.#url)) break;
        }
        if (mustYieldConnection(this.#url)) await shownOrAfter(HIDDEN_POLL_MS);
        else if (!isRenewal) this.#setConnection("connecting");
      } catch (error) {
        if (this.#isClosed) return;
        this.#setConnection(error instanceof HttpError && error.isFinal ? "closed" : "connecting");
        onError(error);
        if (this.#isClosed) return;
        await sleep(Math.min(retryAfterOf(error), REPEAT_FOR_MS));
      }
    }
  }

  /** Gives the events of one connection, in the batches in which they arrive. */
  async *#readEvents(): AsyncGenerator<TurnEvent<Content>[], void> {
    const connection = (this.#stream = new AbortController());
    const giveUp = () => connection.abort(new Error("the server has been silent for too long"));
    let watchdog = setTimeout(giveUp, SILENCE_MS);
    try {
      // The turns before this one are finished, so they need not be sent again.
      const [from, { last }] = [(this.current ?? this.turns[this.turns.length - 1])?.cursor, this.#options];
      const query = [from && `from=${from}`, last && `last=${last}`].filter(Boolean).join("&");
      const response = await this.#request(query ? `events?${query}` : "events", {
        signal: connection.signal,
      });
      const [reader, decoder] = [response.body!.getReader(), new TextDecoder()];
      let [partialLine, hasEvents] = ["", false];
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        clearTimeout(watchdog);
        watchdog = setTimeout(giveUp, SILENCE_MS);
        const lines = decoder.decode(chunk.value, { stream: true }).split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop()!;
        const data = lines.filter((line) => line.startsWith("data:"));
        hasEvents ||= data.length > 0;
        if (data.length) yield data.map((line) => JSON.parse(line.slice(5)));
      }
      if (!hasEvents) throw new Error(notFromRoutes(response));
    } finally {
      clearTimeout(watchdog);
      connection.abort();
    }
  }

  /** Makes a request once all earlier ones have ended, or overtakes them after `patienceMs`. */
  #inOrder(patienceMs: number, request: (isOvertaking: boolean) => Promise<void>): Promise<void> {
    const earlier = this.#lastRequest;
    const waits = [earlier.then(() => false)];
    if (patienceMs < Infinity) waits.push(sleep(patienceMs).then(() => true));
    const made = Promise.race(waits).then(request);
    this.#lastRequest = made.catch(() => {}).then(() => earlier);
    return made;
  }

  /** `isReceipt` tells the route's own answer from another success, such as a login page after a redirect. */
  async #post(
    route: string,
    id: string,
    body: string,
    isReceipt: (status: number, body: string) => boolean,
  ): Promise<void> {
    const request = `${route} ${id}`;
    const init = { method: "POST", headers: { "Content-Type": "application/json" }, body };
    const uploadMs = Math.floor(new TextEncoder().encode(body).length / SLOWEST_BYTES_PER_MS);
    const deadline = performance.now() + REPEAT_FOR_MS + uploadMs;
    for (let failures = 0; ; await pause(failures++)) {
      try {
        const signal = AbortSignal.timeout(SILENCE_MS + uploadMs);
        const response = await this.#request(route, { ...init, signal });
        if (!isReceipt(response.status, await response.text())) {
          // A 202 is the route's own, so its body was cut short or changed on the way.
          if (response.status === 202) throw new Error("the server's receipt could not be read");
          throw new HttpError(response.status, notFromRoutes(response));
        }
        this.#inDoubt.delete(request);
        return;
      } catch (error) {
        const isRefusal = error instanceof HttpError && error.status < 500;
        if (!isRefusal) this.#inDoubt.add(request);
        // A refusal speaks only for its own attempt. An earlier one may still be waiting in a frozen server.
        if ((isRefusal && error.isFinal) || performance.now() + retryAfterOf(error) > deadline)
          throw this.#inDoubt.has(request) ? new UnknownOutcome(id, error) : error;
        await sleep(retryAfterOf(error));
      }
    }
  }

  async #request(route: string, init: RequestInit): Promise<Response> {
    // A browser's `fetch` throws if it is called as a method of another object.
    const request = this.#fetch;
    const response = await request(`${this.#url}/${route}`, init);
    if (response.ok) return response;
    const body = await response.text();
    const detail = fieldOf(body, "detail");
    const message = typeof detail === "string" ? detail : body || `the server answered ${response.status}`;
    throw new HttpError(response.status, message, retryAfterIn(response));
  }
}

/** The package is compiled without the DOM's types. Outside a page there is no `document`. */
const { document } = globalThis as { document?: EventTarget & { hidden: boolean; baseURI: string } };

/** Over HTTP/1.1 all of a browser's tabs share six connections to a host, so hidden tabs must not keep theirs. */
function mustYieldConnection(url: string): boolean {
  if (!document?.hidden) return false;
  const root = new URL("/", new URL(url, document.baseURI)).href;
  // What came from the cache names no protocol, so only a request that names a later one settles it.
  const requests = performance.getEntries() as { name: string; nextHopProtocol?: string }[];
  return !requests.some((it) => it.name.startsWith(root) && /^h[23]/.test(it.nextHopProtocol ?? ""));
}

async function shownOrAfter(ms: number): Promise<void> {
  const waiting = new AbortController();
  await new Promise((resolve) => {
    document?.addEventListener("visibilitychange", resolve, { signal: waiting.signal });
    setTimeout(resolve, ms);
  });
  waiting.abort();
}

function notFromRoutes({ url }: Response): string {
  return `the answer from ${url || "the server"} is not the conversation's, and may be a login page`;
}

/** The header has either seconds or a date. */
function retryAfterIn({ headers }: Response): number {
  const value = headers.get("Retry-After") ?? "";
  return Math.max(/^\d+$/.test(value) ? Number(value) * 1000 : Date.parse(value) - Date.now(), 0) || 0;
}

function retryAfterOf(error: unknown): number {
  return error instanceof HttpError ? error.retryAfterMs : 0;
}

function fieldOf(body: string, name: string): unknown {
  try {
    return JSON.parse(body)[name];
  } catch {
    return undefined;
  }
}

/** Backs off exponentially, with jitter, so that a failed server's readers do not all return together. */
function pause(failures: number): Promise<void> {
  const longest = Math.min(FIRST_PAUSE_MS * 2 ** failures, LONGEST_PAUSE_MS);
  return sleep(longest * (0.5 + Math.random() / 2));
}

function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** `crypto.randomUUID` is missing from pages that are served without TLS. */
function randomId(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
