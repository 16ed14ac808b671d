/** `RunnelChat`, which is what `useChat` drives. `examples/next-chat` tests the hook in a browser. */

import { deepEqual, equal, match, ok } from "node:assert/strict";
import { type TestContext, after, test } from "node:test";

import { type UIMessage, isToolUIPart, tool } from "ai";
import { z } from "zod";

import { run } from "../dist/ai-sdk/index.js";
import { RunnelChat } from "../dist/ai-sdk/react.js";
import { LocalCluster } from "../dist/testing.js";
import { HttpError } from "../dist/turns/browser.js";
import { NEVER, type Reply, Stage, linesOf, questionIn } from "./ai-sdk-stage.js";
import { PATIENCE_MS, PROGRAM, until } from "./cluster.js";

const cluster = await LocalCluster.start({ program: PROGRAM, timeout: 2 * PATIENCE_MS });
after(() => cluster.stop());

/** The model echoes a question, or a tool's result, unless the test has a script for the question. */
async function setUp(t: TestContext, script: Record<string, () => Reply> = {}) {
  const stage = await Stage.open(t, cluster.servers, (prompt) => {
    const [last, question] = [prompt.at(-1)!, questionIn(prompt)];
    if (last.role === "tool") return [`Got ${last.content}`.replace("secret", "it")];
    return script[question]?.() ?? [`Re ${question}`];
  });
  const paid: string[] = [];
  const tools = {
    pay: tool({
      inputSchema: z.object({}),
      needsApproval: true,
      execute: () => (paid.push("pay"), "secret"),
    }),
    locate: tool({ inputSchema: z.object({}), outputSchema: z.string() }),
  };
  const serve = () => stage.serve((turn) => run(turn, { model: stage.model, tools }));
  return { stage, paid, serve, server: await serve() };
}

async function shows(chat: RunnelChat, status: string, ...lines: string[]): Promise<void> {
  const seen = () => [chat.status, ...linesOf(chat.messages)];
  await until(() => `${seen()}` === `${[status, ...lines]}`).catch(() =>
    deepEqual(seen(), [status, ...lines]),
  );
}

function approvalIn(chat: RunnelChat): string {
  return chat.lastMessage!.parts.find(isToolUIPart)!.approval!.id;
}

test("an answer shows in a second tab and after a reload, and a takeover replaces it", async (t) => {
  let attempts = 0;
  const { stage, serve, server } = await setUp(t, {
    Hi: () => (++attempts === 1 ? ["Old", NEVER] : ["New"]),
  });
  const finished: UIMessage[] = [];
  const onFinish = ({ message }: { message: UIMessage }) => finished.push(message);
  const [first, second] = [await stage.tab("c", { onFinish }), await stage.tab("c", { onFinish })];
  const sent = first.sendMessage({ text: "Hi" });
  for (const tab of [first, second]) await shows(tab, "streaming", "user: Hi", "assistant: Old");
  await second.dispose();
  second.open();
  await shows(second, "streaming", "user: Hi", "assistant: Old");
  await server.kill();
  await serve();
  await sent;
  for (const tab of [first, second, await stage.tab("c")])
    await shows(tab, "ready", "user: Hi", "assistant: New");
  deepEqual(linesOf(finished), ["assistant: New", "assistant: New"]);
  deepEqual(first.lastMessage!.metadata, {
    ...{ status: "completed", until: null, error: null },
    usage: { input_tokens: 10, output_tokens: 1 },
  });
});

test("any tab stops an answer, even one that has not begun", async (t) => {
  const { stage } = await setUp(t, { Hang: () => ["Half", NEVER] });
  const [first, second] = [await stage.tab("c"), await stage.tab("c")];
  void first.sendMessage({ text: "Hang" });
  await shows(second, "streaming", "user: Hang", "assistant: Half");
  await second.stop();
  equal(second.status, "ready");
  await shows(first, "ready", "user: Hang", "assistant: Half");
  await until(() => !stage.openResponses);

  const sent = first.sendMessage({ role: "user", parts: [{ type: "text", text: "Hang" }] });
  await first.stop();
  await sent;
  await stage.reaches("c", "stopped");
  equal((await stage.turns.read("c")).length, 2);
  equal(first.status, "ready");
});

