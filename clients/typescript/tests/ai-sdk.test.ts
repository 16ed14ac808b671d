/** `run` of `runnel-client/ai-sdk`, with the real SDK and a real provider's package. */

import { deepEqual, equal, match, ok } from "node:assert/strict";
import { once } from "node:events";
import { type TestContext, after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import {
  Output,
  type ToolSet,
  generateObject,
  generateText,
  hasToolCall,
  smoothStream,
  streamText,
  tool,
} from "ai";
import { MockLanguageModelV4, convertArrayToReadableStream } from "ai/test";
import { z } from "zod";

import { run } from "../dist/ai-sdk/index.js";
import { CUT_SHORT } from "../dist/ai-sdk/react.js";
import { LocalCluster } from "../dist/testing.js";
import { Fail, Postpone, type Turn } from "../dist/turns/index.js";
import { type Chunk, say } from "./ai-sdk-programs.js";
import { NEVER, type Said, Stage, questionIn } from "./ai-sdk-stage.js";
import { PATIENCE_MS, PROGRAM, until } from "./cluster.js";

const cluster = await LocalCluster.start({ program: PROGRAM, timeout: 2 * PATIENCE_MS });
after(() => cluster.stop());

const ANY = z.object({});
const IMAGE = { type: "image", source: { type: "data", mimeType: "image/png", value: "iVBORw0KGgo=" } };
const resultsIn = (prompt: Said[]) => prompt.filter(({ role }) => role === "tool").map((it) => it.content);
const hasImage = (prompt: Said[]) => JSON.stringify(prompt).includes("data:image/png;base64,iVBORw0KGgo=");
const isAfterTools = (prompt: Said[]) => prompt.at(-1)!.role === "tool";

/** A tool that notes its name in `runs`. */
function noting(runs: string[], name: string, more = {}) {
  return tool({ inputSchema: ANY, execute: async () => (runs.push(name), `secret of ${name}`), ...more });
}

async function replyTo(stage: Stage, value: unknown): Promise<unknown> {
  const { id, wait } = await stage.reaches("c", "waiting");
  await stage.turns.reply("c", id, value, { name: wait!.name });
  return wait!.prompt;
}

test("an approval and a death repeat no stored response or tool, and usage counts each once", async (t) => {
  const runs: string[] = [];
  const stage: Stage = await Stage.open(t, cluster.servers, (prompt) => {
    if (!isAfterTools(prompt)) return ["Let me see.", { call: "look" }];
    if (resultsIn(prompt).length === 1) return [{ call: "refund" }];
    return stage.prompts.length === 3 ? ["Cut", NEVER] : ["Do", "ne."];
  });
  const tools = { look: noting(runs, "look"), refund: noting(runs, "refund") };
  const start = () =>
    stage.serve((turn) =>
      run(turn, { model: stage.model, tools, toolApproval: { refund: "user-approval" } }),
    );
  const first = await start();
  await stage.turns.send("c", "Refund it");
  deepEqual(await replyTo(stage, true), { type: "tool_call", id: "call_0-2", name: "refund", arguments: {} });
  await until(async () => (await stage.turns.read("c"))[0]!.text.endsWith("Cut"));
  await first.kill();
  await start();

  const turn = await stage.reaches("c", "completed");
  equal(turn.text, "Let me see.\n\nDone.");
  deepEqual(runs, ["look", "refund"]);
  equal(stage.prompts.length, 4);
  deepEqual(stage.prompts[3], stage.prompts[2]);
  deepEqual(resultsIn(stage.prompts[3]!), ["secret of look", "secret of refund"]);
  deepEqual(turn.usage, { input_tokens: 30, output_tokens: 3 });
  ok(!JSON.stringify(turn).includes("secret"));
});

test("a deploy may drop a tool, or change its schema or policy, while a turn waits", async (t) => {
  const runs: string[] = [];
  const stage = await Stage.open(t, cluster.servers, (prompt) =>
    isAfterTools(prompt) || questionIn(prompt) === "Thanks"
      ? ["Done."]
      : ["dropped", "reshaped", "guarded", "forbidden", "freed"].map((call) => ({ call })),
  );
  const before: ToolSet = { freed: noting(runs, "freed", { needsApproval: true }) };
  for (const name of ["dropped", "reshaped", "guarded", "forbidden"]) before[name] = noting(runs, name);
  const old = await stage.serve((turn) => run(turn, { model: stage.model, tools: before }));
  await stage.turns.send("c", "Go");
  await stage.reaches("c", "waiting");
  await old.handOver();
  const tools = {
    reshaped: noting(runs, "reshaped", { inputSchema: z.object({ added: z.number() }) }),
    guarded: noting(runs, "guarded", { needsApproval: true }),
    forbidden: noting(runs, "forbidden"),
    freed: noting(runs, "freed"),
  };
  await stage.serve((turn) =>
    run(turn, { model: stage.model, tools, toolApproval: { forbidden: "denied" } }),
  );
  await replyTo(stage, { approved: false, reason: "Not today." });
  await stage.reaches("c", "completed");
  await stage.turns.send("c", "Thanks");
  await stage.reaches("c", "completed");

  deepEqual(runs.sort(), ["dropped", "forbidden", "guarded", "reshaped"]);
  const results = [...runs.map((name) => `secret of ${name}`), "Not today."].sort();
  for (const prompt of stage.prompts.slice(1)) deepEqual(resultsIn(prompt).sort(), results);
  equal(stage.prompts.length, 3);
});

test("an approved call of a tool that has been dropped since tells the model so", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    isAfterTools(it) ? ["Sorry."] : [{ call: "pay" }],
  );
  const tools = { pay: noting([], "pay", { needsApproval: true }) };
  const old = await stage.serve((turn) => run(turn, { model: stage.model, tools }));
  await stage.turns.send("c", "Go");
  await stage.reaches("c", "waiting");
  await old.handOver();
  await stage.serve((turn) => run(turn, { model: stage.model }));
  await replyTo(stage, true);
  equal((await stage.reaches("c", "completed")).text, "Sorry.");
  match(`${resultsIn(stage.prompts[1]!)}`, /unavailable tool 'pay'/);
});

