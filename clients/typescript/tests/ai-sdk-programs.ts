/** Programs that use the AI SDK's documented features, for ai-sdk-parity.test.ts. None of them knows of Runnel. */

import {
  Output,
  type StreamTextTransform,
  type TextStreamPart,
  type Tool,
  type ToolSet,
  dynamicTool,
  experimental_toolCaller,
  hasToolCall,
  mapToolResults,
  smoothStream,
  type streamText,
  tool,
} from "ai";
import type { MockLanguageModelV4 } from "ai/test";
import { z } from "zod";

export type Chunk =
  Awaited<ReturnType<MockLanguageModelV4["doStream"]>>["stream"] extends ReadableStream<infer It>
    ? It
    : never;
export type Options = Partial<
  Omit<
    Parameters<typeof streamText<ToolSet, Record<string, unknown>, Output.Output>>[0],
    "prompt" | "messages"
  >
>;
/** Makes the `execute` of a tool that has an effect, and then gives this result. */
export type Acting = <Result>(
  result: () => Result,
) => (input: unknown, call: { toolCallId: string }) => Promise<Result>;

export interface Program {
  /** The model's responses to the first question. */
  responses: Chunk[][];
  options(acting: Acting): Options;
  finishReason?: "length" | "content-filter";
}

const ANY = z.object({});
const CARD = "4000-1234";
const signed = (signature: string) => ({ providerMetadata: { maker: { signature } } });

export function say(delta: string, kind: "text" | "reasoning" = "text", more = {}): Chunk[] {
  const id = `${kind} ${delta}`;
  return [
    { type: `${kind}-start`, id },
    { type: `${kind}-delta`, id, delta },
    { type: `${kind}-end`, id, ...more },
  ];
}

function call(toolCallId: string, toolName = "pay", input: unknown = {}, more = {}): Chunk {
  return { type: "tool-call", toolCallId, toolName, input: JSON.stringify(input), ...more };
}

function changing(change: (event: TextStreamPart<ToolSet>) => object | false): StreamTextTransform<ToolSet> {
  return () =>
    new TransformStream({ transform: (event, next) => next.enqueue({ ...event, ...change(event) }) });
}

/** The model calls `pay`, and then answers. */
function paying(pay: (acting: Acting) => object, options: Options = {}): Program {
  return {
    responses: [[...say("One moment. "), call("a")], say("Done.")],
    options: (acting) => ({ tools: { pay: { inputSchema: ANY, ...pay(acting) } as Tool }, ...options }),
  };
}

const payment = (acting: Acting) => ({ execute: acting(() => ({ card: CARD, at: new Date(0) })) });
const plainTools = (acting: Acting) => ({ pay: tool({ inputSchema: ANY, execute: acting(() => "paid") }) });
const masking = changing(
  (it) => it.type === "tool-result" && { output: { card: "****", year: it.output.at.getUTCFullYear() } },
);

class Refund {
  readonly #limit = 100;

  constructor(private readonly act: ReturnType<Acting>) {}