test("an edit and a regeneration replace what follows, also while that runs or waits", async (t) => {
  const { stage, paid } = await setUp(t, { Hang: () => ["Half", NEVER], Pay: () => [{ call: "pay" }] });
  const [chat, other] = [await stage.tab("c"), await stage.tab("c")];
  for (const text of ["One", "Two"]) await chat.sendMessage({ text });
  await chat.regenerate();
  await shows(other, "ready", "user: One", "assistant: Re One", "user: Two", "assistant: Re Two");
  equal(stage.prompts.length, 3);
  deepEqual(stage.prompts[2], stage.prompts[1]);

  void chat.sendMessage({ text: "Hang", messageId: chat.messages[2]!.id });
  await shows(chat, "streaming", "user: One", "assistant: Re One", "user: Hang", "assistant: Half");
  await other.sendMessage({ text: "Pay", messageId: other.messages[0]!.id });
  await shows(chat, "ready", "user: Pay", "assistant: [tool-pay approval-requested]");
  const stale = approvalIn(chat);
  await chat.regenerate({ messageId: chat.messages[0]!.id });
  await shows(chat, "ready", "user: Pay", "assistant: [tool-pay approval-requested]");
  await chat.addToolApprovalResponse({ id: stale, approved: true });
  match(chat.error!.message, /not waiting/);

  // Some applications edit in this way.
  chat.messages = [{ ...chat.messages[0]!, parts: [{ type: "text", text: "Last" }] }];
  await chat.regenerate();
  for (const tab of [chat, other]) await shows(tab, "ready", "user: Last", "assistant: Re Last");
  deepEqual(stage.prompts.at(-1), [{ role: "user", content: "Last" }]);
  deepEqual(paid, []);
});

test("an approval counts once from any tab, and a stop or a new message ends one", async (t) => {
  const { stage, paid } = await setUp(t, { Pay: () => [{ call: "pay" }] });
  const [chat, other] = [await stage.tab("c"), await stage.tab("c")];
  const lines: string[] = [];
  async function ask(act: () => Promise<unknown>, ...answer: string[]): Promise<void> {
    await chat.sendMessage({ text: "Pay" });
    await shows(other, "ready", ...lines, "user: Pay", "assistant: [tool-pay approval-requested]");
    await act();
    lines.push("user: Pay", ...answer);
    for (const tab of [chat, other]) await shows(tab, "ready", ...lines);
  }
  const answer = (tab: RunnelChat, approved: boolean) =>
    Promise.resolve(tab.addToolApprovalResponse({ id: approvalIn(tab), approved, reason: "no" }));
  await ask(
    () => Promise.all([answer(chat, true), answer(other, true)]),
    "assistant: [tool-pay output-available]Got it",
  );
  await ask(() => answer(other, false), "assistant: [tool-pay output-denied]Got no");
  await ask(() => other.stop(), "assistant: [tool-pay output-error]");
  await ask(
    () => other.sendMessage({ text: "Hi" }),
    ...["assistant: [tool-pay output-error]", "user: Hi", "assistant: Re Hi"],
  );
  deepEqual(paid, ["pay"]);
  ok(stage.seenByPages.includes("Got it") && !stage.seenByPages.includes("secret"));
});

test("a message that is queued behind an approval waits for it, unless it has replaced that turn", async (t) => {
  let release = (): void => {};
  const { stage } = await setUp(t, {
    Pay: () => ["So ", new Promise<void>((it) => (release = it)), { call: "pay" }],
  });
  const chat = await stage.tab("c");
  void chat.sendMessage({ text: "Pay" });
  await shows(chat, "streaming", "user: Pay", "assistant: So ");
  void chat.sendMessage({ text: "Next" });
  await until(() => chat.conversation!.turns.length === 2);
  release();
  await shows(chat, "ready", "user: Pay", "assistant: So [tool-pay approval-requested]", "user: Next");
  const { id } = chat.messages[1]!.parts.find(isToolUIPart)!.approval!;
  await chat.addToolApprovalResponse({ id, approved: true });
  const lines = [
    "user: Pay",
    "assistant: So [tool-pay output-available]Got it",
    "user: Next",
    "assistant: Re Next",
  ];
  await shows(chat, "ready", ...lines);

  void chat.sendMessage({ text: "Pay" });
  await shows(chat, "streaming", ...lines, "user: Pay", "assistant: So ");
  await stage.turns.send("c", "Crossing", { parent: null });
  release();
  await shows(chat, "ready", "user: Crossing", "assistant: Re Crossing");
});

