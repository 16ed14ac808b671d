/**
 * `useChat`'s transport over a `Conversation`.
 *
 * Its streams say only how long an answer lasts, and how it ends. The text is not in them, since chunks cannot take an
 * answer back after a takeover, nor add another tab's message. `messages` gives all of it, from the stored turns.
 */

import { type ChatTransport, type UIMessage, type UIMessageChunk, generateId } from "ai";

import { Conversation, type ConversationOptions, type TurnState } from "../turns/browser.js";
import { contentOf, userMessageOf } from "./content.js";
import { answerOf } from "./messages.js";

type Request = Parameters<ChatTransport<UIMessage>["sendMessages"]>[0];
type Stream = ReadableStreamDefaultController<UIMessageChunk>;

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

  constructor(
    private readonly url: string,
    private readonly options: Pick<ConversationOptions, "last" | "storage" | "fetch">,
    private readonly onChange: () => void,
  ) {}

  get isOpen(): boolean {
    return this.#conversation !== undefined;
  }

  /** It is opened at its first use, so rendering on a server opens none. */
  get conversation(): Conversation {
    if (this.#conversation) return this.#conversation;
    const opened: Conversation = new Conversation(this.url, this.onChange, {
      ...this.options,
      onStatus: this.onChange,
      onError: (error) => {
        if (opened.connection !== "closed") return console.warn("runnel:", error);
        this.#refusal = error;
      },
    });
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

  /** The latest branch, with this page's messages that are on their way. */
  messages(): UIMessage[] {
    const { turns, pending } = this.#branch();
    return [
      ...turns.flatMap((turn) => this.#messagesOf(turn)),
      ...pending.map(({ id, content }) => userMessageOf(id, content)),
    ];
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
    const isUnchanged = old && this.#shown.get(old)?.[0] === message && body === undefined;
    const content = isUnchanged ? old.content : contentOf(message, body);
    // A repeat of a message that has failed keeps its id, since the first may have arrived.
    const isRepeat = unsent?.status === "failed" && trigger === "regenerate-message";
    const id = (old || unsent) && !isRepeat ? generateId() : message.id;
    const replaced = old ?? (isRepeat ? undefined : unsent);
    const earlierIds = new Set(messages.slice(0, -1).map((it) => it.id));
    let parent = replaced?.parent;
    if (replaced && parent === undefined)
      parent = conversation.turns.findLast((it) => earlierIds.has(it.id))?.id ?? null;

    for (const it of conversation.pending)
      if (it.status === "failed" && it.id !== id) conversation.discard(it.id);
    // The new turn would be queued behind those that it replaces, which the page no longer shows.
    if (replaced) this.stop((it) => !earlierIds.has(it)).catch(ignore);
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
      else if (turn?.status === "completed") stream.enqueue({ type: "finish", finishReason: "stop" });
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

  #branch(): Pick<Conversation, "turns" | "pending"> {
    const { conversation } = this;
    const { pending } = conversation;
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
    return [
      ...turns.filter(({ ended_at }) => ended_at === null),
      ...pending.filter(({ status }) => status !== "failed"),
    ].flatMap(({ id }) => (this.#stopped.has(id) ? [] : [id]));
  }

  #isWaiting(turn: TurnState): boolean {
    const isOpen = turn.status === "waiting" && !this.#stopped.has(turn.id);
    return isOpen && this.conversation.pendingReply(turn) === undefined;
  }

  #messagesOf(turn: TurnState): UIMessage[] {
    const known = this.#shown.get(turn);
    // A waiting turn shows this page's reply too.
    if (known && !turn.wait) return known;
    const answer = answerOf(turn, this.conversation.pendingReply(turn));
    const messages = [known?.[0] ?? userMessageOf(turn.id, turn.content), ...(answer ? [answer] : [])];
    this.#shown.set(turn, messages);
    return messages;
  }
}

function ignore(): void {}
