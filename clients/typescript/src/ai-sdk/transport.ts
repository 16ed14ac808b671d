/**
 * `useChat`'s transport over a `Conversation`.
 *
 * Its streams say only how long an answer lasts, and how it ends. The text is not in them, since chunks cannot take an
 * answer back after a takeover, nor add another tab's message. `messages` gives all of it, from the stored turns.
 */

import { type ChatTransport, type UIMessage, type UIMessageChunk, generateId } from "ai";

import { Conversation, type ConversationOptions, HttpError, type TurnState } from "../turns/browser.js";
import { contentOf, userMessageOf } from "./content.js";
import { type Asking, answerOf, finishReasonOf } from "./messages.js";
import { Places, isFailed } from "./unsent.js";

type Request = Parameters<ChatTransport<UIMessage>["sendMessages"]>[0];
type Stream = ReadableStreamDefaultController<UIMessageChunk>;

export interface TransportOptions extends Pick<ConversationOptions, "last" | "fetch"> {
  /** Keeps messages, replies and stops through a reload. By default a page's `sessionStorage`, and null for none. */
  storage?: ConversationOptions["storage"] | null;
}

/** The statuses with which a server refuses a message for what it is. */
const BAD_MESSAGE = [400, 413];

export class Transport implements ChatTransport<UIMessage> {
  #conversation: Conversation | undefined;
  /** Why the conversation has closed by itself. */
  #refusal: unknown;
  /** The turns that `useChat` follows, by their ids. */
  readonly #streams = new Map<string, Stream>();
  /** The turns that this page has stopped, which it does not follow to their ends. */
  readonly #stopped = new Set<string>();
  /** A turn's state never changes, so React can tell the unchanged messages by their identity. */
  readonly #shown = new WeakMap<TurnState, UIMessage[]>();

  #places: Places | undefined;
  /** The messages from before a reload that are being sent again. */
  #resent = new Set<string>();
  /** The messages that no repeat could store. */
  readonly #bad = new Set<string>();

  constructor(
    private readonly url: string,
    private readonly options: TransportOptions,
    private readonly onChange: () => void,
  ) {}

  get isOpen(): boolean {
    return this.#conversation !== undefined;
  }