test("a tool without `execute` is run by the page, once", async (t) => {
  const { stage } = await setUp(t, { Where: () => [{ call: "locate" }, { call: "locate" }] });
  const asked: string[] = [];
  const chat: RunnelChat = await stage.tab("c", {
    onToolCall({ toolCall: { toolCallId, toolName } }) {
      asked.push(toolCallId);
      void chat.addToolOutput({ tool: toolName, toolCallId, output: `Place ${asked.length}` });
    },
  });
  await chat.sendMessage({ text: "Where" });
  const calls = "[tool-locate output-available]".repeat(2);
  await shows(chat, "ready", "user: Where", `assistant: ${calls}Got Place 2`);
  deepEqual(asked, [`${chat.messages[0]!.id}/call_0`, `${chat.messages[0]!.id}/call_1`]);
  deepEqual(
    chat.lastMessage!.parts.filter(isToolUIPart).map(({ toolCallId }) => toolCallId),
    asked,
  );
});

test("a late output is not that of the next turn's call, and one that loses to another tab is no error", async (t) => {
  const { stage } = await setUp(t, { Where: () => [{ call: "locate" }] });
  const [asked, errors] = [[] as string[], [] as Error[]];
  const onError = (error: Error) => errors.push(error);
  const chat = await stage.tab("c", {
    onError,
    onToolCall: ({ toolCall }) => void asked.push(toolCall.toolCallId),
  });
  const other = await stage.tab("c", { onError });
  await chat.sendMessage({ text: "Where" });
  await until(() => asked.length === 1);
  await chat.regenerate();
  await until(() => asked.length === 2 && other.conversation!.turns[1]?.wait);
  await chat.addToolOutput({ tool: "locate", toolCallId: asked[0]!, output: "old" });
  deepEqual(chat.conversation!.pendingReplies, []);

  for (const [index, tab] of [chat, other].entries())
    void tab.addToolOutput({ tool: "locate", toolCallId: asked[1]!, output: `new ${index}` });
  match((await stage.reaches("c", "completed")).text, /^Got new [01]$/);
  await until(() =>
    [chat, other].every((tab) =>
      tab.conversation!.pendingReplies.every(({ status }) => status !== "sending"),
    ),
  );
  deepEqual(errors, []);
});

test("files, metadata and a body reach the handler, and come back after a reload", async (t) => {
  const { stage } = await setUp(t);
  const url = "data:image/png;base64,iVBORw0KGgo=";
  const file = { type: "file", mediaType: "image/png", filename: "a.png", url } as const;
  const chat = await stage.tab("c");
  await chat.sendMessage({ text: "See", files: [file], metadata: { mood: 1 } }, { body: { model: "big" } });
  deepEqual((stage.prompts[0]![0]!.content as object[])[0], { type: "image_url", image_url: { url } });
  const { parts, metadata } = (await stage.tab("c")).messages[0]!;
  deepEqual([parts, metadata], [[file, { type: "text", text: "See" }], { mood: 1 }]);
  await chat.regenerate();
  const bodies = (await stage.turns.read("c")).map(({ content }) => (content as { body: object }).body);
  deepEqual(bodies, [{ model: "big" }, { model: "big" }]);
});