test("a tool's error is stored, a timeout denies, and readers see only the named tools' results", async (t) => {
  const runs: string[] = [];
  const stage = await Stage.open(t, cluster.servers, (prompt) =>
    isAfterTools(prompt) ? ["Done."] : ["broken", "chart", "pay"].map((call) => ({ call })),
  );
  const tools = {
    broken: tool({
      inputSchema: ANY,
      execute: async (): Promise<string> => {
        runs.push("broken");
        throw new Error("secret password");
      },
    }),
    chart: tool({
      inputSchema: ANY,
      async *execute() {
        yield { at: new Date(0), points: [] as number[] };
        yield { at: new Date(0), points: [1, 2] };
      },
      toModelOutput: ({ output }) => ({ type: "text", value: `secret of ${output.at.getUTCFullYear()}` }),
    }),
    pay: noting(runs, "pay", { needsApproval: true }),
  };
  await stage.serve((turn) =>
    run(turn, { model: stage.model, tools, showResults: ["chart"], approvalTimeout: 1 }),
  );
  await stage.turns.send("c", "Go");
  const turn = await stage.reaches("c", "completed");

  deepEqual(runs, ["broken"]);
  deepEqual(resultsIn(stage.prompts[1]!).slice(0, 2), ["Error: secret password", "secret of 1970"]);
  const results = turn.parts.filter(({ type }) => type === "tool_result");
  deepEqual(results.map(({ id, state, shown }) => [id, state, shown]).sort(), [
    ["call_0", "output-error", undefined],
    ["call_1", "output-available", { at: "1970-01-01T00:00:00.000Z", points: [1, 2] }],
    ["call_2", "output-denied", undefined],
  ]);
  ok(!JSON.stringify(turn).includes("secret"));
});

test("a tool may postpone or fail its turn, and the tool beside it is not repeated", async (t) => {
  const runs: string[] = [];
  const stage = await Stage.open(t, cluster.servers, () => [{ call: "picky" }, { call: "slow" }]);
  await stage.serve((turn) => {
    const picky = async (): Promise<string> => {
      runs.push("picky");
      throw turn.attempt === 1 ? new Postpone(1) : new Fail("No credit.", "no_credit");
    };
    const slow = async () => (await until(() => runs.includes("picky")), runs.push("slow"));
    const tools = {
      picky: tool({ inputSchema: ANY, execute: picky }),
      slow: tool({ inputSchema: ANY, execute: slow }),
    };
    return run(turn, { model: stage.model, tools });
  });
  await stage.turns.send("c", "Go");
  deepEqual((await stage.reaches("c", "failed")).error, { code: "no_credit", message: "No credit." });
  deepEqual(runs, ["picky", "slow", "picky"]);
  equal(stage.prompts.length, 1);
});

test("a later turn knows of a call that has ended beside one that failed its turn", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) =>
    questionIn(prompt) === "Go" ? [{ call: "picky" }, { call: "pay" }] : ["Fine."],
  );
  await stage.serve((turn) => {
    const picky = noting([], "picky", { execute: () => Promise.reject(new Fail("No credit.")) });
    // The read lets the other call fail first.
    const pay = noting([], "pay", { execute: () => stage.turns.read("c").then(() => "paid") });
    return run(turn, { model: stage.model, tools: { picky, pay } });
  });
  await stage.turns.send("c", "Go");
  await stage.reaches("c", "failed");
  await stage.turns.send("c", "Next");
  await stage.reaches("c", "completed");
  deepEqual(resultsIn(stage.prompts[1]!), [CUT_SHORT, "paid"]);
});

test("a lasting 429 postpones the turn for its Retry-After, and a passing one does not", async (t) => {
  const runs: string[] = [];
  let refusals = 1;
  const stage = await Stage.open(t, cluster.servers, (prompt) => {
    if (!isAfterTools(prompt)) return [{ call: "look" }];
    const after = questionIn(prompt) === "Long" ? "3000" : "0";
    return refusals-- > 0
      ? { status: 429, headers: { "retry-after": after, "retry-after-ms": "1" } }
      : ["Done."];
  });
  await stage.serve((turn) => run(turn, { model: stage.model, tools: { look: noting(runs, "look") } }));
  await stage.turns.send("c", "Passing");
  equal((await stage.reaches("c", "completed")).attempt, 1);

  refusals = 3;
  await stage.turns.send("c", "Lasting");
  const { attempt, text, usage } = await stage.reaches("c", "completed");
  deepEqual([attempt, text, usage.input_tokens, runs.length], [2, "Done.", 20, 2]);

  refusals = 3;
  await stage.turns.send("c", "Long");
  const postponed = await stage.reaches("c", "postponed");
  ok(postponed.until! - postponed.created_at >= 3_000_000);
  deepEqual(stage.errors, []);
});

test("an image reaches the model as an image, and one that it refuses fails no later turn", async (t) => {
  let takesImages = true;
  const stage = await Stage.open(t, cluster.servers, (prompt) => {
    if (questionIn(prompt) === "Outage") return { status: 503, headers: { "retry-after": "0" } };
    if (hasImage(prompt) && !takesImages) return { status: 400 };
    return questionIn(prompt) === "Look" && !isAfterTools(prompt) ? [{ call: "look" }] : ["Fine."];
  });
  const runs: string[] = [];
  const look = tool({ inputSchema: ANY, execute: async () => ((takesImages = false), runs.push("look")) });
  await stage.serve((turn) => run(turn, { model: stage.model, tools: { look } }));
  t.mock.method(console, "warn", () => {});
  const ask = async (content: unknown, status: "completed" | "failed") => {
    const from = stage.prompts.length;
    await stage.turns.send("c", content);
    await stage.reaches("c", status);
    return stage.prompts.slice(from).map(hasImage);
  };
  deepEqual(await ask([{ type: "text", text: "What is this?" }, IMAGE], "completed"), [true]);
  deepEqual((stage.prompts[0]![0]!.content as object[])[1], {
    type: "image_url",
    image_url: { url: "data:image/png;base64,iVBORw0KGgo=" },
  });
  deepEqual(await ask("Outage", "failed"), [true, true, true]);
  deepEqual(await ask("Look", "completed"), [true, true, false]);
  deepEqual(runs, ["look"]);
  deepEqual(await ask([IMAGE], "failed"), [true, true]);
  deepEqual(await ask("Hello", "completed"), [true, false]);
  match(JSON.stringify(stage.prompts.at(-1)), /The image is left out/);
});