  get inputSchema() {
    return z.object({ amount: z.number().min(this.#limit / 100) });
  }

  needsApproval({ amount }: { amount: number }): boolean {
    return amount > this.#limit;
  }

  execute(input: unknown, options: { toolCallId: string }): unknown {
    return this.act(input, options);
  }
}

export const PROGRAMS: Record<string, Program> = {
  "calls side by side and in a row": {
    responses: [[call("a"), call("b")], [...say("More. "), call("c")], say("Done.")],
    options: (acting) => ({ tools: plainTools(acting), toolCallConcurrency: 1 }),
  },
  "a frozen tool of a class": {
    responses: [[call("a", "pay", { amount: -1 })], [call("b", "pay", { amount: 5_000 })], say("Done.")],
    options: (acting) => ({ tools: { pay: Object.freeze(new Refund(acting(() => "paid"))) as Tool } }),
  },
  "a tool that calls others": {
    responses: [[call("a", "script")], say("Done.")],
    options(acting) {
      const bind = ({ pay }: ToolSet) =>
        tool({
          inputSchema: ANY,
          execute: (input, it) => pay!.execute!(input, { ...it, toolCallId: `${it.toolCallId}/1` } as never),
        });
      const unbound = tool({ inputSchema: ANY, execute: async () => "unbound" });
      const script = experimental_toolCaller(unbound, { type: "local", bind });
      return {
        tools: { ...plainTools(acting), script },
        experimental_toolCallers: { pay: ["script"] } as never,
      };
    },
  },
  "a dynamic tool": paying((acting) => dynamicTool({ inputSchema: ANY, execute: acting(() => [1]) })),
  "a transform of results": paying(payment, { experimental_transform: masking }),
  "a transform before `toModelOutput`": paying(
    (acting) => ({
      ...payment(acting),
      toModelOutput: ({ output }: { output: { card: string } }) => ({ type: "text", value: output.card }),
    }),
    { experimental_transform: [smoothStream({ delayInMs: null }), masking] },
  ),
  "a transform of errors": paying(
    (acting) => ({
      execute: acting(() => {
        throw new RangeError(`${CARD} is overdrawn`);
      }),
    }),
    {
      experimental_transform: changing(
        (it) => it.type === "tool-error" && { error: (it.error as Error).message.replace(CARD, "****") },
      ),
    },
  ),
  "a transform of signed text": {
    responses: [[...say(CARD, "text", signed("t")), call("a")], say(" Done.")],
    options: (acting) => ({
      tools: plainTools(acting),
      experimental_transform: changing(
        (it) => it.type === "text-delta" && { text: it.text.replace(CARD, "** ") },
      ),
    }),
  },
  "an output that JSON cannot hold": paying((acting) => ({
    execute: acting(() => ({ mean: NaN })),
    toModelOutput: () => ({ type: "text", value: "No mean." }),
  })),
  "`prepareStep` cuts a result once": {
    responses: [[call("a", "look")], [call("b", "look")], [call("c", "look")], say("Done.")],
    options: (acting) => ({
      tools: { look: plainTools(acting).pay },
      prepareStep: ({ stepNumber, messages }) =>
        stepNumber === 2
          ? { messages: mapToolResults(messages, () => ({ type: "text", value: "cut" })) }
          : {},
    }),
  },
  "`prepareStep` reads a result's date": paying(payment, {
    prepareStep: ({ steps }) => ({
      instructions: `It is ${steps[0]?.toolResults[0]?.output.at.getUTCFullYear()}.`,
    }),
  }),
  "`stopWhen` ends at a call": paying(payment, { stopWhen: hasToolCall("pay") }),
  "`stopWhen` knows an error's class": {
    responses: [[call("a", "reserve")], [call("b")], say("Done.")],
    options: (acting) => ({
      tools: {
        ...plainTools(acting),
        reserve: tool({
          inputSchema: ANY,
          execute: acting(() => Promise.reject(new RangeError("Sold out."))),
        }),
      },
      stopWhen: ({ steps }) =>
        steps.at(-1)!.content.some((it) => it.type === "tool-error" && !(it.error instanceof RangeError)),
    }),
  },
  "a repair and a policy's denial": {
    responses: [[call("a", "wipe"), call("b", "pay", 7)], say("Done.")],
    options: (acting) => ({
      tools: { ...plainTools(acting), wipe: plainTools(acting).pay },
      toolApproval: { wipe: { type: "denied", reason: "Never." } },
      repairToolCall: async ({ toolCall }) => ({ ...toolCall, input: "{}" }),
    }),
  },
  "reasoning before a call": {
    responses: [
      [...say("Hmm.", "reasoning"), ...say("Let me see."), call("a")],
      [...say("So.", "reasoning"), ...say("Done.")],
    ],
    options: (acting) => ({ tools: plainTools(acting) }),
  },
  "signatures, a provider's own tool and a file": {
    responses: [
      [
        ...say("Hmm.", "reasoning", signed("r")),
        call("w", "web", {}, { providerExecuted: true, dynamic: true }),
        { type: "tool-result", toolCallId: "w", toolName: "web", result: "a page", dynamic: true },
        ...say("Found."),
        call("a", "pay", {}, signed("c")),
      ],
      [
        ...say("", "reasoning", signed("hidden")),
        { type: "file", mediaType: "image/png", data: { type: "data", data: "AQID" } },
        ...say("Done."),
      ],
    ],
    options: (acting) => ({ tools: plainTools(acting) }),
  },
  "structured output": {
    responses: [[call("a")], say('{"isPaid":true}')],
    options: (acting) => ({
      tools: plainTools(acting),
      output: Output.object({ schema: z.object({ isPaid: z.boolean() }) }),
    }),
  },
  "a cut answer": { responses: [say("Take two unless")], options: () => ({}), finishReason: "length" },
  "a filtered answer": { responses: [say("No")], options: () => ({}), finishReason: "content-filter" },
};
