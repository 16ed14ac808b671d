// The application of an_approval_changes_the_class_of_a_tool_s_error.py.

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

class NotInStock extends Error {}
const responses = [[call("a", "reserve")], [call("b", "refund")], say("Done.")];
const model = modelOf((prompt) => responses[prompt.filter(({ role }) => role === "assistant").length]);
let refunds = 0;
const tools = {
  reserve: ai.tool({ inputSchema, execute: () => Promise.reject(new NotInStock("It is sold out.")) }),
  refund: ai.tool({ inputSchema, execute: () => ++refunds, needsApproval: !CONTROL }),
};
// The loop goes on only after the errors that the application expects.
const isUnexpected = ({ type, error }) => type === "tool-error" && !(error instanceof NotInStock);
const stopWhen = [ai.isStepCount(9), ({ steps }) => steps.at(-1).content.some(isUnexpected)];
void turns.serve((turn) => run(turn, { model, tools, stopWhen }));
const id = await turns.send("c", "Go");
let approvals = 0;
await until(async () => {
  const { status, wait, ended_at } = await last();
  if (status === "waiting" && !approvals++) await turns.reply("c", id, true, { name: wait.name });
  return ended_at;
});
const { status, parts } = await last();
console.log(JSON.stringify({ status, isApproved: approvals > 0, refunds, parts: parts.map(({ type, id }) => `${type} ${id ?? ""}`) }));
process.exit(0);