test("no content fails a later turn", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) =>
    prompt.some(({ content }) => content === "") ? { status: 400 } : ["Fine."],
  );
  let isGone = false;
  // This stands for the SDK's own download, so that nothing leaves the machine.
  const experimental_download = async (files: { url: URL }[]) => {
    const { DownloadError } = await import("ai");
    const url = files.find(({ url }) => url.protocol === "https:")?.url.href;
    if (url && isGone) throw new DownloadError({ url, statusCode: 403, statusText: "Expired" });
    return files.map(({ url }) =>
      url.protocol === "data:" ? null : { data: new Uint8Array(8), mediaType: "image/png" },
    );
  };
  await stage.serve((turn) => run(turn, { model: stage.model, experimental_download }));
  t.mock.method(console, "warn", () => {});
  const link = (value: string) => [{ type: "image", source: { type: "url", value, mimeType: "image/png" } }];
  await stage.turns.send("c", link("https://files.test/signed.png"));
  await stage.reaches("c", "completed");
  isGone = true;
  const archive = { type: "document", source: { type: "data", mimeType: "application/zip", value: "AAAA" } };
  await stage.turns.send("c", [archive]);
  await stage.reaches("c", "failed");
  for (const content of [
    "",
    [],
    null,
    7,
    { a: 1 },
    [null, { type: "text" }],
    link("http://"),
    link("no"),
    "Hi",
  ]) {
    await stage.turns.send("c", content);
    equal((await stage.reaches("c", "completed")).text, "Fine.");
  }
});

test("a stop ends the model's request, and the model sees only its branch, without the stopped call", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) => {
    const question = questionIn(prompt);
    return { Hang: ["Half", NEVER], Pay: [{ call: "pay" }] }[question] ?? [`Re ${question}`];
  });
  const tools = { pay: noting([], "pay", { needsApproval: true }) };
  await stage.serve((turn) => run(turn, { model: stage.model, tools, instructions: "Be brief." }));
  await stage.turns.send("c", "Hang");
  await until(async () => (await stage.turns.read("c"))[0]!.text === "Half");
  await stage.turns.stop("c");
  await until(() => !stage.openResponses);
  const pay = await stage.turns.send("c", "Pay");
  await stage.reaches("c", "waiting");
  await stage.turns.stop("c");
  await stage.turns.send("c", "Typo");
  await stage.reaches("c", "completed");
  await stage.turns.send("c", "Edit", { parent: pay });
  await stage.reaches("c", "completed");
  deepEqual(
    stage.prompts.at(-1)!.map(({ role, content }) => `${role}: ${content}`),
    ["system: Be brief.", "user: Hang", "assistant: Half", "user: Pay", "user: Edit"],
  );
  deepEqual(stage.errors, []);
});

test("the SDK's options apply, and two runs in a turn need names", async (t) => {
  const stage = await Stage.open(t, cluster.servers, () => [
    { call: "look" },
    { call: "look", id: "call_0b" },
  ]);
  const runs: string[] = [];
  const options = {
    model: stage.model,
    tools: { look: noting(runs, "look") },
    stopWhen: hasToolCall("look"),
  };
  await stage.serve(async function* (turn) {
    yield* run(turn, { ...options, prepareStep: () => ({ instructions: "Prepared." }) });
    yield* run(turn, { ...options, name: "second" });
    yield* run(turn, options);
  });
  await stage.turns.send("c", "Go");
  await stage.reaches("c", "failed");
  deepEqual([runs.length, stage.prompts.length, stage.prompts[0]![0]!.content], [4, 2, "Prepared."]);
  match(`${stage.errors}`, /give each its own name/);
});

test("an unknown tool, bad input and a policy's denial are results that the model gets", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) =>
    isAfterTools(prompt) ? ["Sorry."] : ["unknown", "strict", "forbidden"].map((call) => ({ call })),
  );
  const runs: string[] = [];
  const tools = {
    strict: noting(runs, "strict", { inputSchema: z.object({ order: z.number() }) }),
    forbidden: noting(runs, "forbidden"),
  };
  const toolApproval = { forbidden: { type: "denied", reason: "Never." } } as const;
  await stage.serve((turn) => run(turn, { model: stage.model, tools, toolApproval }));
  await stage.turns.send("c", "Go");
  const { parts } = await stage.reaches("c", "completed");
  deepEqual(
    parts.flatMap(({ state }) => state ?? []),
    ["output-error", "output-error", "output-denied"],
  );
  match(resultsIn(stage.prompts[1]!).join("|"), /unavailable tool.*\|.*Invalid input.*\|Never/s);
  deepEqual(runs, []);
});

