/** Turns against a real cluster, with the workers in this process. `turns-faults.test.ts` has the rest. */

import { deepEqual, equal, match, ok, rejects, throws } from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { context, propagation, trace } from "@opentelemetry/api";
import { NodeTracerProvider } from "@opentelemetry/sdk-trace-node";

import { Conversation, type ConversationOptions } from "../dist/turns/browser.js";
import type { Handler, ServeOptions, Turn, TurnEvent, TurnState } from "../dist/turns/index.js";
import {
  Busy,
  Fail,
  NotWaiting,
  Postpone,
  Turns,
  applyEvent,
  eventResponse,
  fetchHandler,
} from "../dist/turns/index.js";
import { Cluster, PATIENCE_MS, ROOT, until } from "./cluster.js";
import { LINK } from "../dist/turns/turns.js";

/** With this deadline no keep-alive is sent during a test, and no loan is overrun. */
const LONG = { deadline: 10 * PATIENCE_MS };
const OPEN = { authorize: "everybody" } as const;
const cluster = await Cluster.start();
const client = cluster.client();
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

/** A new topic, and a device that watches its conversation "c" from before the first message. */
async function setUp(t: TestContext) {
  const topic = `turns-${randomUUID()}`;
  const turns = await Turns.open<string>(client, { topic });
  const [end, running] = [new AbortController(), [] as Promise<void>[]];
  t.after(async () => {
    end.abort();
    await Promise.all(running);
  });
  const device = { turns: [] as TurnState<string>[], events: [] as TurnEvent<string>[] };
  async function watch() {
    for await (const event of turns.watch("c", { signal: end.signal })) {
      if (event.type === "turn") {
        const old = device.turns.find(({ id }) => id === event.turn.id);
        const restarts = event.turn.resumed === "restarted" && !old?.resumed;
        equal(event.turn.text, restarts ? "" : (old?.text ?? ""), "text has changed with no event");
      }
      device.events.push(event);
      device.turns = applyEvent(device.turns, event);
    }
  }
  running.push(watch());
  await until(() => device.events.length);
  deepEqual(device.events[0], { type: "snapshot", turns: [] });

  /** Returns a function that stops the server. */
  function serve(handler: Handler<string>, options: ServeOptions = {}): () => Promise<void> {
    const stop = new AbortController();
    end.signal.addEventListener("abort", () => stop.abort());
    const serving = turns.serve(handler, { drain: 0, ...options, signal: stop.signal });
    running.push(serving);
    return () => (stop.abort(), serving);
  }
  async function sees(id: string, fields: Partial<TurnState<string>>): Promise<TurnState<string>> {
    const fits = (turn: TurnState<string>) =>
      Object.entries({ id, ...fields }).every(([key, value]) => turn[key as keyof TurnState] === value);
    await until(() => device.turns.some(fits));
    return device.turns.find(({ id: other }) => other === id)!;
  }
  return { topic, turns, device, serve, sees };
}

/** Answers with the message. After the message "hang" it falls silent. */
async function* echo(turn: Turn<string>): AsyncGenerator<string> {
  yield turn.content;
  if (turn.content === "hang" && !turn.signal.aborted) await once(turn.signal, "abort");
}

test("a wait lets the steps beside it run first", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  const ran: string[] = [];
  serve(async function* (turn) {
    const step = (name: string) => turn.step(name, () => ran.push(name));
    await Promise.all([turn.wait("approval"), step("draft").then(() => step("notify"))]);
    yield "never";
  });
  await sees(await turns.send("c", "?"), { status: "waiting" });
  deepEqual(ran, ["draft", "notify"]);
});

test("a step or a call that nobody awaits is no unhandled rejection", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  let step: Promise<unknown> | undefined;
  serve(async function* (turn) {
    let begun = () => {};
    step = turn.step("title", () => (begun(), once(turn.signal, "abort")).then(() => null));
    await new Promise<void>((resolve) => (begun = resolve));
    yield "word";
    await once(turn.signal, "abort");
  });
  const renaming = turns.rename("absent", "A title");
  const id = await turns.send("c", "?");
  await sees(id, { text: "word" });
  await turns.stop("c");
  await sees(id, { status: "stopped" });
  await rejects(step!, /attempt at the turn has ended/);
  await rejects(renaming, { code: "NO_SUCH_CHANNEL" });
});

test("queued turns run one at a time, with their history", async (t) => {
  const { turns, device, serve, sees } = await setUp(t);
  let running = 0;
  async function* answer(turn: Turn<string>) {
    equal(++running, 1);
    await sleep(10);
    yield `${turn.content} after [${turn.history.map(({ id }) => id)}] for ${turn.headers.user}`;
    running--;
  }
  serve(answer);
  serve(answer);
  for (const id of "abbca") await turns.send("c", id, { id, headers: { user: "ada" } });
  await sees("c", { status: "completed" });
  const texts = device.turns.map(({ text }) => text);
  deepEqual(texts, ["a after [] for ada", "b after [a] for ada", "c after [a,b] for ada"]);
  deepEqual(await turns.read("c"), device.turns);
});

test("a finished answer loads in one piece, and leaves nothing unread", async (t) => {
  const { topic, turns, serve, sees } = await setUp(t);
  const pieces = ["line\n", '"é', "\ud83d", "\ude00", "\u2028", ..."0123456789"];
  serve(async function* (turn) {
    for (const [index, piece] of pieces.entries()) {
      yield piece;
      await sees(turn.id, { text: pieces.slice(0, index + 1).join("") });
    }
  });
  await client.send("c", "This is not a record, and is ignored.", { topic });
  const done = await sees(await turns.send("c", "?"), { status: "completed", text: pieces.join("") });
  for await (const event of turns.watch("c")) {
    deepEqual(event, { type: "snapshot", turns: [done] });
    break;
  }
  await until(async () => (await client.inspect("c", { topic })).groups.get("default")?.unread === 0);
  equal((await client.read("c", { topic })).end.seq, 4);
});

/** Only an earlier release allows that while the topic is marked. */
async function closeConversation(name: string, topic: string): Promise<void> {
  await client.admin.setTopic(topic, { holdsTurns: false });
  await client.append(name, [], { close: true, topic });
  await client.admin.setTopic(topic, { holdsTurns: true });
}

test("a watcher of a closed conversation waits, and sees its deletion", async (t) => {
  const { topic, turns, device, sees } = await setUp(t);
  await sees(await turns.send("c", "hello"), { status: "queued" });
  const [began, before] = [performance.now(), device.events.length];
  await closeConversation("c", topic);
  await sleep(500);
  const count = device.events.length - before;
  ok(count <= 5 + (performance.now() - began) / 500, `${count} events`);
  await client.delete("c", { force: true, topic });
  await until(() => !device.turns.length);
});

test("a slow watcher of a closed conversation sees its parking", async (t) => {
  const { topic, turns } = await setUp(t);
  await turns.send("closed", "hello");
  await closeConversation("closed", topic);
  const deadline = performance.now() + PATIENCE_MS;
  for await (const event of turns.watch("closed")) {
    if (event.type === "turn") return equal(event.turn.status, "parked");
    if (event.type === "snapshot") {
      const lease = await client.lease("closed", { span: 60_000, topic });
      while (!(await lease.fail()).parked);
    }
    ok(performance.now() < deadline, "the watcher shows no parking");
    await sleep(300);
  }
  ok(false, "the watcher has ended");
});

test("a slow watcher gets the text before the end", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  serve(echo);
  const steps = [];
  for await (const event of turns.watch("c")) {
    if (event.type === "snapshot") await sees(await turns.send("c", "hello"), { status: "completed" });
    if (event.type === "text") steps.push(event.text);
    if (event.type === "turn") steps.push(event.turn.status);
    if (steps.includes("completed")) break;
  }
  deepEqual(steps, ["queued", "running", "hello", "completed"]);
});

test("a stop cancels a silent handler, and keeps its text", async (t) => {
  const { turns, device, serve, sees } = await setUp(t);
  const steps: string[] = [];
  serve(async function* (turn) {
    steps.push(turn.id);
    yield* echo(turn);
    if (!turn.signal.aborted) return;
    steps.push("cancelled");
    yield "This comes too late.";
  }, LONG);
  for (const [id, content] of Object.entries({ running: "hang", queued: "never", next: "hello" }))
    await turns.send("c", content, { id });
  await sees("running", { text: "hang" });
  await turns.stop("c", "queued");
  await sees("queued", { status: "stopped" });
  equal(device.turns[0]?.status, "running");
  await turns.stop("c");
  await sees("running", { status: "stopped", text: "hang" });
  await sees("next", { status: "completed" });
  deepEqual(steps, ["running", "cancelled", "next"]);
});

