// The application of a_provider_s_call_that_has_run_is_shown_as_not_made.py.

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

// A hosted tool, such as an MCP server's, which the provider runs within its response.
const hosted = { providerExecuted: true, dynamic: true };
const result = { type: "tool-result", toolCallId: "w", toolName: "refund", result: "receipt-4711", ...hosted };
let next;
const model = modelOf((prompt) => {
  if (prompt.length > 1) return (next = JSON.stringify(prompt)), say("Fine.");
  const chunks = [call("w", "refund", hosted), result, ...say("I have"), () => sleep(CONTROL ? 0 : 50_000)];
  return Object.assign(chunks, { finish: "stop" });
});
void turns.serve((turn) => run(turn, { model }));
const handle = fetchHandler(turns, { authorize: () => true });
const chat = new RunnelChat("http://app.test/c", { fetch: (url, init) => handle(new Request(url, init)) });
chat.open();
void chat.sendMessage({ text: "Refund" });
await until(() => chat.conversation.turns[0]?.text === "I have");
if (!CONTROL) await chat.stop();
await until(() => chat.conversation.turns[0].ended_at);
const { parts, metadata } = chat.messages[1];
await turns.send("c", "Next");
await until(() => next);
const { state, errorText } = parts.find(ai.isToolUIPart);
const isKnown = /receipt-4711|may have had its effect/.test(next);
console.log(JSON.stringify({ state, errorText, hasCutCall: metadata.hasCutCall ?? false, isKnown }));
process.exit(0);
