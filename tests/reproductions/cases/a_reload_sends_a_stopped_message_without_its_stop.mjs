// The application of a_reload_sends_a_stopped_message_without_its_stop.py.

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

const kept = new Map();
const storage = { getItem: (key) => kept.get(key) ?? null, setItem: (key, value) => kept.set(key, value) };
const handle = fetchHandler(turns, { authorize: () => true, authorizeReply: () => true });

/** A page whose `storage` stands for the default, `sessionStorage`. Nothing of it gets through once it is `isCut`. */
function open(postMs = 0) {
  const page = { isCut: false };
  async function fetch(url, init) {
    if (init.method === "POST") await sleep(postMs);
    if (page.isCut) throw new TypeError("Failed to fetch");
    return handle(new Request(url, init));
  }
  page.chat = new RunnelChat("http://app.test/c", { fetch, storage });
  page.chat.open();
  return page;
}
console.warn = () => {};
let refunds = 0;
const model = modelOf((prompt) => (prompt.length > 1 ? say("Done.") : [() => sleep(4000), call("a", "refund")]));
const tools = { refund: ai.tool({ inputSchema, execute: () => ++refunds }) };
void turns.serve((turn) => run(turn, { model, tools }));
const page = open();
await until(() => page.chat.conversation.connection === "connected");
page.isCut = true;
void page.chat.sendMessage({ text: "Refund" });
await until(() => page.chat.conversation.pending.length);
void page.chat.stop();
await sleep(200);
if (CONTROL) {
  page.isCut = false;
} else {
  await page.chat.dispose();
  // The stream's first snapshot comes before the message is stored.
  open(500);
}
await until(async () => (await last())?.ended_at);
console.log(JSON.stringify({ status: (await last()).status, refunds }));
process.exit(0);
