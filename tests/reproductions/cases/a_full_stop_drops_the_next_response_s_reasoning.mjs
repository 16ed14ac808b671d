// The application of a_full_stop_drops_the_next_response_s_reasoning.py.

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

const responses = [
  [...say("First.", "reasoning"), ...say(CONTROL ? "Let me look. " : "Let me look."), call("a", "look")],
  [...say("Second.", "reasoning"), ...say("Once more. "), call("b", "look")],
  [...say("Third.", "reasoning"), ...say("Done.")],
];
let thoughts;
const model = modelOf((prompt) => {
  const said = prompt.filter(({ role }) => role === "assistant").flatMap(({ content }) => content);
  thoughts = said.filter(({ type }) => type === "reasoning").map(({ text }) => text);
  return responses[prompt.filter(({ role }) => role === "assistant").length] ?? say("Fine.");
});
const options = { model, tools: { look: ai.tool({ inputSchema, execute: () => "seen" }) }, stopWhen: ai.isStepCount(9) };

const messages = [{ role: "user", content: "Go" }];
messages.push(...(await ai.streamText({ ...options, messages }).responseMessages), { role: "user", content: "Next" });
await ai.streamText({ ...options, messages }).consumeStream();
const alone = thoughts;

void turns.serve((turn) => run(turn, options));
for (const content of ["Go", "Next"]) {
  await turns.send("c", content);
  await until(async () => (await last()).ended_at);
}
console.log(JSON.stringify({ alone, thoughts }));
process.exit(0);