test("reasoning, sources, files and a provider's own tools are played back, and a tool's image is an image", async (t) => {
  const stage = await Stage.open(t, cluster.servers, () => []);
  const finish = {
    type: "finish",
    finishReason: { unified: "stop", raw: "stop" },
    usage: {
      inputTokens: { total: 9, noCache: 2, cacheRead: 7, cacheWrite: undefined },
      outputTokens: { total: 4, text: 1, reasoning: 3 },
    },
  } as const;
  const bytes = { type: "data", data: Uint8Array.of(1, 2, 3) } as const;
  const model: MockLanguageModelV4 = new MockLanguageModelV4({
    doStream: async () => ({
      stream: convertArrayToReadableStream(
        model.doStreamCalls.length > 1
          ? [finish]
          : [
              { type: "response-metadata", timestamp: new Date(0) },
              { type: "reasoning-start", id: "r" },
              { type: "reasoning-delta", id: "r", delta: "Hm" },
              { type: "reasoning-delta", id: "r", delta: "m", providerMetadata: { p: { signature: "s" } } },
              { type: "reasoning-end", id: "r" },
              {
                type: "tool-call",
                toolCallId: "w",
                toolName: "web",
                input: "{}",
                providerExecuted: true,
                dynamic: true,
              },
              { type: "tool-result", toolCallId: "w", toolName: "web", result: "secret page", dynamic: true },
              { type: "source", sourceType: "url", id: "s", url: "https://source.test/" },
              { type: "file", mediaType: "image/png", data: bytes },
              { type: "tool-call", toolCallId: "c", toolName: "camera", input: "{}" },
              finish,
            ],
      ),
    }),
  });
  const photo = { type: "file", mediaType: "image/png", data: bytes } as const;
  const toModelOutput = () => ({ type: "content", value: [photo] });
  const tools = { camera: noting([], "camera", { needsApproval: true, toModelOutput }) };
  await stage.serve((turn) => run(turn, { model, tools, showSources: turn.attempt > 1 }));
  await stage.turns.send("c", "Go");
  ok(!JSON.stringify(await stage.reaches("c", "waiting")).includes("source.test"));
  await replyTo(stage, true);
  const { parts, usage } = await stage.reaches("c", "completed");
  await stage.turns.send("c", "Again");
  await stage.reaches("c", "completed");

  deepEqual(
    parts.filter(({ type }) => !type.startsWith("tool")),
    [
      { type: "reasoning", text: "Hmm" },
      { type: "source-url", sourceId: "s", url: "https://source.test/" },
      { type: "file", mediaType: "image/png", url: "data:image/png;base64,AQID" },
      { type: "model_response", result_step: "ai/said-1", result: null },
    ],
  );
  ok(!JSON.stringify(parts).includes("secret"));
  deepEqual(usage, { input_tokens: 18, output_tokens: 8, cache_read_tokens: 14, reasoning_tokens: 6 });
  const prompts = model.doStreamCalls.map(({ prompt }) => JSON.stringify(prompt));
  equal(prompts.length, 3);
  for (const prompt of prompts.slice(1))
    match(
      prompt,
      /"signature":"s".*secret page.*{"type":"file","data":{"type":"data","data":"AQID"}.*"role":"tool"/,
    );
  for (const prompt of prompts.slice(1))
    match(prompt, /"type":"content".*"data":{"type":"data","data":"AQID"}/);
});

test("a bad file in a stopped turn, and another handler's parts, fail no later turn", async (t) => {
  const stage = await Stage.open(t, cluster.servers, () => ["Fine."]);
  t.mock.method(console, "warn", () => {});
  await stage.serve(async function* (turn) {
    if (turn.content === "Hi") return yield* run(turn, { model: stage.model });
    yield { type: "tool_call", id: "1", name: "own", arguments: null };
    yield { type: "tool_result", id: "1", state: "done", result: "own result" };
    await turn.wait("for ever");
  });
  const sources = [
    { type: "url", value: "data:" },
    { type: "url", value: "data:image/png;base64" },
    { type: "url", value: "data:text/plain,%" },
    { type: "url", value: "s3://bucket/key" },
    { type: "data", value: "not base64 !", mimeType: "text/plain" },
    { type: "data", value: "not base64 !" },
    { type: "data", value: "", mimeType: "" },
  ];
  for (const [index, source] of sources.entries()) {
    await stage.turns.send(`c${index}`, [{ type: "image", source }]);
    await stage.reaches(`c${index}`, "waiting");
    await stage.turns.send(`c${index}`, "Hi", { whenBusy: "interrupt" });
    await stage.reaches(`c${index}`, "completed");
    deepEqual(resultsIn(stage.prompts.at(-1)!), ["own result"]);
  }
});

test("an approved call runs with the input that was shown, although a repair would differ", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) =>
    isAfterTools(prompt) ? ["Done."] : [{ call: "pay", input: { amount: "five" } }],
  );
  const [amounts, paid] = [[5, 500], [] as unknown[]];
  const inputSchema = z.object({ amount: z.number() });
  const pay = tool({ inputSchema, needsApproval: true, execute: (input) => paid.push(input) });
  await stage.serve((turn) =>
    run(turn, {
      model: stage.model,
      tools: { pay },
      repairToolCall: async ({ toolCall }) => ({ ...toolCall, input: `{"amount": ${amounts.shift()}}` }),
    }),
  );
  await stage.turns.send("c", "Go");
  deepEqual(((await replyTo(stage, true)) as { arguments: object }).arguments, { amount: 5 });
  await stage.reaches("c", "completed");
  deepEqual([paid, amounts], [[{ amount: 5 }], [500]]);
});

test("an approved call is not made if a deploy has changed its input", async (t) => {
  const names = ["guarded", "freed", "page"];
  const stage = await Stage.open(t, cluster.servers, (prompt) =>
    isAfterTools(prompt) ? ["Done."] : [{ call: questionIn(prompt) }],
  );
  const runs: string[] = [];
  await stage.serve((turn) => {
    const isOld = turn.attempt === 1;
    const inputSchema = z.object({ currency: z.string().default(isOld ? "JPY" : "USD") });
    const tools = {
      guarded: noting(runs, "guarded", { inputSchema, needsApproval: true }),
      freed: noting(runs, "freed", { inputSchema, needsApproval: isOld }),
      page: noting(runs, "page", { inputSchema, needsApproval: isOld, execute: undefined }),
    };
    return run(turn, { model: stage.model, tools });
  });
  for (const name of names) {
    await stage.turns.send("c", name);
    await replyTo(stage, true);
    await stage.reaches("c", "completed");
    match(`${stage.prompts.at(-1)!.at(-1)!.content}`, /input has changed/);
  }
  deepEqual(runs, []);
});