  /** It is opened at its first use, so rendering on a server opens none. */
  get conversation(): Conversation {
    if (this.#conversation) return this.#conversation;
    const storage = this.options.storage === null ? undefined : (this.options.storage ?? pageStorage());
    this.#places = new Places(storage, `runnel-places ${this.url}`);
    const opened: Conversation = new Conversation(this.url, this.onChange, {
      ...this.options,
      storage,
      onStatus: this.onChange,
      onError: (error) => {
        if (opened.connection !== "closed") return console.warn("runnel:", error);
        this.#refusal = error;
      },
    });
    this.#resent = new Set(opened.pending.filter((it) => !isFailed(it)).map(({ id }) => id));
    return (this.#conversation = opened);
  }

  get refusal(): unknown {
    return this.#refusal;
  }

  /** The answers go on without this page. */
  close(): void {
    this.#conversation?.close();
    [this.#conversation, this.#refusal] = [undefined, undefined];
  }

  /** The latest branch, with this page's messages that are on their way or have failed. */
  messages(): UIMessage[] {
    const { turns, pending } = this.#branch();
    return this.#places!.arrange(this.conversation, turns, pending).flatMap((row) =>
      "cursor" in row ? this.#messagesOf(row) : [userMessageOf(row.id, row.content)],
    );
  }

  /** The answers that edits and regenerations have taken off the branch. Their calls have had their effects. */
  replaced(): UIMessage[] {
    const shown = new Set(this.#branch().turns);
    return this.conversation.turns.flatMap((turn) =>
      shown.has(turn) ? [] : this.#messagesOf(turn).slice(1),
    );
  }

  /** Whether the turn is stopping, or this page owes it a stop. */
  isStopping(turn: TurnState): boolean {
    const { conversation } = this;
    return (
      turn.stopping ||
      this.#stopped.has(turn.id) ||
      (conversation.pendingReply(turn) === undefined && !conversation.canReply(turn, true))
    );
  }

  /** Whether an answer is on its way that no stream follows. */
  get isBehind(): boolean {
    return !this.#streams.size && this.#busyIds().length > 0;
  }

  get isFollowing(): boolean {
    return this.#streams.size > 0;
  }

  async sendMessages({ messages, trigger, body, headers }: Request) {
    const [message, { conversation }] = [messages.at(-1), this];
    if (this.#refusal) throw this.#refusal;
    if (message?.role !== "user") throw new TypeError("only a user's message can be sent");
    if (headers) throw new TypeError("give headers through the option `fetch`");
    const old = conversation.turns.find(({ id }) => id === message.id);
    const unsent = conversation.pending.find(({ id }) => id === message.id);
    // A repeat of a message that has failed keeps its id, since the first may have arrived.
    const isRepeat =
      unsent?.status === "failed" &&
      trigger === "regenerate-message" &&
      JSON.stringify(userMessageOf(unsent.id, unsent.content)) === JSON.stringify(message);
    const same = isRepeat ? unsent : old && this.#shown.get(old)?.[0] === message ? old : undefined;
    const content = same && body === undefined ? same.content : contentOf(message, body);
    const id = (old || unsent) && !isRepeat ? generateId() : message.id;
    const replaced = old ?? (isRepeat ? undefined : unsent);
    const earlierIds = new Set(messages.slice(0, -1).map((it) => it.id));
    let parent = (old ?? unsent)?.parent;
    if (replaced && parent === undefined)
      parent = conversation.turns.findLast((it) => earlierIds.has(it.id))?.id ?? null;
    // An edit that has failed is shown after the turns that it is to replace.
    const keptIds =
      unsent?.status === "failed" && unsent.parent !== undefined
        ? new Set(unsent.parent === null ? [] : conversation.branch(unsent.parent).map((it) => it.id))
        : earlierIds;

    for (const it of conversation.pending.filter(isFailed))
      if (it.id !== id && (it === replaced || this.#bad.delete(it.id))) conversation.discard(it.id);
    // An approval that has not left the page must not arrive before the message that takes it back.
    const heldBack = conversation.pendingReplies.filter(({ status }) => status === "unsent");
    if (conversation.connection === "connecting")
      this.stop((it) => heldBack.some((reply) => reply.id === it)).catch(ignore);
    // The new turn would be queued behind those that it replaces, which the page no longer shows.
    if (parent !== undefined) this.stop((it) => !keptIds.has(it)).catch(ignore);
    // As in the SDK, a new message takes the place of an approval that is open, unless the message is refused.
    const waiting = conversation.turns.find((turn) => this.#isWaiting(turn));
    if (waiting) this.#stopped.add(waiting.id);
    this.#stopped.delete(id);
    const sending = conversation.send(content, id, parent);
    const stream = this.#follow(id);
    try {
      await sending;
    } catch (error) {
      this.#streams.delete(id);
      if (error instanceof HttpError && BAD_MESSAGE.includes(error.status)) this.#bad.add(id);
      if (waiting) this.#stopped.delete(waiting.id);
      throw error;
    }
    if (waiting) this.stop((it) => it === waiting.id).catch(ignore);
    return stream;
  }

  async reconnectToStream() {
    const id = this.#streams.size ? undefined : this.#busyIds()[0];
    return id === undefined ? null : this.#follow(id);
  }

  /** Stops the turns that are unfinished or on their way, wherever they run. */
  async stop(isMeant: (id: string) => boolean = () => true): Promise<void> {
    const conversation = this.#conversation;
    if (!conversation) return;
    const ids = [
      // After a reload, a reply may be known before its turn is.
      ...conversation.pendingReplies.filter(
        ({ id, status }) =>
          (status === "unsent" || status === "sending") && !conversation.turns.some((it) => it.id === id),
      ),
      ...conversation.turns.filter(({ ended_at }) => ended_at === null),
      ...conversation.pending.filter(({ status }) => status !== "failed"),
    ].map(({ id }) => id);
    // The later ones come first, or they would begin in between.
    const stops = ids
      .filter(isMeant)
      .reverse()
      .map(async (id) => {
        this.#stopped.add(id);
        await conversation.stop(id).catch((error) => {
          this.#stopped.delete(id);
          throw error;
        });
      });
    await Promise.all(stops);
  }

  /** Ends the streams whose answers have ended, wait for a person, or are no longer shown. */
  endStreams(): void {
    const [busy, { turns, pending }] = [this.#busyIds(), this.conversation];
    for (const [id, stream] of this.#streams) {
      // `sendMessages` throws a failed message's error.
      if (busy.includes(id) || pending.some((it) => it.id === id && it.status === "failed")) continue;
      const turn = turns.find((it) => it.id === id);
      if (turn?.status === "failed")
        stream.enqueue({ type: "error", errorText: turn.error?.message ?? "the answer has failed" });
      else if (turn?.status === "completed")
        stream.enqueue({ type: "finish", finishReason: finishReasonOf(turn) ?? "stop" });
      else if (turn?.status === "waiting") stream.enqueue({ type: "finish", finishReason: "tool-calls" });
      if (this.#refusal) stream.error(this.#refusal);
      else stream.close();
      this.#streams.delete(id);
    }
  }

  /** An edit may cross another tab's message. Nobody sees that turn then, so nobody would answer what it asks. */
  stopHiddenWait(): void {
    const { current } = this.conversation;
    if (this.isFollowing && current && this.#isWaiting(current) && !this.#branch().turns.includes(current))
      this.stop((id) => id === current.id).catch(ignore);
  }

  /** A message takes the place of an open approval also if a reload has come between. */
  stopOvertakenWait(): void {
    const { turns, current } = this.conversation;
    if (!this.#resent.size) return;
    const arrived = turns.filter(({ id }) => this.#resent.delete(id));
    if (current && this.#isWaiting(current) && arrived.some(({ status }) => status === "queued"))
      this.stop((id) => id === current.id).catch(ignore);
  }

  /** Forgets the streams that `useChat` has aborted. */
  dropStreams(): void {
    this.#streams.clear();
  }

  #follow(id: string): ReadableStream<UIMessageChunk> {
    let own: Stream;
    return new ReadableStream(
      {
        start: (stream) => void this.#streams.set(id, (own = stream)),
        // `useChat` has set its status for the request by now.
        pull: this.onChange,
        cancel: () => void (this.#streams.get(id) === own && this.#streams.delete(id)),
      },
      { highWaterMark: 0 },
    );
  }

  /** An edit that has failed replaces nothing. */
  #branch(): Pick<Conversation, "turns" | "pending"> {
    const { conversation } = this;
    const pending = conversation.pending.filter((it) => !isFailed(it));
    const edit = pending.findLastIndex(({ parent }) => parent !== undefined);
    const parent = pending[edit]?.parent;
    return {
      turns: parent === null ? [] : conversation.branch(parent),
      pending: pending.slice(Math.max(edit, 0)),
    };
  }

  /** None of the branch's turns is busy while one waits for the user, since the others are queued behind it. */
  #busyIds(): string[] {
    const { turns, pending } = this.#branch();
    if (this.conversation.connection === "closed" || turns.some((turn) => this.#isWaiting(turn))) return [];
    return [...turns.filter(({ ended_at }) => ended_at === null), ...pending].flatMap(({ id }) =>
      this.#stopped.has(id) ? [] : [id],
    );
  }

  #isWaiting(turn: TurnState): boolean {
    const isOpen = turn.status === "waiting" && !this.#stopped.has(turn.id);
    return isOpen && this.conversation.pendingReply(turn) === undefined;
  }

  /** A reply stays in a page that is not connected, so the question is still open there. */
  #askingOf(turn: TurnState): Asking {
    const { conversation } = this;
    if (
      conversation.connection === "connecting" &&
      conversation.canReply(turn, true) &&
      !this.isStopping(turn)
    )
      return {};
    return { reply: conversation.pendingReply(turn), isStopped: this.isStopping(turn) };
  }

  #messagesOf(turn: TurnState): UIMessage[] {
    const known = this.#shown.get(turn);
    // A waiting turn shows this page's reply too.
    if (known && !turn.wait) return known;
    const answer = answerOf(turn, this.#askingOf(turn));
    const messages = [known?.[0] ?? userMessageOf(turn.id, turn.content), ...(answer ? [answer] : [])];
    this.#shown.set(turn, messages);
    return messages;
  }
}

/** Gives nothing outside a page, or if the browser refuses. */
function pageStorage(): ConversationOptions["storage"] {
  try {
    return "document" in globalThis
      ? (globalThis as { sessionStorage?: ConversationOptions["storage"] }).sessionStorage
      : undefined;
  } catch {
    return undefined;
  }
}

function ignore(): void {}
