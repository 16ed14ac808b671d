/** A model on loopback, servers and pages, for the tests of the AI SDK's adapter. */

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";

import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import type { LanguageModel, UIMessage } from "ai";

import { RunnelChat, type RunnelChatOptions } from "../dist/ai-sdk/react.js";
import { type Client, connect } from "../dist/index.js";
import { type Handler, type TurnState, Turns, fetchHandler } from "../dist/turns/index.js";
import { PATIENCE_MS, until } from "./cluster.js";

/** A message of OpenAI's Chat Completions. */
export interface Said {
  role: string;
  content: string | { type: string; text?: string; image_url?: { url: string } }[] | null;
  tool_calls?: { id: string; function: { name: string; arguments: string } }[];
  tool_call_id?: string;
}

/** Text, a call, or a promise that the response waits for. */
export type Piece = string | { call: string; id?: string; input?: unknown } | Promise<unknown>;
export type Reply = Piece[] | { status: number; headers?: Record<string, string>; error?: object };

export const NEVER = new Promise<never>(() => {});

/** The text of the user's last message. */
export function questionIn(prompt: Said[]): string {
  const { content } = prompt.findLast(({ role }) => role === "user")!;
  return typeof content === "string" ? content : content!.map(({ text }) => text ?? "").join("");
}

/** Each message as "role: text", with a tool's state in brackets. */
export function linesOf(messages: UIMessage[]): string[] {
  const show = (part: UIMessage["parts"][number]) =>
    "text" in part ? part.text : `[${part.type}${"state" in part ? ` ${part.state}` : ""}]`;
  return messages.map(({ role, parts }) => `${role}: ${parts.map(show).join("")}`);
}

export class Stage {
  readonly prompts: Said[][] = [];
  /** What `serve` has reported. */
  readonly errors: unknown[] = [];
  /** All that pages have been sent. */
  seenByPages = "";
  openResponses = 0;
  mayRead = true;
  /** The ends of the pages' requests, which `goDown` aborts. */
  #uptime = new AbortController();
  model!: LanguageModel;
  turns!: Turns;
  readonly #tabs: RunnelChat[] = [];
  readonly #topic = `ai-${randomUUID()}`;

  private constructor(
    private readonly t: TestContext,
    private readonly servers: string,
  ) {}

  static async open(t: TestContext, servers: string, reply: (prompt: Said[]) => Reply): Promise<Stage> {
    const stage = new Stage(t, servers);
    t.after(() => Promise.all(stage.#tabs.map((tab) => tab.dispose())));
    await stage.#startModel(reply);
    stage.turns = await Turns.open(await stage.#connect(), { topic: stage.#topic });
    return stage;
  }

  async serve(handler: Handler) {
    const [client, stopping] = [await this.#connect(), new AbortController()];
    const turns = await Turns.open(client, { topic: this.#topic });
    const onError = (error: unknown) => this.errors.push(error);
    const options = { signal: stopping.signal, drain: 0, deadline: PATIENCE_MS, flushInterval: 5, onError };
    const serving = turns.serve(handler, options);
    return {
      /** As a deploy does once its drain is over. */
      handOver: () => (stopping.abort(), serving.then(() => client.close())),
      kill: () => (client.abort(), serving),
    };
  }

  /** A page that has loaded the conversation. Each of its requests waits for what `hold` gives. */
  async tab(
    conversation: string,
    options: RunnelChatOptions = {},
    hold?: (init: RequestInit) => unknown,
  ): Promise<RunnelChat> {
    const rule = () => this.mayRead;
    const handle = fetchHandler(this.turns, { authorize: rule, authorizeReply: rule });
    const fetch = async (url: string, init: RequestInit) => {
      await hold?.(init);
      this.#uptime.signal.throwIfAborted();
      const signal = AbortSignal.any([init.signal!, this.#uptime.signal]);
      const response = await handle(new Request(url, init));
      const spy = new TransformStream<Uint8Array, Uint8Array>({
        transform: (bytes, stream) => ((this.seenByPages += Buffer.from(bytes)), stream.enqueue(bytes)),
      });
      return new Response(response.body?.pipeThrough(spy, { signal }), response);
    };
    const chat = new RunnelChat(`http://app.test/${conversation}`, { fetch, ...options });
    chat.open();
    this.#tabs.push(chat);
    await until(() => chat.conversation!.connection !== "connecting");
    return chat;
  }

  /** Cuts all pages off, and gives a function that ends the outage. */
  async goDown(): Promise<() => void> {
    this.#uptime.abort();
    await until(() => this.#tabs.every((tab) => tab.conversation?.connection !== "connected"));
    return () => void (this.#uptime = new AbortController());
  }

  /** Waits until the conversation's last turn has this status. */
  async reaches(conversation: string, status: TurnState["status"]): Promise<TurnState> {
    let turn: TurnState | undefined;
    await until(async () => {
      turn = (await this.turns.read(conversation)).at(-1);
      if (turn?.ended_at && turn.status !== status)
        throw new Error(`the turn is ${turn.status}, and not ${status}`, { cause: this.errors.at(-1) });
      return turn?.status === status;
    });
    return turn!;
  }

  async #connect(): Promise<Client> {
    const client = await connect(this.servers, { timeout: PATIENCE_MS });
    this.t.after(() => client.abort());
    return client;
  }

  async #startModel(reply: (prompt: Said[]) => Reply): Promise<void> {
    const server = createServer(async (request, response) => {
      const body = (await json(request).catch(() => null)) as { messages: Said[] } | null;
      if (!body) return;
      this.prompts.push(body.messages);
      const pieces = reply(body.messages);
      if (!Array.isArray(pieces))
        return void response
          .writeHead(pieces.status, pieces.headers)
          .end(JSON.stringify({ error: { message: "no", ...pieces.error } }));
      this.openResponses++;
      response.once("close", () => this.openResponses--);
      response.writeHead(200, { "Content-Type": "text/event-stream" });
      const send = (choice: object, more = {}) =>
        response.write(`data: ${JSON.stringify({ created: 1, choices: [choice], ...more })}\n\n`);
      let calls = 0;
      for (const piece of pieces) {
        if (piece instanceof Promise) await piece;
        else if (typeof piece === "string") send({ delta: { content: piece } });
        else {
          const call = { name: piece.call, arguments: JSON.stringify(piece.input ?? {}) };
          // As some models do, this one begins its ids anew in each response.
          send({
            delta: { tool_calls: [{ index: calls, id: piece.id ?? `call_${calls}`, function: call }] },
          });
          calls++;
        }
      }
      const usage = { prompt_tokens: 10, completion_tokens: 1 };
      send({ delta: {}, finish_reason: calls ? "tool_calls" : "stop" }, { usage });
      response.end();
    }).listen(0, "127.0.0.1");
    await once(server, "listening");
    this.t.after(() => (server.close(), server.closeAllConnections()));
    const baseURL = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    this.model = createOpenAICompatible({ name: "stand-in", baseURL })("stand-in");
  }
}
