// The application of a_kill_fails_a_smoothed_turn_whose_tool_gives_an_object.py.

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

class Receipt {
  number = 4711;
  describe() {
    return `receipt-${this.number}`;
  }
}
const words = "One moment please. ".repeat(30);
const model = modelOf((prompt) =>
  prompt.length > 1 ? say(prompt.at(-1).content[0].output.value) : [...say(words), call("a", "refund")],
);
const toModelOutput = ({ output }) => ({ type: "text", value: output.describe() });
const errors = [];
function serve(onRefund) {
  const refund = ai.tool({ inputSchema, execute: () => (onRefund(), new Receipt()), toModelOutput });
  const options = { model, tools: { refund }, experimental_transform: ai.smoothStream({ delayInMs: 50 }) };
  return (turn) => run(turn, options);
}
const onError = (error) => errors.push(String(error));
if (process.argv[5] === "doomed") {
  const die = () => CONTROL || setTimeout(() => process.kill(process.pid, "SIGKILL"), 1500);
  await turns.serve(serve(die), { onError });
}
const { spawn } = await import("node:child_process");
const doomed = spawn(process.execPath, [...process.argv.slice(1), "doomed"]);
let refunds = 0;
doomed.on("exit", () => void turns.serve(serve(() => refunds++), { onError }));
await turns.send("c", "Refund");
await until(async () => (await last()).ended_at);
const { status, attempt, text } = await last();
console.log(JSON.stringify({ status, attempt, end: text.slice(-12), refunds, errors }));
doomed.kill();
process.exit(0);