test("a handler that ignores its signal does not block the conversation", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  serve(async function* (turn) {
    yield turn.content;
    if (turn.content === "hang") await new Promise(() => {});
  });
  await sees(await turns.send("c", "hang"), { text: "hang" });
  await sees(await turns.send("c", "hello", { whenBusy: "interrupt" }), { status: "completed" });
});

test("a message can interrupt, or be rejected", async (t) => {
  const { turns, device, serve, sees } = await setUp(t);
  serve(echo);
  const sends = [..."01234567"].map((id) => turns.send("c", "hang", { id, whenBusy: "reject" }));
  const outcomes = await Promise.all(sends.map((send) => send.catch((error) => error)));
  const [first, ...others] = outcomes.filter((outcome) => !(outcome instanceof Busy));
  deepEqual(others, []);
  equal(await turns.send("c", "hang", { id: first, whenBusy: "reject" }), first);
  await sees(first, { text: "hang" });

  await turns.send("c", "never", { id: "queued" });
  await turns.send("c", "hang", { id: "urgent", whenBusy: "interrupt" });
  await sees("urgent", { text: "hang" });
  // A repeat of the message must not interrupt the turn that it began.
  await turns.send("c", "hang", { id: "urgent", whenBusy: "interrupt" });
  await turns.stop("c", "urgent");
  await sees("urgent", { status: "stopped" });
  await sees(await turns.send("c", "hello", { whenBusy: "reject" }), { status: "completed" });
  deepEqual(
    device.turns.map(({ status, text }) => `${status} ${text}`),
    ["interrupted hang", "interrupted ", "stopped hang", "completed hello"],
  );
});

test("a postponed turn waits without delaying other conversations", async (t) => {
  const { topic, turns, device, serve, sees } = await setUp(t);
  const starts: number[] = [];
  async function* answer(turn: Turn<string>) {
    starts.push(Date.now());
    turn.resume();
    yield `${turn.attempt} `;
    if (turn.attempt === 1) throw new Postpone(Number(turn.content));
  }
  serve(answer, { concurrency: 1 });
  await turns.send("other", "3600000");
  await until(
    async () => (await client.inspect("other", { topic })).groups.get("default")?.paused.suspendedUntilMs,
  );
  await sees(await turns.send("c", "500"), { status: "completed", text: "1 2 ", resumed: "continued" });
  const [due] = device.events.flatMap((event) => (event.type === "turn" && event.turn.until) || []);
  ok(starts.length === 3 && starts[1]! + 500 <= due! && due! <= starts[2]!, `${starts} and ${due}`);

  await turns.stop("other");
  const [stopped] = await turns.read("other");
  deepEqual([stopped?.status, stopped?.text], ["stopped", "1 "]);
});

test("a failed turn keeps its text, and blocks nothing", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  const errors: unknown[] = [];
  async function* answer(turn: Turn<string>) {
    yield "begun";
    if (turn.id === "throws") throw new SyntaxError();
    if (turn.id === "not text") yield 7 as unknown as string;
    if (turn.id === "too long") yield "x".repeat(32 << 20);
  }
  serve(answer, { onError: (error) => errors.push((error as Error).name) });
  const bad = ["throws", "not text", "too long"];
  for (const id of [...bad, "good"]) await turns.send("c", "?", { id });
  await sees("good", { status: "completed" });
  for (const id of bad) await sees(id, { status: "failed", text: "begun", attempt: 1 });
  deepEqual(errors, ["SyntaxError", "Refused", "Refused"]);
});

test("a silent handler keeps its turn beyond the deadline", async (t) => {
  const { turns, device, serve, sees } = await setUp(t);
  serve(async function* () {
    // Heartbeats are 2 s apart, so three of them outlast the deadline of 4 s.
    const before = device.events.length;
    await until(() => device.events.slice(before).filter(({ type }) => type === "heartbeat").length >= 3);
    yield "done";
  });
  equal((await sees(await turns.send("c", "?"), { status: "completed" })).attempt, 1);
});

for (const [resumed, text] of [["continued", "hang on"] as const, ["restarted", " on"] as const]) {
  test(`a server that stops hands its turn over, and the answer is ${resumed}`, async (t) => {
    const { turns, serve, sees } = await setUp(t);
    const stop = serve(echo, LONG);
    const id = await turns.send("c", "hang");
    await sees(id, { text: "hang" });
    serve(async function* (turn) {
      equal(turn.textSoFar, "hang");
      if (resumed === "continued") turn.resume();
      yield " on";
    });
    await stop();
    await sees(id, { status: "completed", text, resumed, attempt: 2 });
  });
}

for (const status of ["stopped", "failed"] as const) {
  test(`a turn without a server is ${status} by a stop or a skip, and is not run again`, async (t) => {
    const { topic, turns, serve, sees } = await setUp(t);
    const stop = serve(echo);
    const id = await turns.send("c", "hang");
    await sees(id, { text: "hang" });
    await stop();
    if (status === "stopped") await turns.stop("c");
    else {
      await using operator = await client.attach("c", { topic });
      await operator.commit(await operator.next());
    }
    serve(echo);
    await sees(id, { status, text: "hang", attempt: 1 });
  });
}

test("a watcher outlasts a deletion", async (t) => {
  const { topic, turns, device, serve, sees } = await setUp(t);
  serve(echo);
  await sees(await turns.send("c", "hang"), { text: "hang" });
  await client.delete("c", { topic, force: true });
  await until(() => !device.turns.length);
  await sees(await turns.send("c", "again"), { status: "completed", text: "again" });
  equal(device.turns.length, 1);
});

test("a topic that would trim transcripts is refused", async () => {
  await rejects(Turns.open(client, { topic: "default" }), /set its history to never/);
});

test("the Fetch-style routes, and the browser's reader", async (t) => {
  const { turns, serve } = await setUp(t);
  serve(async function* (turn) {
    yield `é${JSON.stringify(turn.headers)}`;
    await once(turn.signal, "abort");
  });
  const authorize = (_: Request, conversation: string) => conversation.startsWith("ada/");
  const handle = fetchHandler(turns, { prefix: "/chat", whenBusy: "reject", authorize });
  let hasLostAnAnswer = false;
  async function unreliableFetch(url: string, init: RequestInit): Promise<Response> {
    const headers = { ...init.headers, traceparent: "00-1", cookie: "secret" };
    const response = await handle(new Request(`http://app${url}`, { ...init, headers }));
    if (init.method === "POST" && !hasLostAnAnswer) {
      hasLostAnAnswer = true;
      throw new TypeError("the connection has broken");
    }
    const byteByByte = new TransformStream<Uint8Array, Uint8Array>({
      transform: (chunk, stream) => chunk.forEach((byte) => stream.enqueue(Uint8Array.of(byte))),
    });
    return new Response(response.body?.pipeThrough(byteByByte, { signal: init.signal! }), response);
  }
  const chat = new Conversation("/chat/ada%2F1", () => {}, { fetch: unreliableFetch });
  t.after(() => chat.close());
  await chat.send("?");
  await until(() => chat.current?.text === 'é{"traceparent":"00-1"}');
  await rejects(chat.send("?"), { status: 409 });
  await chat.stop();
  await until(() => chat.turns[0]?.status === "stopped");
  deepEqual(await turns.read("ada/1"), chat.turns);

  const refusal = new Promise((_, onError) => {
    new Conversation("/chat/bo%2F1", () => {}, { fetch: unreliableFetch, onError });
  });
  await rejects(refusal, { status: 403, isFinal: true });
  async function post(path: string, value: unknown, type = "application/json"): Promise<number> {
    const init = { method: "POST", headers: { "Content-Type": type }, body: JSON.stringify(value) };
    return (await handle(new Request(`http://app/chat/${path}`, init))).status;
  }
  equal(await post("ada/2/messages", { content: "?" }, "text/plain"), 415);
  equal(await post("ada/2/messages", { content: "x".repeat(1 << 20) }), 413);
  for (const body of [[1], { id: "a" }, { id: 7, content: "?" }])
    equal(await post("ada/2/messages", body), 400);
  for (const name of ["x".repeat(230), "%ff"])
    equal(await post(`ada/${name}/messages`, { content: "?" }), 400);
  deepEqual([await post("ada/2/events", {}), await post("ada/2/other", {})], [405, 404]);
  match(await (await handle(new Request("http://app/chat/browser.js"))).text(), /export class Conversation/);
});