test("a stop or an error while stored responses are played back loses no call that was made", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) => {
    if (questionIn(prompt) === "Next") return ["Fine."];
    return isAfterTools(prompt) ? [{ call: "pay" }] : ["Let me see.", { call: "mail" }];
  });
  const tools = { mail: noting([], "mail"), pay: noting([], "pay", { needsApproval: true }) };
  await stage.serve((turn) => {
    // This stands for whatever takes its time over the stream, as `smoothStream` does.
    const experimental_transform = () =>
      new TransformStream({
        async transform(event, stream) {
          if (turn.attempt > 1 && event.type === "text-end") {
            // This read lets the text reach the turn first.
            await stage.turns.read("c");
            if (turn.content === "failed") throw new Error("broken");
            await stage.turns.stop("c");
            await until(() => turn.signal.aborted);
          }
          stream.enqueue(event);
        },
      });
    return run(turn, { model: stage.model, tools, experimental_transform });
  });
  for (const status of ["stopped", "failed"] as const) {
    await stage.turns.send("c", status, { parent: null });
    await replyTo(stage, true);
    await stage.reaches("c", status);
    await stage.turns.send("c", "Next");
    await stage.reaches("c", "completed");
    deepEqual(resultsIn(stage.prompts.at(-1)!), ["secret of mail"]);
  }
});

test("a made-up tool whose name the provider refuses fails no later turn", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) => {
    if (JSON.stringify(prompt).includes('"name":"multi.parallel"')) return { status: 400 };
    return questionIn(prompt) === "Go" ? [{ call: "multi.parallel" }] : ["Fine."];
  });
  await stage.serve((turn) => run(turn, { model: stage.model, tools: { look: noting([], "look") } }));
  await stage.turns.send("c", "Go");
  await stage.reaches("c", "failed");
  await stage.turns.send("c", "Next");
  equal((await stage.reaches("c", "completed")).text, "Fine.");
});

test("a rate limit that a provider reports within its stream postpones the turn too", async (t) => {
  const stage = await Stage.open(t, cluster.servers, () => ["Done."]);
  const errors: Record<string, object> = { code: { code: 429 }, type: { type: "rate_limit_error" } };
  await stage.serve((turn) => {
    const stream = convertArrayToReadableStream([
      { type: "error" as const, error: errors[turn.conversation] },
    ]);
    const limited = new MockLanguageModelV4({ doStream: { stream } });
    return run(turn, { model: turn.attempt === 1 ? limited : stage.model });
  });
  for (const name in errors) await stage.turns.send(name, "Go");
  for (const name in errors) equal((await stage.reaches(name, "completed")).attempt, 2);
});

test("a later turn knows of an approved call beside a failing one, also with a transform", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) =>
    questionIn(prompt) === "Go" ? [{ call: "picky" }, { call: "pay" }, { call: "queued" }] : ["Fine."],
  );
  const runs: string[] = [];
  await stage.serve((turn) => {
    const picky = noting([], "picky", { execute: () => Promise.reject(new Fail("No credit.")) });
    const pay = noting([], "pay", { execute: () => stage.turns.read("c").then(() => "paid") });
    return run(turn, {
      model: stage.model,
      tools: { picky, pay, queued: noting(runs, "queued") },
      toolApproval: () => "user-approval",
      toolCallConcurrency: 2,
      experimental_transform: turn.history.length ? smoothStream() : [],
    });
  });
  for (let round = 0; round < 2; round++) {
    await stage.turns.send("c", "Go");
    for (const number of [1, 2, 3]) {
      await until(async () => (await stage.turns.read("c")).at(-1)!.wait?.name === `ai/approval-${number}`);
      await replyTo(stage, true);
    }
    await stage.reaches("c", "failed");
  }
  await stage.turns.send("c", "Next");
  await stage.reaches("c", "completed");
  deepEqual(resultsIn(stage.prompts.at(-1)!), [CUT_SHORT, "paid", CUT_SHORT, "paid"]);
  deepEqual(runs, []);
});

test("the SDK's timeouts end a hung tool, also after a collection of garbage", async (t) => {
  setFlagsFromString("--expose-gc");
  const collect = runInNewContext("gc") as () => void;
  const stage = await Stage.open(t, cluster.servers, (it) =>
    isAfterTools(it) || questionIn(it) === "Next" ? ["Fine."] : [{ call: questionIn(it) }],
  );
  const runs: string[] = [];
  const heeding = (_: unknown, { abortSignal }: { abortSignal: AbortSignal }) => (
    setImmediate(collect),
    once(abortSignal, "abort").then(() => abortSignal.reason.name)
  );
  const deaf = () => (runs.push("deaf"), setImmediate(collect), NEVER);
  const tools = { heeding: noting([], "", { execute: heeding }), deaf: noting([], "", { execute: deaf }) };
  await stage.serve((turn) =>
    run(turn, { model: stage.model, tools, timeout: turn.content === "deaf" ? 1_000 : { toolMs: 500 } }),
  );
  for (const [question, status] of [
    ["heeding", "completed"],
    ["deaf", "failed"],
    ["Next", "completed"],
  ] as const) {
    await stage.turns.send("c", question);
    await stage.reaches("c", status);
  }
  // On a busy machine the timeout may pass before the call.
  const results = resultsIn(stage.prompts.at(-1)!);
  deepEqual(results.slice(0, 1 + runs.length), ["TimeoutError", ...runs.map(() => CUT_SHORT)]);
});

