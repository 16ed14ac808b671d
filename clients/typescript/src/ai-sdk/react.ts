/** The AI SDK's `useChat` on a conversation of turns, as `runnel-client/ai-sdk/react`. */

import { Chat, type UseChatHelpers, useChat } from "@ai-sdk/react";
import type { ChatInit, ChatTransport, UIMessage } from "ai";
import { useEffect, useMemo, useRef } from "react";

import { type Conversation, HttpError, type TurnState, UnknownOutcome } from "../turns/browser.js";
import { isObject } from "./content.js";
import { approvalIdOf } from "./messages.js";
import { TOOL_REQUEST } from "./parts.js";
import { Transport, type TransportOptions } from "./transport.js";

export type { AnswerMetadata } from "./messages.js";
export type { TransportOptions } from "./transport.js";
export { CUT_SHORT } from "./parts.js";

export interface RunnelChatOptions<Message extends UIMessage = UIMessage>
  extends Pick<ChatInit<Message>, "onError" | "onFinish" | "onToolCall" | "generateId">, TransportOptions {}

/** A `Chat` whose messages are always the latest branch of a stored conversation. Give it to `useChat({ chat })`. */
export class RunnelChat<Message extends UIMessage = UIMessage> extends Chat<Message> {
  readonly #transport: Transport;
  readonly #options: RunnelChatOptions<Message>;
  /** The outputs of this page's tools, by their calls' ids. A turn asks for one at a time, and they may be given earlier. */
  readonly #outputs = new Map<string, object>();
  /** The ids of the calls that `onToolCall` has been given. */
  readonly #announced = new Set<string>();