test("being let into a conversation gives no right to reply", async (t) => {
  const { turns } = await setUp(t);
  const body = JSON.stringify({ id: "a", name: "approval", value: true });
  const post = { method: "POST", headers: { "Content-Type": "application/json" }, body };
  const [yes, no] = [() => true, () => false];
  // A reply that is let in finds no waiting turn.
  for (const [options, status] of [
    [{ authorize: yes }, 403],
    [{ authorize: yes, authorizeReply: no }, 403],
    [{ authorize: no, authorizeReply: yes }, 403],
    [{ ...OPEN, authorizeReply: no }, 403],
    [{ authorize: yes, authorizeReply: yes }, 409],
    [{ authorize: yes, authorizeReply: "everybody" }, 409],
  ] as const)
    equal((await fetchHandler(turns, options)(new Request("http://app/c/reply", post))).status, status);
});

test("the routes require a check or the choice to have none, and only true lets a request in", async (t) => {
  const { turns } = await setUp(t);
  for (const options of [undefined, {}, { authorize: null }, { authorize: true }, { authorize: "nobody" }])
    throws(() => fetchHandler(turns, options as never), /`authorize` must be/);
  for (const verdict of [false, undefined, new Response(null, { status: 403 })]) {
    const handle = fetchHandler(turns, { authorize: async () => verdict as never });
    const post = { method: "POST", headers: { "Content-Type": "application/json" }, body: '{"content": 1}' };
    for (const [route, init] of Object.entries({
      messages: post,
      stop: post,
      reply: post,
      events: {},
      turns: {},
    }))
      equal((await handle(new Request(`http://app/c/${route}`, init))).status, 403);
  }
  deepEqual(await turns.read("c"), []);
});

test("the Python client has the current copy of the browser's reader", () => {
  const [compiled, copy] = ["typescript/dist", "python/src/runnel"].map(
    (it) => `clients/${it}/turns/browser.js`,
  );
  const isCurrent = readFileSync(join(ROOT, compiled!)).equals(readFileSync(join(ROOT, copy!)));
  ok(isCurrent, `run: cp ${compiled} ${copy}`);
});

test("watching creates no channel, and goes on if one is created without a message", async (t) => {
  const { topic, turns, device, serve, sees } = await setUp(t);
  await until(() => device.events.some(({ type }) => type === "heartbeat"));
  equal((await client.inspect("c", { topic })).exists, false);
  await client.append("c", [], { topic });
  serve(echo);
  await sees(await turns.send("c", "hello"), { status: "completed", text: "hello" });
});

test("an output expires only once it is not the only copy of its text", async (t) => {
  const { topic, turns, serve, sees } = await setUp(t);
  async function outputs(): Promise<string> {
    const conversations = [];
    for await (const { name } of client.channels("", { topic: `${topic}.output` }))
      conversations.push(name.split("/")[0]);
    return conversations.join();
  }
  const stop = serve(echo);
  await turns.send("deleted", "hang");
  await sees(await turns.send("c", "hang"), { text: "hang" });
  await until(async () => (await turns.read("deleted"))[0]?.text === "hang");
  await stop();
  await client.delete("deleted", { topic, force: true });
  await client.admin.setTopic(`${topic}.output`, { idle: 1_000 });
  await turns[LINK].ask("sweep", { quiet: 0 });
  await sleep(1_500);
  await until(async () => (await outputs()) === "c");
  equal((await turns.read("c"))[0]?.text, "hang");

  await client.admin.setTopic(`${topic}.output`, { idle: 3_600_000 });
  await turns.stop("c");
  serve(echo);
  await sees(await turns.send("c", "hello"), { status: "completed" });
  await client.admin.setTopic(`${topic}.output`, { idle: 1_000 });
  await until(async () => (await outputs()) === "");
  deepEqual(
    (await turns.read("c")).map(({ text }) => text),
    ["hang", "hello"],
  );
});

test("an output topic without a group is given one", async () => {
  const topic = `turns-${randomUUID()}`;
  await client.admin.createTopic(`${topic}.output`, { groups: [], history: Infinity });
  await Promise.all([Turns.open(client, { topic }), Turns.open(client, { topic })]);
  const output = (await client.admin.describe()).topics.find(({ name }) => name === `${topic}.output`);
  deepEqual(
    output?.groups.map(({ name }) => name),
    ["default"],
  );
});

test("a topic of turns refuses a short history, whoever created it", async () => {
  const topic = `turns-${randomUUID()}`;
  await client.admin.createTopic(topic, { history: Infinity });
  await Turns.open(client, { topic });
  for (const name of [topic, `${topic}.output`])
    await rejects(client.admin.setTopic(name, { history: 60_000 }), /holds turns/);
});

test("watchers are told of an operator's suspension", async (t) => {
  const { topic, turns, serve, sees } = await setUp(t);
  serve(echo);
  await sees(await turns.send("c", "hang", { id: "a" }), { text: "hang" });
  await client.suspend("c", Infinity, { topic });
  deepEqual(await turns.read("c"), [await sees("a", { suspended: true })]);
  await client.resume("c", { topic });
  ok(!("suspended" in (await sees("a", { attempt: 2 }))));
});

async function outputsIn(topic: string): Promise<string[]> {
  const names = [];
  for await (const { name, exists } of client.channels("", { topic: `${topic}.output` }))
    if (exists) names.push(name);
  return names.sort();
}

for (const [status, text] of [
  ["completed", "hello"],
  ["running", "hang"],
] as const)
  test(`the answer of a ${status} turn does not outlast its conversation's channel`, async (t) => {
    const { topic, turns, serve, sees } = await setUp(t);
    serve(echo);
    await sees(await turns.send("c", text), { status, text });
    await client.delete("c", { topic, force: true });
    await until(async () => !(await outputsIn(topic)).length);
  });

test("deleting a conversation takes the outputs of dead servers, and no other's", async (t) => {
  const { topic, turns } = await setUp(t);
  await turns.send("c", "?");
  for (const output of ["c/7", "c/12", "c/7/9", "cd/7"])
    await client.send(output, '{"text": "secret"}', { topic: `${topic}.output` });
  for (const _ of ["once", "again"]) await turns.delete("c");
  deepEqual([await turns.read("c"), await outputsIn(topic)], [[], ["c/7/9", "cd/7"]]);
});

test("the routes store content as it was sent, or refuse it", async (t) => {
  const { turns } = await setUp(t);
  const handle = fetchHandler(turns, OPEN);
  async function post(content: string | Buffer, start = ""): Promise<number> {
    const body = Buffer.concat([`${start}{"content": `, content, "}"].map((part) => Buffer.from(part)));
    const init = { method: "POST", headers: { "Content-Type": "application/json" }, body };
    return (await handle(new Request("http://app/kept/messages", init))).status;
  }
  const latin1 = Buffer.from('"café"', "latin1");
  for (const changed of [
    "7340032991827364513",
    '["\\\\", -9007199254740993]',
    "1".repeat(400),
    "1e999",
    latin1,
  ])
    equal(await post(changed), 400, String(changed));
  const kept = [2 ** 53, 2 ** 60, 0.1 + 0.2, 1e-7, 1e300, '\\" 7340032991827364513', '"'.repeat(400_000)];
  equal(await post(JSON.stringify(kept), "\ufeff"), 202);
  await rejects(turns.send("kept", [NaN] as never), { code: "BAD_REQUEST" });
  deepEqual(
    (await turns.read("kept")).map(({ content }) => content),
    [kept],
  );
});

/** A page whose POSTs go to `post`. Its events stop coming after a snapshot of `seen`, as a frozen server's do. */
function openPage(
  t: TestContext,
  post: (request: Request) => Promise<Response>,
  seen: TurnState[] = [],
): Conversation {
  const snapshot = Buffer.from(`data: ${JSON.stringify({ type: "snapshot", turns: seen })}\n\n`);
  async function fetch(url: string, init: RequestInit): Promise<Response> {
    if (init.method === "POST") return post(new Request(`http://app${url}`, init));
    return new Response(
      new ReadableStream({
        start(stream) {
          stream.enqueue(snapshot);
          init.signal!.onabort = () => stream.close();
        },
      }),
    );
  }
  const page = new Conversation("/c", () => {}, { fetch });
  t.after(() => page.close());
  return page;
}

