/** Makes each response of a model a step, and plays a stored one back in place of the model. */

import {
  type LanguageModel,
  type LanguageModelMiddleware,
  type StopCondition,
  type ToolSet,
  gateway,
  wrapLanguageModel,
} from "ai";

import type { Turn } from "../turns/attempt.js";
import type { Calls } from "./calls.js";
import { revived, storable } from "./files.js";
import type { ChunkTimer } from "./timeouts.js";
import { type Usage, amountsOf } from "./usage.js";

type Response = Awaited<ReturnType<NonNullable<LanguageModelMiddleware["wrapStream"]>>>;
type Chunk = Response["stream"] extends ReadableStream<infer Each> ? Each : never;

/** These say nothing that the rest of a whole response does not. */
const UNSTORED = ["stream-start", "raw", "ping", "tool-input-start", "tool-input-delta", "tool-input-end"];

/** The ids of each attempt's calls. All runs of a turn share them, since an id goes into a key for idempotency. */
const usedIds = new WeakMap<Turn, Set<string>>();

/** The responses of one run, which are numbered in their order. */
export class Responses {
  #count = 0;
  /** How many responses earlier attempts have stored. */
  readonly stored: number = 0;

  constructor(
    private readonly turn: Turn,
    private readonly run: string,
    private readonly calls: Calls,
    private readonly usage: Usage,
  ) {
    if (!usedIds.has(turn)) usedIds.set(turn, new Set());
    while (turn.steps.has(this.#nameOf(this.stored + 1))) this.stored++;
  }

  /** A condition of `stopWhen` that ends no later attempt where an earlier one has gone on, which would drop calls. */
  steppedCondition(isOver: StopCondition<ToolSet>, index: number): StopCondition<ToolSet> {
    return (state) => {
      if (this.#count < this.stored) return false;
      if (!this.calls.hasInexact) return isOver(state);
      return this.turn.step(`${this.run}/stop-${this.#count}-${index}`, async () => !!(await isOver(state)));
    };
  }

  #nameOf(number: number): string {
    return `${this.run}/model-${number}`;
  }

  stepped(model: LanguageModel, timer: ChunkTimer): LanguageModel {
    const provider = globalThis.AI_SDK_DEFAULT_PROVIDER ?? gateway;
    return wrapLanguageModel({
      model: typeof model === "string" ? provider.languageModel(model) : model,
      middleware: { wrapStream: ({ doStream }) => this.#respond(doStream, timer) },
    });
  }

  /** The SDK runs a response's tools at its `finish`, so that chunk is held back until the response is stored. */
  #respond(ask: () => PromiseLike<Response>, timer: ChunkTimer): Promise<Response> {
    return new Promise((resolve, reject) => {
      let [reader, isLive]: [ReadableStreamDefaultController<Chunk> | undefined, boolean] = [
        undefined,
        false,
      ];
      const stream = new ReadableStream<Chunk>({
        start: (controller) => void (reader = controller),
        cancel: () => (reader = undefined),
      });
      const record = async () => {
        const response = await ask();
        isLive = true;
        resolve({ ...response, stream });
        return this.#record(response.stream, timer, (chunk) => reader?.enqueue(chunk)).finally(() =>
          timer.clear(),
        );
      };
      this.turn.step(this.#nameOf(this.#count + 1), record).then(
        (chunks) => {
          this.#count++;
          for (const chunk of chunks) {
            if (chunk.type === "tool-call") {
              this.calls.add(chunk.toolCallId);
              usedIds.get(this.turn)!.add(chunk.toolCallId);
            }
            if (!isLive || chunk.type === "finish") reader?.enqueue(playedBack(chunk));
          }
          reader?.close();
          resolve({ stream });
        },
        // The SDK repeats a request that is rejected, if its error allows that.
        (error) => (isLive ? reader?.error(error) : reject(error)),
      );
    });
  }

  async #record(
    stream: ReadableStream<Chunk>,
    timer: ChunkTimer,
    passOn: (chunk: Chunk) => void,
  ): Promise<Chunk[]> {
    const [chunks, ids, used] = [[] as Chunk[], [] as string[], usedIds.get(this.turn)!];
    for await (let chunk of stream) {
      timer.note(chunk);
      if (chunk.type === "error") throw chunk.error;
      if (chunk.type === "tool-call" && !chunk.providerExecuted) {
        // Some models reuse their ids, even within a response.
        let toolCallId = chunk.toolCallId;
        for (let copy = 2; ids.includes(toolCallId) || used.has(toolCallId); copy++)
          toolCallId = `${chunk.toolCallId}-${copy}`;
        chunk = { ...chunk, toolCallId };
      }
      if (chunk.type === "tool-call" && !ids.includes(chunk.toolCallId)) {
        ids.push(chunk.toolCallId);
        this.calls.expect(ids);
      }
      if (chunk.type === "finish")
        this.usage.charge(amountsOf(chunk.usage.inputTokens, chunk.usage.outputTokens));
      else passOn(chunk);
      if (!UNSTORED.includes(chunk.type)) append(chunks, chunk);
    }
    if (!chunks.some(({ type }) => type === "finish"))
      throw new Error("the model's stream has ended without a response");
    return chunks;
  }
}

/** Merges deltas, since a step's result is bounded. */
function append(chunks: Chunk[], chunk: Chunk): void {
  const last = chunks.at(-1);
  if ("delta" in chunk && last?.type === chunk.type && last.id === chunk.id) {
    const providerMetadata = chunk.providerMetadata ?? last.providerMetadata;
    chunks[chunks.length - 1] = { ...chunk, delta: last.delta + chunk.delta, providerMetadata };
  } else {
    chunks.push(storable(chunk));
  }
}

function playedBack(chunk: Chunk): Chunk {
  const timestamp = chunk.type === "response-metadata" && chunk.timestamp;
  return timestamp ? { ...chunk, timestamp: new Date(timestamp) } : revived(chunk);
}