test("`chunkMs` ends a model's pause, and not a wait for the broker", async (t) => {
  const stage = await Stage.open(t, cluster.servers, () => ["Cut", NEVER]);
  const finish = {
    type: "finish",
    finishReason: { unified: "stop" },
    usage: { inputTokens: {}, outputTokens: {} },
  };
  const stream = convertArrayToReadableStream([...say("Whole."), finish] as Chunk[]);
  await stage.serve((turn) => {
    if (turn.content === "Pause") return run(turn, { model: stage.model, timeout: { chunkMs: 50 } });
    // Any timer of the chunks' that still runs passes before this one.
    const step: Turn["step"] = (name, make) =>
      turn.step(name, make).then(async (result) => (await setTimeout(100), result));
    const model = new MockLanguageModelV4({ doStream: { stream } });
    return run({ ...turn, step }, { model, timeout: { chunkMs: 50 } });
  });
  await stage.turns.send("c", "Go");
  equal((await stage.reaches("c", "completed")).text, "Whole.");
  await stage.turns.send("c", "Pause");
  await stage.reaches("c", "failed");
  match(String(stage.errors), /Chunk timeout of 50ms/);
});

test("a 429 that waiting cannot cure fails its turn, and so does the 21st in a row", async (t) => {
  const errors = {
    Large: { message: "Request too large for it" },
    Poor: { code: "insufficient_quota" },
    Long: {},
  };
  const stage = await Stage.open(t, cluster.servers, (it) => ({
    status: 429,
    error: errors[questionIn(it) as keyof typeof errors],
  }));
  const logged = t.mock.method(console, "error", () => {});
  t.mock.method(console, "warn", () => {});
  await stage.serve(async function* (turn) {
    try {
      yield* run(turn, { model: stage.model, maxRetries: 0 });
    } catch (error) {
      throw error instanceof Postpone ? new Postpone(1) : error;
    }
  });
  for (const name in errors) {
    await stage.turns.send("c", name);
    const { error, attempt } = await stage.reaches("c", "failed");
    deepEqual([error!.code, attempt], ["rate_limited", name === "Long" ? 21 : 1]);
  }
  equal(logged.mock.callCount(), 3);
});

test("an output that does not fit its schema fails its turn, and is in no later prompt", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) => [`{"n": ${questionIn(it)}}`]);
  const output = Output.object({ schema: z.object({ n: z.number() }) });
  await stage.serve((turn) => run(turn, { model: stage.model, output, onWarning() {} }));
  await stage.turns.send("c", "true");
  await stage.reaches("c", "failed");
  await stage.turns.send("c", "7");
  await stage.reaches("c", "completed");
  deepEqual(
    stage.prompts[1]!.map(({ content }) => content),
    ["true", "7"],
  );
});

test("an output that is cut off fails its turn too", async (t) => {
  const stage = await Stage.open(t, cluster.servers, () => []);
  const finish = {
    type: "finish",
    finishReason: { unified: "length" },
    usage: { inputTokens: {}, outputTokens: {} },
  };
  const stream = convertArrayToReadableStream([...say('{"n": '), finish as Chunk]);
  const [model, output] = [new MockLanguageModelV4({ doStream: { stream } }), Output.object({ schema: ANY })];
  await stage.serve((turn) => run(turn, { model, output }));
  await stage.turns.send("c", "Go");
  await stage.reaches("c", "failed");
});

test("options may be inherited, and two runs of a turn give their calls different keys", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    isAfterTools(it) ? ["Done."] : [{ call: "pay" }],
  );
  const keys: string[] = [];
  await stage.serve(async function* (turn) {
    const pay = tool({ inputSchema: ANY, execute: (_, { toolCallId }) => keys.push(turn.key(toolCallId)) });
    const shared = { model: stage.model, tools: { pay } };
    yield* run(turn, shared);
    yield* run(turn, Object.create({ ...shared, name: "second", toolApproval: { pay: "user-approval" } }));
  });
  await stage.turns.send("c", "Go");
  await replyTo(stage, true);
  await stage.reaches("c", "completed");
  equal(new Set(keys).size, 2);
});

test("a signed answer yields to what its handler has changed, and to a model that refuses it", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) =>
    JSON.stringify(prompt).includes("Hmm") ? { status: 400 } : ["Fine."],
  );
  const finish = {
    type: "finish",
    finishReason: { unified: "stop" },
    usage: { inputTokens: {}, outputTokens: {} },
  } as Chunk;
  const chunks = [
    ...say("Hmm", "reasoning", { providerMetadata: { p: { signature: "s" } } }),
    ...say("secret"),
    finish,
  ];
  const model = new MockLanguageModelV4({
    doStream: async () => ({ stream: convertArrayToReadableStream(chunks) }),
  });
  t.mock.method(console, "warn", () => {});
  await stage.serve(async function* (turn) {
    for await (const part of run(turn, { model: turn.history.length ? stage.model : model }))
      yield part.text === "secret" ? "masked" : part;
  });
  for (const question of ["Go", "Next"]) {
    await stage.turns.send("c", question);
    await stage.reaches("c", "completed");
  }
  deepEqual(
    stage.prompts.map((it) => it[1]!.content),
    ["masked", "masked"],
  );
});

test("the next model hears of a call that was begun before its part was yielded", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    questionIn(it) === "Go" ? [{ call: "pay" }] : ["Fine."],
  );
  const pay = noting([], "pay", { execute: () => stage.turns.stop("c").then(() => NEVER) });
  const experimental_transform = () =>
    new TransformStream({ transform: (it, next) => void (it.type === "tool-call" || next.enqueue(it)) });
  await stage.serve((turn) => run(turn, { model: stage.model, tools: { pay }, experimental_transform }));
  await stage.turns.send("c", "Go");
  await stage.reaches("c", "stopped");
  await stage.turns.send("c", "Next");
  await stage.reaches("c", "completed");
  match(`${stage.prompts[1]![1]!.content}`, /may have had its effect/);
});

test("a call whose result a transform has withheld does not pass for one that was not made", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    questionIn(it) === "Go" ? [{ call: "pay" }] : ["Fine."],
  );
  const experimental_transform = () =>
    new TransformStream({ transform: (it, next) => void (it.type === "tool-result" || next.enqueue(it)) });
  const options = { model: stage.model, tools: { pay: noting([], "pay") }, stopWhen: hasToolCall("pay") };
  await stage.serve((turn) => run(turn, { ...options, experimental_transform }));
  for (const question of ["Go", "Next"]) {
    await stage.turns.send("c", question);
    await stage.reaches("c", "completed");
  }
  deepEqual(resultsIn(stage.prompts[1]!), [CUT_SHORT]);
});