for (const status of [429, 503])
  test(`a page's stop overtakes a message that keeps getting ${status}, and ends the turn that it sees`, async (t) => {
    const { turns } = await setUp(t);
    const handle = fetchHandler(turns, OPEN);
    let isLimited = true;
    const post = async (request: Request) =>
      isLimited && request.url.endsWith("/messages") ? new Response("", { status }) : handle(request);
    await turns.send("c", "first");
    const page = openPage(t, post, await turns.read("c"));
    await until(() => page.current);
    const sent = [page.send("second")];
    await page.stop();
    isLimited = false;
    await Promise.all([...sent, page.send("third")]);
    const stored = (await turns.read("c")).map(({ content, status }) => `${content} ${status}`);
    deepEqual(stored, ["first stopped", "second queued", "third queued"]);
  });

test("a page waits for as long as Retry-After says, or gives up at once if that is too long", async (t) => {
  const [waits, times] = [["1", "60", new Date(Date.now() + 3_600_000).toUTCString()], [] as number[]];
  const page = openPage(t, async () => {
    times.push(performance.now());
    return new Response("", { status: 429, headers: { "Retry-After": waits.shift()! } });
  });
  await rejects(page.send("?"), { status: 429, retryAfterMs: 60_000 });
  ok(times[1]! - times[0]! >= 1_000);
  await rejects(page.send("?"), ({ retryAfterMs }) => retryAfterMs > 3_000_000);
  equal(times.length, 3);
});

test("a page keeps a message until it is among the turns, through a failure and reloads", async (t) => {
  const { turns } = await setUp(t);
  const [handle, items] = [fetchHandler(turns, OPEN), new Map<string, string>()];
  const storage = { getItem: (key: string) => items.get(key) ?? null, setItem: items.set.bind(items) };
  function load(post: (request: Request) => Promise<Response>): Conversation {
    async function fetch(url: string, init: RequestInit): Promise<Response> {
      const response = await (init.method ? post : handle)(new Request(`http://app${url}`, init));
      return new Response(
        response.body?.pipeThrough(new TransformStream(), { signal: init.signal! }),
        response,
      );
    }
    const page = new Conversation("/c", () => {}, { fetch, storage });
    t.after(() => page.close());
    return page;
  }
  const refusing = load(async () => Response.json({ detail: "too long" }, { status: 413 }));
  await rejects(refusing.send("first", "a"));
  const failed = { id: "a", content: "first", status: "failed", error: "too long" };
  deepEqual(refusing.pending, [failed]);
  refusing.close();
  const frozen = load(() => new Promise(() => {}));
  void frozen.send("second", "b");
  deepEqual(frozen.pending, [failed, { id: "b", content: "second", status: "sending" }]);
  frozen.close();

  const page = load(handle);
  equal(page.connection, "connecting");
  await until(() => page.turns.length);
  deepEqual([page.connection, page.pending], ["connected", [failed]]);
  await page.send("first", "a");
  await until(() => !page.pending.length);
  deepEqual([page.turns.map(({ id }) => id), load(handle).pending], [["b", "a"], []]);
});

test("a page is not told of a refusal while an earlier attempt may still be stored", async (t) => {
  const statuses = [409, 503, 409, 409];
  const page = openPage(t, async () => new Response("", { status: statuses.shift()! }));
  await rejects(page.send("?", "a"), { name: "HttpError", status: 409 });
  for (const _ of ["first", "again"]) await rejects(page.send("?", "a"), { name: "UnknownOutcome", id: "a" });
});

test("a page that is behind stops the oldest unfinished turn, and a late copy stops no other", async (t) => {
  const { turns } = await setUp(t);
  const [handle, stops] = [fetchHandler(turns, OPEN), [] as Request[]];
  const statuses = async () => (await turns.read("c")).map(({ status }) => status);
  function post(request: Request): Promise<Response> {
    if (request.url.endsWith("/stop")) stops.push(request.clone());
    return handle(request);
  }
  await turns.send("c", "from another device");
  const stale = openPage(t, post, await turns.read("c"));
  await until(() => stale.current);
  await openPage(t, post).stop();
  deepEqual(await statuses(), ["stopped"]);
  await stale.send("?");
  await stale.stop();
  await stale.send("?");
  for (const stop of stops) equal((await handle(stop)).status, 204);
  deepEqual(await statuses(), ["stopped", "stopped", "queued"]);
});

test("a page's stop passes over an interrupted turn whose server has died", async (t) => {
  const { topic, turns, device, sees } = await setUp(t);
  await turns.send("c", "?", { id: "a" });
  await client.append("c", JSON.stringify({ type: "start", id: "a", epoch: 0, text: "" }), { topic });
  await turns.send("c", "?", { id: "b", whenBusy: "interrupt" });
  await turns.send("c", "?", { id: "c" });
  await sees("c", { status: "queued" });
  deepEqual(await turns.read("c"), device.turns);
  const page = openPage(t, fetchHandler(turns, OPEN), device.turns);
  await until(() => page.current);
  for (const _ of ["click", "click before the page has changed"]) await page.stop();
  const statuses = (await turns.read("c")).map(({ status }) => status);
  deepEqual(statuses, ["running", "stopped", "queued"]);
});

for (const state of ["queued", "running"])
  test(`a page's stop ends a turn that was parked while ${state}`, async (t) => {
    const { topic, turns, serve, sees } = await setUp(t);
    await client.admin.setTopic(topic, { maxAttempts: 1 });
    for (const id of "ab") await turns.send("c", "?", { id });
    if (state === "running")
      await client.append("c", JSON.stringify({ type: "start", id: "a", epoch: 0, text: "" }), { topic });
    {
      await using hold = await client.attach("c", { topic });
      await hold.next();
      while (!(await hold.fail()).parked);
    }
    const page = openPage(t, fetchHandler(turns, OPEN), await turns.read("c"));
    await until(() => page.current?.status === "parked");
    await page.stop();
    serve(echo);
    await sees("a", { status: "stopped" });
    await sees("b", { status: "completed" });
  });

test("a page does not take a receipt that was cut short for a refusal", async (t) => {
  const bodies = ['{"id": "', '{"id": "a"}'];
  const page = openPage(t, async () => new Response(bodies.shift(), { status: 202 }));
  equal(await page.send("?", "a"), "a");
});

test("a page waits for a large message to cross a slow link", async (t) => {
  const page = openPage(t, async (request) => {
    // This is how long 750 kB take at 1 Mbit/s.
    await sleep(6_000, undefined, { signal: request.signal });
    return Response.json({ id: "a" }, { status: 202 });
  });
  equal(await page.send("x".repeat(750_000), "a"), "a");
});

test("a page does not take a login page for the conversation's answer", async () => {
  const [fetch, errors] = [async () => new Response("Please log in."), [] as unknown[]];
  const page = new Conversation("/c", () => {}, { fetch, onError: (error) => errors.push(error) });
  try {
    await rejects(page.send("?"), /login page/);
    await rejects(page.stop("a"), /login page/);
    await until(() => errors.length);
  } finally {
    page.close();
  }
});

test("a full conversation refuses new messages, even if they race", async (t) => {
  const { topic } = await setUp(t);
  // Each message has 300 kB, and takes about 7 MB once it is parsed.
  const content = Array(100_000).fill({});
  const servers = await Promise.all([1, 2, 3].map(() => Turns.open(client, { topic })));
  const sends = [...servers, ...servers].map((server) => server.send("full", content));
  const outcomes = await Promise.all(sends.map((send) => send.catch((error) => error.code)));
  const accepted = outcomes.filter((outcome) => outcome !== "MESSAGE_TOO_LARGE");
  equal(accepted.length, 2);
  await servers[0]!.send("full", content, { id: accepted[0] });
  deepEqual((await servers[0]!.read("full")).map(({ id }) => id).sort(), accepted.sort());
});

test("watchers share one copy of a conversation, whenever they began", async (t) => {
  const turns = await Turns.open(client, { topic: (await setUp(t)).topic });
  const watch = () => turns.watch("shared", { signal: t.signal });
  const early = [watch(), watch()];
  await Promise.all(early.map((events) => events.next()));
  await turns.send("shared", [{}]);
  const late = [watch(), watch()];
  const contentOf = async (events: ReturnType<typeof watch>) => {
    for await (const event of { [Symbol.asyncIterator]: () => ({ next: () => events.next() }) }) {
      if (event.type === "snapshot") return event.turns[0]!.content;
      if (event.type === "turn") return event.turn.content;
    }
  };
  const contents = await Promise.all([...early, ...late].map(contentOf));
  deepEqual([...new Set(contents)], [[{}]]);
});

test("watchers share finished turns, unless one has been changed", async (t) => {
  const { turns } = await setUp(t);
  await turns.stop("c", await turns.send("c", "?"));
  async function snapshot(): Promise<TurnState<string>[]> {
    const { value } = await turns.watch("c", { signal: t.signal }).next();
    return value?.type === "snapshot" ? value.turns : [];
  }
  const [[first], [second]] = [await snapshot(), await snapshot()];
  ok(first && first === second);
  Object.assign(first, { html: "" });
  deepEqual(await snapshot(), await turns.read("c"));
});

