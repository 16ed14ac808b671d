// Runs copies of the server against a real cluster, and talks to them with the transport that `useChat` uses.

import { equal, ok, rejects } from "node:assert/strict";
import { spawn } from "node:child_process";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { DefaultChatTransport, type UIMessage, type UIMessageChunk } from "ai";
import type { ResumableStreamContext as Original } from "resumable-stream";
import { connect } from "runnel-client";
import type { ResumableStreamContext } from "runnel-client/resumable-stream";
import { LocalCluster } from "runnel-client/testing";

/** This compiles only if our context can be used wherever the original package's can. */
export const asOriginal = (context: ResumableStreamContext): Original => context;

const PATIENCE_MS = 60_000;
/** An answer this long is still being written whenever a test strikes. */
const ENDLESS = 1_000_000;

async function until(condition: () => boolean): Promise<void> {
  const deadline = performance.now() + PATIENCE_MS;
  while (!condition()) {
    ok(performance.now() < deadline, `this never held: ${condition}`);
    await sleep(5);
  }
}

async function startCluster(t: TestContext): Promise<LocalCluster> {
  const cluster = await LocalCluster.start();
  t.after(() => cluster.stop());
  return cluster;
}

async function startServer(t: TestContext, cluster: LocalCluster, abandonAfter: number) {
  const env = {
    ...process.env,
    RUNNEL_SERVERS: cluster.servers,
    PORT: "0",
    ABANDON_AFTER: `${abandonAfter}`,
  };
  const child = spawn(process.execPath, ["build/server.js"], { env });
  t.after(() => child.kill("SIGKILL"));
  let printed = "";
  child.stdout.on("data", (text) => (printed += text));
  child.stderr.on("data", (text) => t.diagnostic(`${text}`.split("\n")[0]!));
  await until(() => printed.includes("\n"));
  const api = `${/http:\S+/.exec(printed)![0]}/api/chat`;
  const transport = new DefaultChatTransport({ api });
  return {
    child,
    hasStoppedItsModel: () => printed.includes("The model was stopped."),
    async ask(chatId: string, countTo: number): Promise<Answer> {
      const messages: UIMessage[] = [
        { id: "q", role: "user", parts: [{ type: "text", text: `${countTo}` }] },
      ];
      const request = { chatId, messages, messageId: undefined, abortSignal: undefined };
      return new Answer(await transport.sendMessages({ ...request, trigger: "submit-message" }));
    },
    async resume(chatId: string): Promise<Answer | null> {
      const stream = await transport.reconnectToStream({ chatId });
      return stream && new Answer(stream);
    },
    stop: async (chatId: string) => (await fetch(`${api}/${chatId}/stop`, { method: "POST" })).json(),
  };
}

/** What one browser sees of an answer. `ended` is rejected if a number is missing or repeated. */
class Answer {
  count = 0;
  isFinished = false;
  readonly ended: Promise<void>;

  constructor(stream: ReadableStream<UIMessageChunk>) {
    this.ended = this.#read(stream);
    this.ended.catch(() => {});
  }

  async reaches(count: number): Promise<void> {
    await Promise.race([until(() => this.count >= count), this.ended]);
    ok(this.count >= count, "the answer ended early");
  }

  async #read(stream: ReadableStream<UIMessageChunk>): Promise<void> {
    const reader = stream.getReader();
    for (let read = await reader.read(); !read.done; read = await reader.read()) {
      if (read.value.type === "text-delta") equal(read.value.delta, `${++this.count} `);
      if (read.value.type === "finish") this.isFinished = true;
    }
  }
}

test("an answer goes on through a broker's death, and any server resumes and stops it", async (t) => {
  const cluster = await startCluster(t);
  const [a, b] = await Promise.all([startServer(t, cluster, 30_000), startServer(t, cluster, 30_000)]);
  const client = await connect(cluster.servers, { timeout: PATIENCE_MS });
  t.after(() => client.abort());

  equal(await b.resume("chat"), null);
  const first = await a.ask("chat", ENDLESS);
  await first.reaches(10);
  const second = (await b.resume("chat"))!;
  await second.reaches(20);
  const { location } = await client.inspect("resumable-stream/chat", { topic: "streams" });
  await cluster.kill(location.leader!);
  const reloaded = (await b.resume("chat"))!;
  await reloaded.reaches(first.count + 20);

  equal((await b.stop("chat")).stopped, true);
  await until(a.hasStoppedItsModel);
  await Promise.all([first.ended, second.ended, reloaded.ended]);
  ok(first.count === second.count && first.count === reloaded.count);
  equal(await a.resume("chat"), null);

  const next = await b.ask("chat", 5);
  await next.ended;
  ok(next.count === 5 && next.isFinished);
});

test("readers of a killed or frozen server get all that it wrote, and then an error", async (t) => {
  const cluster = await startCluster(t);
  const start = () => startServer(t, cluster, 6_000);
  const [killed, frozen, survivor] = await Promise.all([start(), start(), start()]);

  async function outlive(writer: typeof killed, chat: string, signal: NodeJS.Signals): Promise<void> {
    const first = await writer.ask(chat, ENDLESS);
    await first.reaches(10);
    const watching = (await survivor.resume(chat))!;
    writer.child.kill(signal);
    // The connection breaks, which `fetch` reports as a TypeError.
    await rejects(watching.ended, TypeError);
    ok(watching.count >= first.count && !watching.isFinished);
    equal(await survivor.resume(chat), null);
  }
  await Promise.all([outlive(killed, "killed", "SIGKILL"), outlive(frozen, "frozen", "SIGSTOP")]);

  const client = await connect(cluster.servers, { timeout: PATIENCE_MS });
  t.after(() => client.abort());
  const lastPosition = async () =>
    `${(await client.inspect("resumable-stream/frozen", { topic: "streams" })).last}`;
  const before = await lastPosition();
  frozen.child.kill("SIGCONT");
  await until(frozen.hasStoppedItsModel);
  equal(await lastPosition(), before);
});
