// A stand-in for a language model, which needs no key. It counts to the number in the last message, or to 500.

import { setTimeout as sleep } from "node:timers/promises";

import { MockLanguageModelV3 } from "ai/test";

const usage = {
  inputTokens: { total: 0, noCache: 0, cacheRead: 0, cacheWrite: 0 },
  outputTokens: { total: 0, text: 0, reasoning: 0 },
};

export const model = new MockLanguageModelV3({
  async doStream({ prompt, abortSignal }) {
    const last = Number(/\d+/.exec(JSON.stringify(prompt.at(-1)))?.[0] ?? 500);
    let count = 0;
    abortSignal?.addEventListener("abort", () => count < last && console.log("The model was stopped."));
    return {
      stream: new ReadableStream({
        start: (controller) => controller.enqueue({ type: "text-start", id: "answer" }),
        async pull(controller) {
          await sleep(20, undefined, { signal: abortSignal });
          if (count < last)
            return controller.enqueue({ type: "text-delta", id: "answer", delta: `${++count} ` });
          controller.enqueue({ type: "text-end", id: "answer" });
          controller.enqueue({ type: "finish", finishReason: { unified: "stop", raw: "stop" }, usage });
          controller.close();
        },
      }),
    };
  },
});