test("a connection is given a large snapshot in pieces", async (t) => {
  const { turns } = await setUp(t);
  for (let n = 0; n < 5; n++) await turns.send("large", "x".repeat(100_000));
  let text = "";
  for await (const piece of (await eventResponse(turns, "large")).body!) {
    ok(piece.length < 200_000);
    text += Buffer.from(piece).toString();
    if (text.endsWith("\n\n")) break;
  }
  deepEqual(applyEvent([], JSON.parse(text.slice("data: ".length))), await turns.read("large"));
});

test("no message makes its conversation unreadable", async (t) => {
  const { topic, turns } = await setUp(t);
  const nested = (depth: number) => "[".repeat(depth) + "]".repeat(depth);
  await turns.send("c", JSON.parse(nested(128)), { id: "deepest" });
  await rejects(turns.send("c", JSON.parse(nested(129))), /nested 128 deep/);
  for (const [id, content] of [nested(129), nested(100_000), "NaN", "1e999"].entries())
    await client.send("c", `{"type": "message", "id": "${id}", "content": ${content}}`, { topic });
  deepEqual(
    (await turns.read("c")).map(({ id }) => id),
    ["deepest", "3"],
  );
});

for (const pause of ["postponed", "parked"]) {
  for (const way of ["stopped", "interrupted"] as const) {
    test(`a ${pause} turn that is ${way} lets the next one run`, async (t) => {
      const { topic, turns, serve, sees } = await setUp(t);
      async function* answer(turn: Turn<string>) {
        yield* echo(turn);
        if (turn.content === "postponed") throw new Postpone(3_600_000);
      }
      async function isPaused(): Promise<boolean> {
        const { paused } = (await client.inspect("c", { topic })).groups.get("default")!;
        return paused.parked || paused.suspendedUntilMs > 0;
      }
      const [stop, text] = [serve(answer), pause === "parked" ? "hang" : pause];
      await sees(await turns.send("c", text, { id: "first" }), { text });
      if (pause === "parked") {
        await stop();
        await using hold = await client.attach("c", { topic });
        while (!(await hold.fail()).parked);
        serve(answer);
      }
      await until(isPaused);
      await turns.stop("c", await turns.send("c", "?"));
      ok(await isPaused());

      await turns.send("c", "?", { id: "next", whenBusy: way === "stopped" ? "queue" : "interrupt" });
      if (way === "stopped") await turns.stop("c");
      await sees("next", { status: "completed" });
      await sees("first", { status: way, text, attempt: 1 });
    });
  }
}

test("a stop that comes just before the parking lets the next turn run", async (t) => {
  const { topic, turns, serve, sees } = await setUp(t);
  const stop = serve(echo);
  await sees(await turns.send("c", "hang", { id: "first" }), { text: "hang" });
  await stop();
  // This holder stands for a worker that has died, and whose last attempt the broker has yet to count.
  const hold = await client.attach("c", { topic });
  await client.admin.setTopic(topic, { maxAttempts: 2, backoff: 10 });
  await hold.next();
  await hold.fail();
  await hold.next();
  await turns.send("c", "hello", { id: "next", whenBusy: "interrupt" });
  await hold.fail().catch(() => {});
  hold.release();
  equal((await client.inspect("c", { topic })).groups.get("default")?.paused.parked, false);
  serve(echo);
  await sees("next", { status: "completed" });
  await sees("first", { status: "interrupted", text: "hang", attempt: 1 });
});

for (const way of ["stopped", "interrupted"] as const) {
  test(`skipped turns stay failed when a later one is ${way}`, async (t) => {
    const { topic, turns, device, sees } = await setUp(t);
    const statuses = async () => (await turns.read("c")).map(({ status }) => status);
    for (const id of "ab") await turns.send("c", "poison", { id });
    for (const { position } of (await client.read("c", { topic })).messages)
      await client.skip("c", position, { topic });
    deepEqual(await statuses(), ["failed", "failed"]);
    await turns.send("c", "?", { id: "c", whenBusy: "reject" });
    await (way === "stopped" ? turns.stop("c") : turns.send("c", "?", { whenBusy: "interrupt" }));
    deepEqual((await statuses()).slice(0, 3), ["failed", "failed", way]);
    await sees("c", { status: way });
    deepEqual(await turns.read("c"), device.turns);
  });
}

for (const status of ["running", "postponed"])
  test(`a ${status} turn fails after all its records were skipped`, async (t) => {
    const { topic, turns, serve, sees } = await setUp(t);
    await turns.send("c", "poison", { id: "first" });
    const turn = { id: "first", text: "" };
    await client.append("c", [JSON.stringify({ type: "start", epoch: 0, ...turn })], { topic });
    await client.append("c/0", ['{"text":""}'], { topic: `${topic}.output` });
    if (status === "postponed")
      await client.append("c", [JSON.stringify({ type: "end", status, until: 1, ...turn })], { topic });
    for (const { position } of (await client.read("c", { topic })).messages)
      await client.skip("c", position, { topic });
    serve(echo);
    await sees("first", { status: "failed" });
  });

for (const [call, tentative, room] of [
  ["a stop", true, 1],
  ["an interrupt", true, 1],
  ["a stop's repeat", false, 0],
] as const)
  test(`${call} that reaches the limit on unread messages ends the parking`, async (t) => {
    const { topic, turns } = await setUp(t);
    await client.admin.setTopic(topic, { maxAttempts: 1, maxUnreadMessages: 2 + room });
    await turns.send("full", "?", { id: "a" });
    {
      await using hold = await client.attach("full", { topic });
      await hold.next();
      while (!(await hold.fail()).parked);
    }
    await client.append("full", JSON.stringify({ type: "stop", id: "a", tentative }), { topic });
    if (call === "an interrupt") await turns.send("full", "?", { whenBusy: "interrupt" });
    else await turns.stop("full", "a");
    equal((await client.inspect("full", { topic })).groups.get("default")!.paused.parked, false);
    equal((await turns.read("full"))[0]!.status, "stopped");
  });

test("a conversation that has lost its start does not pass for whole", async (t) => {
  const { topic, turns, serve } = await setUp(t);
  serve(echo, { onError: () => {} });
  await turns.send("old", "hello", { id: "first" });
  await client.admin.setTopic(topic, { history: 200, backoff: 10, holdsTurns: false });
  await until(async () => !(await client.read("old", { topic })).messages.length);
  await client.admin.setTopic(topic, { history: Infinity });
  await rejects(turns.read("old"), /has lost its start/);
  await rejects(turns.watch("old").next(), /has lost its start/);
  await rejects(turns.send("old", "hello", { id: "first" }), /has lost its start/);
  await client.send("old", '{"type": "message", "id": "posted", "content": "?"}', { topic });
  const group = async () => (await client.inspect("old", { topic })).groups.get("default")!;
  await until(async () => (await group()).paused.parked);
  match((await group()).failureReason, /has lost its start/);
  await client.delete("old", { topic, force: true });
  await turns.send("old", "hello");
});

test("a skipped turn that never started has failed, and keeps nothing busy", async (t) => {
  const { topic, turns, serve, sees } = await setUp(t);
  const statuses = async () => (await turns.read("c")).map(({ status }) => status);
  await turns.send("c", "poison", { id: "first" });
  await client.skip("c", (await client.read("c", { topic })).end, { topic });
  deepEqual(await statuses(), ["failed"]);
  await sees("first", { status: "failed" });
  await turns.send("c", "hello", { id: "next", whenBusy: "reject" });
  deepEqual(await statuses(), ["failed", "queued"]);
  await rejects(turns.send("c", "hello", { whenBusy: "reject" }), Busy);
  serve(echo);
  await sees("next", { status: "completed" });
});

test("a handler may be silent for longer than the output topic's idle", async (t) => {
  const { topic, turns, serve, sees } = await setUp(t);
  await client.admin.setTopic(`${topic}.output`, { idle: 1_000 });
  serve(async function* (turn) {
    await sleep(turn.attempt === 1 ? 3_000 : 0);
    yield "at last";
  });
  equal((await sees(await turns.send("c", "?"), { status: "completed" })).attempt, 1);
});