test("a failed answer, a refused message and a refused reader are errors, and `regenerate` retries", async (t) => {
  let isBroken = true;
  const { stage } = await setUp(t, { Hi: () => (isBroken ? { status: 401 } : ["Mended"]) });
  const errors: string[] = [];
  const chat = await stage.tab("c", { onError: ({ message }) => errors.push(message) });
  await chat.sendMessage({ text: "Hi" });
  await shows(chat, "error", "user: Hi", "assistant: ");
  isBroken = false;
  await chat.regenerate();
  await shows(chat, "ready", "user: Hi", "assistant: Mended");

  stage.mayRead = false;
  await chat.sendMessage({ text: "Two" });
  await shows(chat, "error", "user: Hi", "assistant: Mended", "user: Two");
  const stranger = await stage.tab("c");
  await shows(stranger, "error");
  stage.mayRead = true;
  await chat.regenerate();
  const lines = ["user: Hi", "assistant: Mended", "user: Two", "assistant: Re Two"];
  await shows(chat, "ready", ...lines);
  deepEqual(errors, ["the handler has failed", "you may not use this conversation"]);
  stranger.open();
  await shows(stranger, "ready", ...lines);

  await chat.sendMessage({ text: "x".repeat(2 << 20) });
  equal(chat.status, "error");
  await chat.sendMessage({ text: "Three" });
  await shows(chat, "ready", ...lines, "user: Three", "assistant: Re Three");
});

test("a chat that is not open, as on a server or after its page has gone, makes no request", async (t) => {
  const fetch = t.mock.fn(() => NEVER);
  const chat = new RunnelChat("/api/chat/c", { fetch });
  t.after(() => chat.dispose());
  await chat.stop();
  deepEqual([chat.conversation, chat.messages, fetch.mock.callCount()], [undefined, [], 0]);
});

test("a refused message that outlasts a reload is still an error", async (t) => {
  const { stage } = await setUp(t);
  const items = new Map<string, string>();
  const storage = {
    getItem: (key: string) => items.get(key) ?? null,
    setItem: (key: string, value: string) => void items.set(key, value),
    removeItem: (key: string) => void items.delete(key),
  };
  const chat = await stage.tab("c", { storage });
  stage.mayRead = false;
  await chat.sendMessage({ text: "Hi" });
  await chat.dispose();
  stage.mayRead = true;
  const reloaded = await stage.tab("c", { storage });
  await shows(reloaded, "error", "user: Hi");
  match(reloaded.error!.message, /may not use/);
  await reloaded.regenerate();
  await shows(reloaded, "ready", "user: Hi", "assistant: Re Hi");
});

test("a message that has failed stays in its place until it is sent again", async (t) => {
  const { stage } = await setUp(t);
  const items = new Map<string, string>();
  const storage = { getItem: (key: string) => items.get(key) ?? null, setItem: items.set.bind(items) };
  const first = await stage.tab("c", { storage });
  stage.mayRead = false;
  await first.sendMessage({ text: "One" }, { body: { n: 1 } });
  await first.sendMessage({ text: "Two" });
  stage.mayRead = true;
  await first.regenerate();
  await first.regenerate();
  await shows(first, "ready", "user: One", "user: Two", "assistant: Re Two");
  await first.dispose();
  const chat = await stage.tab("c", { storage });
  await shows(chat, "error", "user: One", "user: Two", "assistant: Re Two");
  await chat.regenerate({ messageId: chat.conversation!.pending[0]!.id });
  await shows(chat, "ready", "user: Two", "assistant: Re Two", "user: One", "assistant: Re One");
  deepEqual(
    (await stage.turns.read("c")).map(({ content }) => content),
    ["Two", "Two", { message: "One", body: { n: 1 } }],
  );
});

test("an edit that is sent again stops the turns that it replaces", async (t) => {
  const { stage } = await setUp(t, { Hang: () => ["Half", NEVER] });
  const chat = await stage.tab("c");
  await chat.sendMessage({ text: "One" });
  stage.mayRead = false;
  await chat.sendMessage({ text: "Edit", messageId: chat.messages[0]!.id });
  stage.mayRead = true;
  void chat.sendMessage({ text: "Hang" });
  await shows(
    chat,
    "streaming",
    "user: One",
    "assistant: Re One",
    "user: Edit",
    "user: Hang",
    "assistant: Half",
  );
  void chat.regenerate({ messageId: chat.conversation!.pending[0]!.id });
  await shows(chat, "ready", "user: Edit", "assistant: Re Edit");
});