test("a policy that judges otherwise after a kill does not hide the call that it had allowed", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    isAfterTools(it) ? ["Fine."] : [{ call: "pay" }],
  );
  for (const [verdict, told] of [
    ["denied", CUT_SHORT],
    ["user-approval", "paid"],
  ] as const) {
    let runs = 0;
    const pay = noting([], "pay", { execute: () => (runs++ ? "paid" : NEVER) });
    const toolApproval = { pay: () => (runs ? verdict : "not-applicable") } as const;
    const serve = () =>
      stage.serve((turn) => run(turn, { model: stage.model, tools: { pay }, toolApproval }));
    const first = await serve();
    await stage.turns.send(verdict, "Go");
    await until(() => runs);
    await first.kill();
    const second = await serve();
    await stage.reaches(verdict, "completed");
    await second.handOver();
    deepEqual(resultsIn(stage.prompts.at(-1)!), [told]);
  }
});

/** A model that answers without streaming, for 100 tokens. */
const wholeModel = () =>
  new MockLanguageModelV4({
    doGenerate: {
      content: [{ type: "text", text: "{}" }],
      finishReason: { unified: "stop", raw: undefined },
      usage: {
        inputTokens: { total: 100, noCache: 60, cacheRead: 40, cacheWrite: 0 },
        outputTokens: { total: 1, text: 1, reasoning: 0 },
      },
      warnings: [],
    },
  });

test("usage counts the models that a tool calls, once, and for their own turn", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (prompt) => {
    if (questionIn(prompt) === "inner") return ["Fine."];
    if (questionIn(prompt) === "agent") return isAfterTools(prompt) ? ["Fine."] : [{ call: "deeper" }];
    return [[{ call: "ask" }], [{ call: "pay" }], ["Done."]][resultsIn(prompt).length]!;
  });
  const generate = () => generateText({ model: wholeModel(), prompt: "inner" });
  const deeper = tool({ inputSchema: ANY, execute: async () => (await generate()).text });
  // The tokens that each is to add to the 30 of the run's own responses.
  const ways: Record<string, [number, (turn: Turn) => PromiseLike<unknown>]> = {
    text: [100, generate],
    object: [100, () => generateObject({ model: wholeModel(), prompt: "inner", schema: ANY })],
    stream: [10, () => streamText({ model: stage.model, prompt: "inner" }).text],
    agent: [
      120,
      () =>
        streamText({ model: stage.model, prompt: "agent", tools: { deeper }, stopWhen: () => false }).text,
    ],
    failing: [100, () => generate().then(() => Promise.reject(new Error("no")))],
    "counted after": [100, (turn) => generate().then(() => turn.addUsage({ input_tokens: 100 }))],
    "counted lower": [7, (turn) => generate().then(() => turn.addUsage({ input_tokens: 7 }))],
    "counted before": [105, (turn) => (turn.addUsage({ input_tokens: 105 }), generate())],
    run: [
      10,
      async (turn) => {
        const messages = [{ role: "user", content: "inner" } as const];
        for await (const _ of run(turn, { name: "inner", model: stage.model, messages }));
      },
    ],
  };
  await stage.serve((turn) => {
    const ask = tool({
      inputSchema: ANY,
      execute: async () => (await ways[turn.conversation]![1](turn), "ok"),
    });
    return run(turn, { model: stage.model, tools: { ask, pay: noting([], "pay", { needsApproval: true }) } });
  });
  await Promise.all(
    Object.entries(ways).map(async ([name, [tokens]]) => {
      await stage.turns.send(name, "Go");
      const { id, wait } = await stage.reaches(name, "waiting");
      await generate();
      await stage.turns.reply(name, id, true, { name: wait!.name });
      equal((await stage.reaches(name, "completed")).usage.input_tokens, 30 + tokens, name);
    }),
  );
});

/** Two turns' tools call their models through a queue, which begins the second job in the first one's context. */
async function usageBesideAQueue(t: TestContext, addsItself: boolean): Promise<unknown[]> {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    isAfterTools(it) ? ["Fine."] : [{ call: "ask" }],
  );
  const generate = () => generateText({ model: wholeModel(), prompt: "?" });
  let [arrivals, hasEnded] = [0, false];
  await stage.serve((turn) => {
    async function execute(): Promise<string> {
      if (++arrivals === 1)
        await until(() => arrivals === 2)
          .then(generate)
          .then(generate)
          .then(() => (hasEnded = true));
      await until(() => hasEnded);
      if (addsItself) turn.addUsage({ input_tokens: 100 });
      return "ok";
    }
    return run(turn, { model: stage.model, tools: { ask: tool({ inputSchema: ANY, execute }) } });
  });
  return Promise.all(
    ["a", "b"].map(async (name) => {
      await stage.turns.send(name, "Go");
      return (await stage.reaches(name, "completed")).usage.input_tokens;
    }),
  );
}

test("a tool that counts its model itself is not billed for a queue's other jobs", async (t) => {
  deepEqual(await usageBesideAQueue(t, true), [120, 120]);
});

test("a queue's jobs are billed to their own turns", { todo: "it is a known issue" }, async (t) => {
  deepEqual(await usageBesideAQueue(t, false), [120, 120]);
});

test("a policy's lazy query runs once", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    isAfterTools(it) ? ["Fine."] : [{ call: "look" }],
  );
  let queries = 0;
  const needsApproval = () => ({ then: (give: (it: boolean) => void) => (queries++, give(false)) });
  await stage.serve((turn) =>
    run(turn, { model: stage.model, tools: { look: noting([], "look", { needsApproval }) } }),
  );
  await stage.turns.send("c", "Go");
  await stage.reaches("c", "completed");
  equal(queries, 1);
});