test("an answer that outgrows the topic's messages is stored in pieces", async (t) => {
  const { topic, turns, serve, sees } = await setUp(t);
  await client.admin.setTopic(topic, { maxMessageBytes: 1_000 });
  await client.admin.describe();
  async function* answer(turn: Turn<string>) {
    yield* Array<string>(Number(turn.content)).fill("x".repeat(100));
  }
  serve(answer, { onError() {} });
  await sees(await turns.send("c", "20"), { status: "completed", text: "x".repeat(2_000), attempt: 1 });
  await sees(await turns.send("c", "1"), { status: "completed" });
});

test("accepted messages are answered at a limit on what is unread", async (t) => {
  const { topic, turns, serve, sees } = await setUp(t);
  const limits = { maxUnreadMessages: 1, maxUnreadBytes: 1, maxTopicUnreadBytes: 1 };
  for (const id of "ab") await turns.send("c", "hello", { id });
  await client.admin.setTopic(topic, limits);
  serve(echo);
  await sees("b", { status: "completed", attempt: 1 });

  await client.admin.setTopic(`${topic}.output`, limits);
  await client.admin.describe();
  await rejects(Turns.open(client, { topic }), /would stall answers/);
});

test("a server that is told to stop finishes its turns, and takes no more", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  let mayFinish = false;
  async function* answer() {
    yield "begun";
    await until(() => mayFinish);
  }
  const stop = serve(answer, { ...LONG, drain: PATIENCE_MS });
  await sees(await turns.send("c", "?"), { text: "begun" });
  const stopped = stop();
  for (const name of ["c", "other"]) await turns.send(name, "?");
  mayFinish = true;
  await stopped;
  const statuses = [...(await turns.read("c")), ...(await turns.read("other"))].map(({ status }) => status);
  deepEqual(statuses, ["completed", "queued", "queued"]);
});

/** A page on the real routes. It notes its requests' queries, and `cut` breaks its connection. */
function livePage(t: TestContext, turns: Turns<string>, options: { last?: number } = {}) {
  const [handle, snapshots] = [fetchHandler(turns, OPEN), [] as string[]];
  let connection = new AbortController();
  async function fetch(url: string, init: RequestInit): Promise<Response> {
    const response = await handle(new Request(`http://app${url}`, init));
    if (!url.includes("/events")) return response;
    const own = (connection = new AbortController());
    init.signal!.addEventListener("abort", () => own.abort());
    const noting = new TransformStream<Uint8Array, Uint8Array>({
      transform(piece, stream) {
        if (Buffer.from(piece).includes('"snapshot"')) snapshots.push(Buffer.from(piece).toString());
        stream.enqueue(piece);
      },
    });
    return new Response(response.body!.pipeThrough(noting, { signal: own.signal }), response);
  }
  const page = new Conversation<string>("/c", () => {}, { ...options, fetch, onError() {} });
  t.after(() => page.close());
  return { page, snapshots, cut: () => connection.abort() };
}

test("a page approves a tool, whose step runs once through a wait and a takeover", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  const [{ page }, ran, keys] = [livePage(t, turns), [] as string[], new Set<string>()];
  const call = { type: "tool_call", id: "1", arguments: { amount: 5 } };
  async function* answer(turn: Turn<string>) {
    keys.add(turn.key("refund"));
    turn.addUsage({ tokens: 2 });
    yield* [{ type: "reasoning", text: "Let me " }, { type: "reasoning", text: "see." }, call];
    const [, reply] = await Promise.all([
      turn.step("look", () => (ran.push("look"), sleep(100))),
      turn.step("ask", () => turn.wait("approval", call.arguments)),
    ]);
    yield { type: "tool_result", result: await turn.step("refund", () => ran.push(`refund ${reply}`)) };
    for (const text of ["a", "b"]) {
      yield text;
      await until(() => page.turns[0]?.text.endsWith(text));
    }
    yield { type: "text", text: "c", source: 1 };
    if (turn.attempt === 2) await once(turn.signal, "abort");
    throw new Fail("The shop is closed.", "closed");
  }
  const stop = serve(answer, LONG);
  const id = await page.send("?");
  await until(() => page.current?.status === "waiting");
  const waiting = page.current!;
  deepEqual(waiting.wait, { name: "approval", prompt: { amount: 5 } });
  await page.reply(waiting, "yes");
  await rejects(page.reply(waiting, "no"), { status: 409 });
  await rejects(turns.reply("c", id, "no"), NotWaiting);
  await until(() => page.current?.text === "abc");
  const parts = [
    { type: "reasoning", text: "Let me see." },
    call,
    { type: "tool_result", result: 2 },
    { type: "text", text: "ab" },
    { type: "text", text: "c", source: 1 },
  ];
  deepEqual(page.current!.parts, parts);
  await stop();
  serve(answer, LONG);
  const ended = await sees(id, { status: "failed", attempt: 3 });
  deepEqual(
    [ended.parts, ended.usage, ended.error],
    [parts, { tokens: 6 }, { code: "closed", message: "The shop is closed." }],
  );
  deepEqual([ran, keys.size], [["look", "refund yes"], 1]);
});

test("one reply answers no second wait", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  serve(async function* (turn) {
    async function refund(amount: number) {
      if (!(await turn.wait("approval")) || !amount) throw new SyntaxError();
      return `${amount} `;
    }
    await turn.step("first", () => refund(0)).catch(() => {});
    yield await turn.step("first", () => refund(5));
    yield await refund(100).catch((error: Error) => error.name);
  }, LONG);
  const { id } = await sees(await turns.send("c", "?"), { status: "waiting" });
  await turns.reply("c", id, true);
  equal((await sees(id, { status: "completed" })).text, "5 RangeError");
});

test("a wait times out", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  serve(async function* (turn) {
    yield String(await turn.wait("approval", null, { timeout: 100 }));
  });
  await sees(await turns.send("c", "?"), { status: "completed", text: "null" });
});

test("an answer has 100,000 chunks that cannot be merged", async (t) => {
  const { turns, serve } = await setUp(t);
  const chunks = Array.from({ length: 100_000 }, (_, n) => ({
    type: "EVENT",
    id: "m".repeat(90),
    delta: `${n}`,
  }));
  let hasEnded = false;
  async function* answer() {
    yield* chunks;
    hasEnded = true;
  }
  const stop = serve(answer, { ...LONG, drain: PATIENCE_MS });
  await turns.send("long", "?");
  await until(() => hasEnded);
  await stop();
  const [turn] = await turns.read("long");
  deepEqual([turn?.status, turn?.parts], ["completed", chunks]);
});

test("a page loads its history in pages, edits a turn, and resumes from where it was", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  async function* answer({ history }: Turn<string>) {
    yield history.map(({ id }) => id).join("");
  }
  serve(answer, { history: 3 });
  for (const id of "abcdefghijkl") await turns.send("c", id, { id });
  await sees("l", { status: "completed", text: "ijk" });
  const { page, snapshots, cut } = livePage(t, turns, { last: 2 });
  await until(() => page.turns.length);
  const counts = [page.turns.length];
  while (page.hasEarlier) counts.push((await page.loadEarlier(6), page.turns.length));
  deepEqual(counts, [2, 8, 12]);

  cut();
  await page.edit(page.turns[2]!, "edited");
  await until(() => snapshots.length > 1 && page.turns[12]?.status === "completed");
  ok(!snapshots[1]!.includes('"id":"k"'), "a finished turn was sent again");
  deepEqual(page.turns, await turns.read("c"));
  deepEqual(
    page.branch().map(({ content, text }) => `${content}:${text}`),
    ["a:", "b:a", "edited:ab"],
  );
});

test("a page does not show earlier turns that were trimmed on their way", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  async function* answer() {
    yield "!";
  }
  const stop = serve(answer, LONG);
  await turns.send("c", "old", { id: "old" });
  await sees("old", { status: "completed" });
  await stop();
  await turns.send("c", "kept");
  const handle = fetchHandler(turns, OPEN);
  async function fetch(url: string, init: RequestInit): Promise<Response> {
    const response = await handle(new Request(`http://app${url}`, init));
    if (url.includes("before=") && page.hasEarlier) {
      await until(() => turns.trim("c", 0));
      await until(() => !page.hasEarlier);
    }
    return response;
  }
  const page: Conversation<string> = new Conversation("/c", () => {}, { last: 1, fetch, onError() {} });
  t.after(() => page.close());
  await until(() => page.hasEarlier);
  await page.loadEarlier();
  deepEqual(
    page.turns.map(({ content }) => content),
    ["kept"],
  );
});

