// The application of a_cut_output_that_fits_no_schema_completes_its_turn.py.

import { setTimeout as sleep } from "node:timers/promises";

const [entry, servers, control] = process.argv.slice(2);
const CONTROL = control === "1";
const load = (path) => import(new URL(path, entry));
const [{ connect }, { Turns, fetchHandler }, { run }, { RunnelChat }, ai] = await Promise.all(
  [entry, "turns/index.js", "ai-sdk/index.js", "ai-sdk/react.js", "../node_modules/ai/dist/index.js"].map(load),
);
globalThis.AI_SDK_LOG_WARNINGS = false;
const turns = await Turns.open(await connect(servers));

async function until(check) {
  for (const end = Date.now() + 40_000; Date.now() < end; await sleep(30)) if (await check()) return;
  throw new Error(`this has not come true: ${check}`);
}
const last = async () => (await turns.read("c")).at(-1);
const say = (delta, kind = "text") => ["start", "delta", "end"].map((it) => ({ type: `${kind}-${it}`, id: kind, delta }));
const call = (toolCallId, toolName, more) => ({ type: "tool-call", toolCallId, toolName, input: "{}", ...more });
const inputSchema = ai.jsonSchema({ type: "object" });

/** `respond` gives a response's chunks. A function among them is awaited. */
function modelOf(respond) {
  async function* chunksOf(chunks) {
    for (const chunk of chunks) typeof chunk === "function" ? await chunk() : yield chunk;
    const unified = chunks.finish ?? (chunks.some(({ type }) => type === "tool-call") ? "tool-calls" : "stop");
    yield { type: "finish", finishReason: { unified }, usage: { inputTokens: {}, outputTokens: {} } };
  }
  const doStream = async ({ prompt }) => ({ stream: ReadableStream.from(chunksOf(respond(prompt))) });
  return { specificationVersion: "v4", provider: "stand-in", modelId: "stand-in", supportedUrls: {}, doStream };
}

let prompt;
const model = modelOf((it) => ((prompt = it), Object.assign(say('{"amount": "all"}'), { finish: CONTROL ? "stop" : "other" })));
const { z } = await load("../node_modules/zod/index.js");
const options = { model, output: ai.Output.object({ schema: z.object({ amount: z.number() }) }) };
const alone = await ai.streamText({ ...options, prompt: "Go" }).output.catch(({ name }) => name);
void turns.serve((turn) => run(turn, options), { onError() {} });
for (const content of ["Go", "Next"]) {
  await turns.send("c", content);
  await until(async () => (await last()).ended_at);
}
const { status } = (await turns.read("c"))[0];
console.log(JSON.stringify({ alone, status, isKept: JSON.stringify(prompt).includes("amount") }));
process.exit(0);