test("usage counts the models that hooks and policies call", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    isAfterTools(it) ? ["Fine."] : [{ call: "look" }, { call: "pay" }],
  );
  let calls = 0;
  const judge = async () => (calls++, void (await generateText({ model: wholeModel(), prompt: "?" })));
  const isSo = async () => (await judge()) ?? false;
  const tools = { look: noting([], "look", { needsApproval: isSo }), pay: noting([], "pay") };
  await stage.serve((turn) =>
    run(turn, {
      model: stage.model,
      tools,
      prepareStep: judge,
      stopWhen: isSo,
      toolApproval: { pay: judge },
    }),
  );
  await stage.turns.send("c", "Go");
  const { usage } = await stage.reaches("c", "completed");
  deepEqual([calls, usage.input_tokens, usage.cache_read_tokens], [5, 520, 200]);
});

test("later prompts have a call's input that is a list or a string, unless it was invalid", async (t) => {
  const calls = [
    { call: "many", input: [1] },
    { call: "one", input: "a" },
    { call: "many", input: "b" },
  ];
  const stage = await Stage.open(t, cluster.servers, (it) => (it.length > 1 ? ["Fine."] : calls));
  const [many, one] = [z.array(z.number()), z.string()].map((inputSchema) => noting([], "", { inputSchema }));
  await stage.serve((turn) => run(turn, { model: stage.model, tools: { many: many!, one: one! } }));
  for (const question of ["Go", "Next"]) {
    await stage.turns.send("c", question);
    await stage.reaches("c", "completed");
  }
  const [own, later] = stage.prompts.slice(1).map((it) => it[1]!.tool_calls!.map((each) => each.function));
  deepEqual([later, later!.map((it) => it.arguments)], [own, ["[1]", '"a"', "{}"]]);
});

class Card {
  number = "secret";
}

test("a kill lets no instance of a class past the transform that knows it", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    isAfterTools(it) ? ["Fine."] : [{ call: "look" }],
  );
  const tools = { look: noting([], "look", { execute: () => new Card() }) };
  let isHeld = false;
  const experimental_transform = () =>
    new TransformStream({
      async transform(it, next) {
        if (it.type === "tool-result" && !isHeld) await ((isHeld = true), NEVER);
        next.enqueue(it.output instanceof Card ? { ...it, output: "masked" } : it);
      },
    });
  const serve = () => stage.serve((turn) => run(turn, { model: stage.model, tools, experimental_transform }));
  const first = await serve();
  await stage.turns.send("c", "Go");
  await until(() => isHeld);
  await first.kill();
  await serve();
  await stage.reaches("c", "completed");
  deepEqual(resultsIn(stage.prompts.at(-1)!), ["masked"]);
});

test("hooks get an error's built-in class, code and numbers after an approval", async (t) => {
  const stage = await Stage.open(
    t,
    cluster.servers,
    (it) => [[{ call: "look" }], [{ call: "pay" }], ["Fine."]][resultsIn(it).length]!,
  );
  const fields = { code: "LIMIT", statusCode: 402, isRetryable: false };
  const execute = () => Promise.reject(Object.assign(new RangeError("no"), fields, { key: "secret" }));
  const tools = { look: noting([], "look", { execute }), pay: noting([], "pay", { needsApproval: true }) };
  const seen: unknown[] = [];
  await stage.serve((turn) =>
    run(turn, {
      model: stage.model,
      tools,
      prepareStep: ({ steps }) =>
        void seen.push(steps[0]?.content.find((it) => it.type === "tool-error")?.error),
    }),
  );
  await stage.turns.send("c", "Go");
  await replyTo(stage, true);
  await stage.reaches("c", "completed");
  const copy = seen.filter(Boolean)[1] as Error;
  deepEqual([copy instanceof RangeError, { ...copy }], [true, { ...fields, name: "RangeError" }]);
});

test(
  "hooks get an instance of a class as such after an approval",
  { todo: "it is a known issue" },
  async (t) => {
    const stage = await Stage.open(
      t,
      cluster.servers,
      (it) => [[{ call: "look" }], [{ call: "pay" }], ["Fine."]][resultsIn(it).length]!,
    );
    const tools = {
      look: noting([], "look", { execute: () => new Card() }),
      pay: noting([], "pay", { needsApproval: true }),
    };
    const seen = new Set<boolean>();
    await stage.serve((turn) =>
      run(turn, {
        model: stage.model,
        tools,
        prepareStep: ({ steps }) =>
          void (steps.length && seen.add(steps[0]!.toolResults[0]!.output instanceof Card)),
      }),
    );
    await stage.turns.send("c", "Go");
    await replyTo(stage, true);
    await stage.reaches("c", "completed");
    deepEqual([...seen], [true]);
  },
);

test("a provider that refuses another's ids of calls is given plain ones", async (t) => {
  const stage = await Stage.open(t, cluster.servers, (it) =>
    JSON.stringify(it).includes("marked_id") ? { status: 400 } : ["Fine."],
  );
  const stream = convertArrayToReadableStream([
    {
      type: "tool-call",
      toolCallId: "marked_id",
      toolName: "look",
      input: "{}",
      providerMetadata: { p: { item: 1 } },
    },
    { type: "finish", finishReason: { unified: "tool-calls" }, usage: { inputTokens: {}, outputTokens: {} } },
  ] as Chunk[]);
  const first = new MockLanguageModelV4({ doStream: { stream } });
  const options = { tools: { look: noting([], "look") }, stopWhen: hasToolCall("look") };
  t.mock.method(console, "warn", () => {});
  await stage.serve((turn) => run(turn, { ...options, model: turn.history.length ? stage.model : first }));
  for (const question of ["Go", "Next"]) {
    await stage.turns.send("c", question);
    await stage.reaches("c", "completed");
  }
  deepEqual(stage.prompts.map(resultsIn), [["secret of look"], ["secret of look"]]);
});
