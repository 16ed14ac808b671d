// The application of an_edit_that_is_sent_again_stops_no_turn.py.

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

let [refunds, isHeld] = [0, true];
const model = modelOf((prompt) =>
  prompt.at(-1).content[0].text === "Refund" ? [...say("Wait"), () => until(() => !isHeld), call("a", "refund")] : say("Fine."),
);
const tools = { refund: ai.tool({ inputSchema, execute: () => ++refunds }) };
void turns.serve((turn) => run(turn, { model, tools }));
function onFinish() {}
let isRefusing = false;
const handle = fetchHandler(turns, { authorize: () => !isRefusing });
const chat = new RunnelChat("http://app.test/c", { fetch: (url, init) => handle(new Request(url, init)), onFinish });
chat.open();
await until(() => chat.conversation.connection === "connected");
await chat.sendMessage({ text: "One" });
const edit = () => chat.sendMessage({ text: "Edited", messageId: chat.messages[0].id });
isRefusing = true;
if (!CONTROL) await edit();
isRefusing = false;
void chat.sendMessage({ text: "Refund" });
await until(() => chat.conversation.turns[1]?.text === "Wait");
// This is the example's "Try again". A page that has dropped the edit can only make it anew.
const failed = chat.conversation.pending.find(({ status }) => status === "failed");
void (failed ? chat.regenerate({ messageId: failed.id }) : edit());
await until(() => chat.conversation.turns.length === 3);
await sleep(3000);
isHeld = false;
await until(async () => (await last()).ended_at);
const shown = chat.messages.map(({ parts }) => parts[0].text);
console.log(JSON.stringify({ shown, refunds, status: (await turns.read("c"))[1].status }));
process.exit(0);