  /** @param url The conversation's address, such as `/api/chat/42`. */
  constructor(url: string, options: RunnelChatOptions<Message> = {}) {
    const { last, storage, fetch, generateId, onError, onFinish } = options;
    const transport = new Transport(url, { last, storage, fetch }, () => this.#show());
    super({
      ...{ id: url, generateId, onError },
      transport: transport as ChatTransport<Message>,
      onFinish: (event) => {
        const answer = this.lastMessage?.role === "assistant" ? this.lastMessage : event.message;
        // The request is over only once this has returned.
        queueMicrotask(() => this.#show());
        if (transport.isOpen) onFinish?.({ ...event, message: answer });
      },
    });
    [this.#transport, this.#options] = [transport, options];

    const abort = this.stop;
    this.stop = async () => {
      const stopping = transport.stop().catch((error) => this.#fail(error));
      transport.dropStreams();
      await Promise.all([stopping, abort()]);
    };
    this.dispose = async () => {
      transport.close();
      transport.dropStreams();
      await abort();
    };
    this.addToolApprovalResponse = async ({ id, approved, reason }) => {
      const turn = this.#transport.conversation.turns.find((it) => approvalIdOf(it) === id);
      if (!turn || transport.isStopping(turn))
        return this.#fail(new HttpError(409, "the call is not waiting for approval"));
      const { conversation } = transport;
      await conversation.reply(turn, { approved, reason }).catch((error) => {
        // It is no error that the user has changed their mind. The answer shows what has counted.
        const last = conversation.pendingReplies.find(({ cursor }) => cursor === turn.cursor);
        const isReplaced = (last && last.error === undefined) || transport.isStopping(turn);
        if (!isReplaced) this.#fail(error);
      });
    };
    this.addToolOutput = this.addToolResult = async ({ toolCallId, state, output, errorText }) => {
      this.#outputs.set(toolCallId, state === "output-error" ? { errorText } : { output });
      this.#show();
    };
  }

  /** The stored turns of all branches, and the state of the connection. A server that renders the page has none. */
  get conversation(): Conversation | undefined {
    return this.#transport.isOpen ? this.#transport.conversation : undefined;
  }

  /** The answers that edits and regenerations have replaced. Their calls have had their effects all the same. */
  get replaced(): Message[] {
    return this.#transport.isOpen ? (this.#transport.replaced() as Message[]) : [];
  }

  /** Loads the conversation and follows it, until `dispose` or a refusal, such as a 403. This stops no answer. */
  open(): void {
    if (this.#transport.refusal) {
      this.#transport.close();
      this.clearError();
    }
    if (this.#transport.isOpen) return;
    // The option `storage` keeps a refused message through a reload, and it must not pass for a sent one.
    const refused = this.#transport.conversation.pending.find(({ status }) => status === "failed");
    if (refused) this.setStatus({ status: "error", error: new Error(refused.error) });
    // The page must show that it is connecting, even if it never does.
    this.#show();
  }

  /** The only writer of the messages, apart from the SDK's own change as it sends one. */
  #show(): void {
    const transport = this.#transport;
    if (!transport.isOpen) return;
    this.messages = transport.messages() as Message[];
    transport.endStreams();
    transport.stopHiddenWait();
    transport.stopOvertakenWait();
    this.#clearDoubt();
    const isIdle = this.status === "ready" || this.status === "error";
    if (isIdle && transport.refusal && this.error !== transport.refusal) this.#fail(transport.refusal);
    if (transport.isFollowing) {
      const hasText = this.lastMessage?.role === "assistant" && this.lastMessage.parts.length > 0;
      this.setStatus({ status: hasText ? "streaming" : "submitted" });
    } else if (isIdle && transport.isBehind) {
      void this.resumeStream();
    }
    this.#serveToolRequest();
  }

  /** A request is no longer in doubt once its turn is seen to have ended. */
  #clearDoubt(): void {
    const { error } = this;
    if (!(error instanceof UnknownOutcome)) return;
    if (this.#transport.conversation.turns.some(({ id, ended_at }) => id === error.id && ended_at !== null))
      this.clearError();
  }

  #serveToolRequest(): void {
    const turn = this.#transport.conversation.current;
    const request = turn?.wait?.prompt;
    if (!turn || !isObject(request) || request.type !== TOOL_REQUEST) return;
    const key = request.page_id as string;
    const [output, isNew] = [this.#outputs.get(key), !this.#announced.has(key)];
    this.#outputs.delete(key);
    this.#announced.add(key);
    if (output) return void this.#sendOutput(turn, output);
    if (!isNew || this.#transport.conversation.pendingReply(turn) !== undefined) return;
    const toolCall = { toolCallId: key, toolName: request.name, input: request.arguments };
    Promise.resolve()
      .then(() => this.#options.onToolCall?.({ toolCall } as never))
      .catch((error) => this.#fail(error));
  }

  /** Every open tab runs the tool, so it is no error that another's output has come first. */
  async #sendOutput(turn: TurnState, output: object): Promise<void> {
    await this.#transport.conversation.reply(turn, output).catch((error) => {
      if (!(error instanceof HttpError && error.status === 409)) this.#fail(error);
    });
  }

  #fail(error: unknown): void {
    this.setStatus({ status: "error", error: error as Error });
    this.#options.onError?.(error as Error);
  }
}

/**
 * `useChat` for the conversation at this address. It loads the stored messages, and shows what other tabs send.
 * Leaving the page stops no answer. `stop` does, on whichever server it runs.
 */
export function useRunnelChat<Message extends UIMessage = UIMessage>(
  url: string,
  options: RunnelChatOptions<Message> & { throttle?: number } = {},
): UseChatHelpers<Message> & { chat: RunnelChat<Message>; conversation: Conversation | undefined } {
  const latest = useRef(options);
  useEffect(() => void (latest.current = options));
  const chat = useMemo(
    () =>
      new RunnelChat<Message>(url, {
        ...options,
        fetch: (address, init) => (latest.current.fetch ?? fetch)(address, init),
        onError: (error) => latest.current.onError?.(error),
        onFinish: (event) => latest.current.onFinish?.(event),
        onToolCall: (event) => latest.current.onToolCall?.(event),
      }),
    [url],
  );
  useEffect(() => {
    chat.open();
    return () => void chat.dispose();
  }, [chat]);
  return { ...useChat({ chat, throttle: options.throttle }), chat, conversation: chat.conversation };
}