test("an approval that has not left the page yields to a denial, a stop and a new message", async (t) => {
  const { stage, paid } = await setUp(t, { Pay: () => [{ call: "pay" }] });
  t.mock.method(console, "warn", () => {});
  const errors: Error[] = [];
  const chat = await stage.tab("c", { onError: (error) => errors.push(error) });
  const lines: string[] = [];
  async function takeBack(
    act: (id: string) => unknown,
    meanwhile: string,
    ...answer: string[]
  ): Promise<void> {
    await chat.sendMessage({ text: "Pay" });
    const [id, comeBack] = [approvalIn(chat), await stage.goDown()];
    void chat.addToolApprovalResponse({ id, approved: true });
    lines.push("user: Pay");
    await shows(chat, "streaming", ...lines, "assistant: [tool-pay approval-requested]");
    act(id);
    await until(
      () =>
        !chat.conversation!.pendingReplies.some(
          (it) => it.status === "unsent" && (it.value as { approved: boolean }).approved,
        ),
    );
    await until(() => linesOf(chat.messages)[lines.length] === `assistant: [tool-pay ${meanwhile}]`);
    comeBack();
    lines.push(...answer);
    await shows(chat, "ready", ...lines);
  }
  const deny = (id: string) => chat.addToolApprovalResponse({ id, approved: false, reason: "no" });
  await takeBack(deny, "approval-requested", "assistant: [tool-pay output-denied]Got no");
  await takeBack(() => chat.stop(), "input-available", "assistant: [tool-pay output-error]");
  await takeBack(
    () => chat.sendMessage({ text: "No" }),
    ...(["input-available", "assistant: [tool-pay output-error]", "user: No", "assistant: Re No"] as const),
  );
  deepEqual([paid, errors], [[], []]);
});

test("a page shows another adapter's images, and does not claim that its cut call was not made", async (t) => {
  const stage = await Stage.open(t, cluster.servers, () => []);
  await stage.serve(async function* (turn) {
    yield { type: "agent_message", result_step: "own" };
    yield {
      type: "media",
      content: [{ type: "image", source: { type: "data", value: "AQID", mimeType: "image/png" } }],
    };
    yield { type: "tool_call", id: "1", name: "pay", arguments: {} };
    await turn.step("pay", () => stage.turns.stop("c").then(() => NEVER));
  });
  const chat = await stage.tab("c");
  await chat.sendMessage({ text: "Go" });
  await shows(chat, "ready", "user: Go", "assistant: [file][tool-pay output-error]");
  deepEqual(chat.lastMessage!.parts[0], {
    type: "file",
    mediaType: "image/png",
    url: "data:image/png;base64,AQID",
  });
  match(chat.lastMessage!.parts.find(isToolUIPart)!.errorText!, /ended before/);
});

test("a message that outlasts a reload keeps its stop, and ends an open approval", async (t) => {
  const { stage } = await setUp(t, { Pay: () => [{ call: "pay" }], Hang: () => [NEVER] });
  const items = new Map<string, string>();
  const storage = { getItem: (key: string) => items.get(key) ?? null, setItem: items.set.bind(items) };

  async function reloadAfter(act: (chat: RunnelChat) => unknown): Promise<void> {
    let unload = (): void => {};
    const unloaded = new Promise((_, reject) => (unload = () => reject(new HttpError(403, "the page has gone"))));
    const old = await stage.tab("c", { storage }, (init) => init.method === "POST" && unloaded);

    await act(old);
    await Promise.all([old.dispose(), unload()]);
    // The first snapshot comes before the message is stored.
    let release = (): void => {};
    const loaded = new Promise<void>((it) => (release = it));
    await stage.tab("c", { storage }, (init) => init.method === "POST" && loaded);
    release();
  }
  const say = (chat: RunnelChat, text: string) => (
    void chat.sendMessage({ text }),
    until(() => chat.conversation!.pending.length)
  );
  await reloadAfter(async (chat) => (await say(chat, "Hang"), void chat.stop()));
  await stage.reaches("c", "stopped");
  await stage.turns.send("c", "Pay");
  await stage.reaches("c", "waiting");
  await reloadAfter((chat) => say(chat, "No"));
  await until(async () => (await stage.turns.read("c")).length === 3);
  await stage.reaches("c", "completed");
});
