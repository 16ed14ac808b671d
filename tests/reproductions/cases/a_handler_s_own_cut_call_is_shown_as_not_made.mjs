// The application of a_handler_s_own_cut_call_is_shown_as_not_made.py.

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

let refunds = 0;
void turns.serve(async function* (turn) {
  yield { type: "tool_call", id: "1", name: "refund", arguments: {} };
  await turn.step(CONTROL ? "ai/tool-1" : "refund", () => (refunds++, sleep(50_000)));
});
function onFinish() {}
let isRefusing = false;
const handle = fetchHandler(turns, { authorize: () => !isRefusing });
const chat = new RunnelChat("http://app.test/c", { fetch: (url, init) => handle(new Request(url, init)), onFinish });
chat.open();
await until(() => chat.conversation.connection === "connected");
void chat.sendMessage({ text: "Refund" });
await until(() => refunds && chat.messages[1]);
await chat.stop();
await until(() => chat.conversation.turns[0].ended_at);
const { parts, metadata } = chat.messages[1];
console.log(JSON.stringify({ refunds, text: parts[0].errorText, steps: metadata.steps }));
process.exit(0);