test("conversations are listed, renamed, trimmed and deleted", async (t) => {
  const { turns } = await setUp(t);
  const titles = async () => (await turns.list("ada/")).map(({ title }) => title);
  for (const name of ["ada/1", "ada/2", "ada/3", "bo/1"]) await turns.send(name, `About ${name}`);
  await turns.rename("ada/1", "Refunds");
  await turns.delete("ada/2");
  deepEqual([await turns.reindex("ada/"), await titles()], [2, ["About ada/3", "Refunds"]]);
  await turns.send("ada/1", "queued", { whenBusy: "interrupt" });
  await sleep(100);
  await rejects(turns.trim("ada/1", 0), Busy);
  await turns.stop("ada/1");
  await turns.send("ada/1", "kept");
  await until(() => turns.trim("ada/1", 0));
  deepEqual(
    (await turns.read("ada/1")).map(({ content }) => content),
    ["kept"],
  );
  deepEqual([await turns.deleteAll("ada/"), await titles(), (await turns.list("bo/")).length], [2, [], 1]);
});

test("the route's span is active in the handler, and the first token is timed", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  new NodeTracerProvider().register();
  t.after(() => [context, propagation, trace].forEach((api) => api.disable()));
  serve(async function* () {
    yield "span ";
    await sleep(1);
    yield trace.getActiveSpan()?.spanContext().spanId ?? "none";
  }, LONG);
  const headers = {
    "Content-Type": "application/json",
    traceparent: `00-${"a".repeat(32)}-${"b".repeat(16)}-01`,
  };
  const post = (id: string) =>
    fetchHandler(
      turns,
      OPEN,
    )(
      new Request("http://127.0.0.1/c/messages", {
        method: "POST",
        headers,
        body: JSON.stringify({ id, content: "" }),
      }),
    );
  const span = await trace
    .getTracer("test")
    .startActiveSpan("route", async (span) => (await post("a"), span));
  await sees("a", { text: `span ${span.spanContext().spanId}` });
  await post("b");
  await sees("b", { text: `span ${"b".repeat(16)}` });
  await sees(await turns.send("c", ""), { text: "span none", status: "completed" });
  match(await turns.metrics(), /^runnel_first_token_seconds_count\S+ 3$/m);
});

/** A page whose requests go straight to the routes, unless `refuse` gives a status for them. */
function pageOf(
  t: TestContext,
  turns: Turns<string>,
  refuse: (url: string, body: unknown) => number | false,
  options: ConversationOptions = {},
) {
  const handle = fetchHandler(turns, OPEN);
  const page = new Conversation<string>("http://app/c", () => {}, {
    ...options,
    onError() {},
    async fetch(url, init) {
      const status = refuse(url, init.body);
      if (status) return new Response(null, { status });
      const response = await handle(new Request(url, init));
      return new Response(
        response.body?.pipeThrough(new TransformStream(), { signal: init.signal! }),
        response,
      );
    },
  });
  t.after(() => page.close());
  return page;
}

test("an edit that is sent again stays an edit", async (t) => {
  const { turns } = await setUp(t);
  let isLoggedOut = false;
  const page = pageOf(t, turns, (url) => isLoggedOut && url.endsWith("messages") && 401);
  await page.send("Send 900 euros");
  await until(() => page.turns.length);
  isLoggedOut = true;
  await rejects(page.edit(page.turns[0]!, "Send 90 euros"));
  isLoggedOut = false;
  await page.send(page.pending[0]!.content, page.pending[0]!.id);
  deepEqual(
    (await turns.read("c")).map(({ parent }) => parent),
    [null, null],
  );
});

test("a page repeats only its last reply, and reports what became of the first", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  let [refusal, attempts] = [0, 0];
  const page = pageOf(t, turns, (_, body) => String(body).includes("first") && (attempts++, refusal));
  serve(async function* (turn) {
    yield (await turn.wait<string>("approval"))!;
  });
  for (const [status, error] of [
    [429, { status: 409 }],
    [503, { name: "UnknownOutcome" }],
  ] as const) {
    [refusal, attempts] = [status, 0];
    const waiting = await sees(await turns.send("c", "?"), { status: "waiting" });
    const first = rejects(page.reply(waiting, "first"), error);
    await until(() => attempts > 1 && page.canReply(waiting, "second") === (status === 429));
    await Promise.all([first, page.reply(waiting, "second")]);
    await sees(waiting.id, { text: "second" });
    await until(() => !page.pendingReplies.length);
  }
});

/** Like `sessionStorage`, with room for values of `most` characters. */
function storageOf(items = new Map<string, string>()) {
  return {
    most: Infinity,
    getItem: (key: string) => items.get(key) ?? null,
    setItem(key: string, value: string) {
      if (value.length > Math.max(this.most, items.get(key)?.length ?? 0)) throw new Error("it is full");
      items.set(key, value);
    },
  };
}

test("a stop that is repeated after a reload ends one turn", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  serve(async function* (turn) {
    yield String(await turn.wait("approval"));
  });
  const waiting = await sees(await turns.send("c", "first"), { status: "waiting" });
  const [next, storage] = [await turns.send("c", "second"), storageOf()];
  const before = pageOf(t, turns, () => 503, { storage });
  before.reply(waiting, true).catch(() => {});
  before.close();

  // The stop names no turn, since the page has seen none. It gets through only after its repeat has.
  let [isAway, isHeldUp] = [true, true];
  const isUnnamed = (body: unknown) => !!body && !String(body).includes(waiting.id);
  const page = pageOf(t, turns, (_, body) => (isAway || (isHeldUp && isUnnamed(body))) && 503, { storage });
  const stopped = page.stop();
  isAway = false;
  await sees(waiting.id, { status: "stopped" });
  isHeldUp = false;
  await stopped;
  await turns.reply("c", (await sees(next, { status: "waiting" })).id, "alive");
  await sees(next, { text: "alive" });
});

test("a full storage keeps no reply that a stop has replaced", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  t.mock.method(console, "warn", () => {});
  serve(async function* (turn) {
    yield String(await turn.wait("approval"));
  });
  const [waiting, storage] = [await sees(await turns.send("c", "?"), { status: "waiting" }), storageOf()];
  const before = pageOf(t, turns, (url) => (url.endsWith("stop") ? 403 : 503), { storage });
  before.reply(waiting, true).catch(() => {});
  storage.most = 0;
  await rejects(before.stop(waiting.id));
  before.close();
  equal(pageOf(t, turns, () => 503, { storage }).pendingReply(waiting), undefined);
});

test("a stopped turn shows every step that ran, also one whose result was never stored", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  let hasRefunded = false;
  serve(async function* (turn) {
    yield await turn.step("plan", () => "planned");
    if (turn.content === "plan") return;
    await turn.step("refund", () => ((hasRefunded = true), once(turn.signal, "abort")));
    await turn.step("never", () => 1);
  }, LONG);
  equal((await sees(await turns.send("c", "plan"), { status: "completed" })).steps, undefined);
  const id = await turns.send("c", "refund");
  await until(() => hasRefunded);
  await turns.stop("c", id);
  const steps = [
    { name: "plan", done: true },
    { name: "refund", done: false },
  ];
  deepEqual((await sees(id, { status: "stopped" })).steps, steps);
  deepEqual((await turns.read("c"))[1]!.steps, steps);
});

test("a page that has been connected outlasts a proxy's 404", async (t) => {
  let requests = 0;
  const snapshot = 'data: {"type":"snapshot","turns":[]}\n\n';
  const fetch = async () => new Response(snapshot, { status: ++requests === 2 ? 404 : 200 });
  const page = new Conversation("/c", () => {}, { fetch, onError() {} });
  t.after(() => page.close());
  await until(() => requests > 2 || page.connection === "closed");
  ok(page.connection !== "closed");
});

test("the events end when their request is aborted, although nobody cancels the body", async (t) => {
  const { turns } = await setUp(t);
  const reader = new AbortController();
  const request = new Request("http://app/c/events", { signal: reader.signal });
  const watch = t.mock.method(turns[LINK], "watch");
  await fetchHandler(turns, OPEN)(request);
  reader.abort();
  ok(request.signal.aborted && watch.mock.calls[0]!.arguments[1]!.aborted);
});

test("a reader that was away during a trim drops the trimmed turns, and its events end after a while", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  serve(echo);
  await sees(await turns.send("c", "old"), { status: "completed" });
  const { cursor: from } = await sees(await turns.send("c", "hang"), { text: "hang" });
  const before = await turns.read("c");
  await until(() => turns.trim("c", 0));
  let text = "";
  const request = { conversation: "c", from, sse: true, lasts: 1 };
  for await (const piece of turns[LINK].watch(request, AbortSignal.timeout(PATIENCE_MS))) text += piece;
  const events = text
    .trim()
    .split("\n\n")
    .map((line) => JSON.parse(line.slice(5)) as TurnEvent<string>);
  const shown = events.reduce(applyEvent, before).map(({ content }) => content);
  deepEqual([shown, events.at(-1)], [["hang"], { type: "reconnect" }]);
});

