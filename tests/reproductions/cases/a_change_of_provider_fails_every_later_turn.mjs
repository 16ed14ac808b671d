// The application of a_change_of_provider_fails_every_later_turn.py.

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

// The first provider marks its calls, as OpenAI's Responses do. The second wants ids of 9 characters, as Mistral does.
const mark = CONTROL ? {} : { providerMetadata: { first: { itemId: "fc_1" } } };
const first = modelOf((prompt) => (prompt.length > 1 ? say("Done.") : [call("call_0123456789abcdef", "look", mark)]));
const refused = [];
const second = modelOf((prompt) => {
  const ids = prompt.flatMap(({ content }) => content).flatMap(({ toolCallId }) => toolCallId ?? []);
  if (ids.every((id) => /^[a-zA-Z0-9]{9}$/.test(id))) return say("Fine.");
  refused.push(ids[0]);
  throw new ai.APICallError({ message: "A call's id must have 9 characters.", url: "", statusCode: 400 });
});
const tools = { look: ai.tool({ inputSchema, execute: () => "seen" }) };
console.warn = () => {};
void turns.serve((turn) => run(turn, { model: turn.history.length ? second : first, tools }), { onError() {} });
for (const content of ["Go", "Next", "Again"]) {
  await turns.send("c", content);
  await until(async () => (await last()).ended_at);
}
console.log(JSON.stringify({ statuses: (await turns.read("c")).map(({ status }) => status), refused }));
process.exit(0);