test("events do not pass to a name's next owner", async (t) => {
  const { turns } = await setUp(t);
  await turns.send("deleted", "his own");
  for (const name of ["deleted", "unborn"]) {
    let checks = 0;
    const response = await fetchHandler(turns, { authorize: () => !checks++ })(
      new Request(`http://app/${name}/events`),
    );
    await turns.delete(name);
    await turns.send(name, "secret");
    for await (const piece of response.body!) ok(!Buffer.from(piece).includes("secret"));
  }
});

test("a reply does not wait for a message that is held up", async (t) => {
  const { turns, serve, sees } = await setUp(t);
  let isLimited = true;
  const page = pageOf(t, turns, (url) => isLimited && url.endsWith("messages") && 429);
  serve(async function* (turn) {
    yield (await turn.wait<string>("approval"))!;
  });
  const waiting = await sees(await turns.send("c", "?"), { status: "waiting" });
  await Promise.all([
    page.send("more", "next"),
    page.stop("next"),
    page.reply(waiting, "yes").then(() => (isLimited = false)),
  ]);
});

test("a watch begins where it is called", async (t) => {
  const { turns } = await setUp(t);
  await turns.send("d", "old");
  const events = turns.watch("d", { signal: t.signal });
  await turns.send("d", "new");
  const seen = [];
  for await (const event of events) {
    if (event.type === "snapshot") seen.push(event.turns.map(({ content }) => content));
    if (event.type === "turn" && seen.push(event.turn.content)) break;
  }
  deepEqual(seen, [["old"], "new"]);
});

test("a watch keeps its error for its reader, and gives nothing once it has been ended", async (t) => {
  const { turns } = await setUp(t);
  const end = new AbortController();
  const [wrong, unnamed] = [turns.watch("d", { signal: 7 as never }), turns.watch("")];
  const [aborted, closed] = [turns.watch("d", { signal: end.signal }), turns.watch("d")];
  await turns.send("d", "?");
  await rejects(wrong.next());
  await rejects(unnamed.next(), { code: "BAD_NAME" });
  end.abort();
  await closed.return();
  for (const events of [aborted, closed]) deepEqual(await events.next(), { done: true, value: undefined });
});

/** A page whose first POST waits in a frozen server, until `wake` is called. */
async function pageBesideFrozenServer(t: TestContext, turns: Turns<string>, fail: () => Promise<unknown>) {
  const handle = fetchHandler(turns, OPEN);
  let late: Request | undefined;
  const page = new Conversation<string>("/c", () => {}, {
    async fetch(url, init) {
      const request = new Request(`http://app${url}`, init);
      if (init.method !== "POST" || late) return handle(request);
      late = new Request(request, { signal: null });
      await fail();
      throw new TypeError("the server has not answered");
    },
  });
  t.after(() => page.close());
  await until(() => page.connection === "connected");
  const wake = async () => (await handle(late!.clone())).status;
  return { page, wake };
}

test("a page's late message or stop does not act after a deletion", async (t) => {
  const { turns } = await setUp(t);
  for (const act of ["send", "stop"]) {
    await turns.send("c", "first");
    const { page, wake } = await pageBesideFrozenServer(t, turns, async () => {});
    await (act === "send" ? page.send("secret") : page.stop());
    await turns.delete("c");
    await turns.send("c", "new");
    equal(await wake(), 412);
    const left = (await turns.read("c")).map(({ content, stopping }) => [content, stopping]);
    deepEqual(left, [["new", false]]);
    await turns.delete("c");
  }
});

test("a page's late first message revives no conversation, though the page's clock is fast", async (t) => {
  const { turns } = await setUp(t);
  const now = Date.now;
  t.mock.method(Date, "now", () => now() + 3_600_000);
  // As long as a page waits for an answer.
  const { page, wake } = await pageBesideFrozenServer(t, turns, () => sleep(6_000));
  await page.send("secret");
  await turns.delete("c");
  deepEqual([await wake(), await turns.read("c")], [412, []]);
});

test("a page's first message is stored behind a route that is slower than its patience", async (t) => {
  const { turns } = await setUp(t);
  const handle = fetchHandler(turns, OPEN);
  const posts: Promise<Response>[] = [];
  const page = new Conversation<string>("/c", () => {}, {
    async fetch(url, init) {
      if (init.method !== "POST") return handle(new Request(`http://app${url}`, init));
      posts.push(sleep(6_000).then(() => handle(new Request(`http://app${url}`, { ...init, signal: null }))));
      await once(init.signal!, "abort");
      throw init.signal!.reason;
    },
  });
  t.after(() => page.close());
  await until(() => page.connection === "connected");
  await page.send("Hello", "a").catch((error) => equal(error.name, "UnknownOutcome"));
  await Promise.all(posts);
  deepEqual(
    (await turns.read("c")).map(({ id }) => id),
    ["a"],
  );
});

test("a page repeats no message that may have been deleted, but sends it when told to", async (t) => {
  const { turns } = await setUp(t);
  await turns.send("c", "first");
  const { page } = await pageBesideFrozenServer(t, turns, () => turns.delete("c"));
  await rejects(page.send("secret", "a"), { name: "UnknownOutcome" });
  deepEqual(await turns.read("c"), []);
  await page.send("secret", "a");
  equal((await turns.read("c")).length, 1);
});

test("a page does not repeat a first message whose turn it has seen", async (t) => {
  const { turns } = await setUp(t);
  const { page } = await pageBesideFrozenServer(t, turns, async () => {
    await turns.send("c", "secret", { id: "a" });
    await until(() => page.turns.length);
    await turns.delete("c");
    await until(() => !page.turns.length);
  });
  equal(await page.send("secret", "a"), "a");
  deepEqual(await turns.read("c"), []);
});

/** A page that has seen `first` sends the message "a", just as its servers move to `standby`. */
async function sendDuringFailover(t: TestContext, first: Turns<string>, standby: Turns<string>) {
  const outage = new AbortController();
  const page = new Conversation<string>("/c", () => {}, {
    onError() {},
    async fetch(url, init) {
      const request = new Request(`http://app${url}`, init);
      if (outage.signal.aborted) return fetchHandler(standby, OPEN)(request);
      if (init.method === "POST") throw (outage.abort(), new TypeError("the region is lost"));
      const response = await fetchHandler(first, OPEN)(request);
      return new Response(
        response.body!.pipeThrough(new TransformStream(), { signal: outage.signal }),
        response,
      );
    },
  });
  t.after(() => page.close());
  await until(() => page.turns.length);
  await page.send("new", "a");
}

test("a page's message follows its conversation to a standby", async (t) => {
  const [{ turns: first }, { turns: standby }] = [await setUp(t), await setUp(t)];
  const turn = { conversation: "c", id: "old", content: "?", created_at: 1e12, ended_at: 1e12 };
  await first.import([turn]);
  const lifeIn = async (turns: Turns<string>) => (await turns.read("c"))[0]?.cursor.split("-")[1];
  do await standby.delete("c").then(() => standby.import([turn]));
  while ((await lifeIn(standby)) === (await lifeIn(first)));
  await sendDuringFailover(t, first, standby);
  equal((await standby.read("c"))[1]?.id, "a");
});

test("a page's message reaches a standby that is behind", { todo: "it is a known issue" }, async (t) => {
  const [{ turns: first }, { turns: standby }] = [await setUp(t), await setUp(t)];
  await first.send("c", "old");
  await sendDuringFailover(t, first, standby);
  equal((await standby.read("c"))[0]?.id, "a");
});

test("a page that has missed a deletion, or whose clock is slow, still sends", async (t) => {
  const { turns } = await setUp(t);
  const [handle, now] = [fetchHandler(turns, OPEN), Date.now];
  const fetch = (url: string, init: RequestInit) => handle(new Request(`http://app${url}`, init));
  await turns.send("c", "first");
  const [stale, unconnected] = ["/c", "/d"].map((url) => new Conversation(url, () => {}, { fetch }));
  unconnected!.close();
  t.after(() => stale!.close());
  await until(() => stale!.turns.length);
  stale!.close();
  await turns.delete("c");
  t.mock.method(Date, "now", () => now() - 3_600_000);
  await Promise.all([stale!.send("again"), unconnected!.send("again")]);
  for (const name of ["c", "d"]) equal((await turns.read(name))[0]?.content, "again");
});
