/** The replacement for `resumable-stream`. examples/ai-sdk takes it through the deaths of a broker and a server. */

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";

import { Refused, Unknown, connect } from "../dist/index.js";
import { createResumableStreamContext } from "../dist/resumable-stream.js";
import { LocalCluster } from "../dist/testing.js";
import { PATIENCE_MS, PROGRAM, until } from "./cluster.js";

const cluster = await LocalCluster.start({ program: PROGRAM });
const client = await connect(cluster.servers, { timeout: PATIENCE_MS });
after(async () => {
  await client.close();
  await cluster.stop();
});
const streams = createResumableStreamContext({ client, abandonAfter: 30_000 });

/** A model that says what the test tells it to. */
class Model {
  controller!: ReadableStreamDefaultController<string>;
  signal: AbortSignal | undefined;
  isCancelled = false;

  readonly make = (signal: AbortSignal) => {
    this.signal = signal;
    return new ReadableStream<string>({
      start: (controller) => void (this.controller = controller),
      cancel: () => void (this.isCancelled = true),
    });
  };

  finish(...chunks: string[]): void {
    for (const chunk of chunks) this.controller.enqueue(chunk);
    this.controller.close();
  }

  async aborted(): Promise<void> {
    if (!this.signal!.aborted) await once(this.signal!, "abort");
  }
}

async function textOf(stream: ReadableStream<string> | null | undefined): Promise<string> {
  let text = "";
  for await (const piece of stream!) text += piece;
  return text;
}

/** Makes the model say something, and waits until that has been stored. */
async function say(model: Model, stream: ReadableStream<string>, text: string): Promise<void> {
  model.controller.enqueue(text);
  const reader = stream.getReader();
  equal((await reader.read()).value, text);
  reader.releaseLock();
}

test("of several servers that start one stream, one writes it and all get its text", async () => {
  equal(await streams.hasExistingStream("race"), null);
  equal(await streams.resumeExistingStream("race"), undefined);
  const models = [new Model(), new Model(), new Model()];
  const readers = await Promise.all(models.map((model) => streams.resumableStream("race", model.make)));
  const skipping = await streams.resumeExistingStream("race", 6);
  equal(await streams.hasExistingStream("race"), true);

  const writers = models.filter((model) => model.signal);
  equal(writers.length, 1);
  writers[0]!.finish("one ", "two ", "three");
  deepEqual(await Promise.all(readers.map(textOf)), Array(3).fill("one two three"));
  equal(await textOf(skipping), "o three");
  equal(await streams.hasExistingStream("race"), "DONE");
  equal(await streams.resumeExistingStream("race"), null);
  equal(await streams.resumableStream("race", new Model().make), null);
  equal((await client.inspect("resumable-stream/race", { topic: "streams" })).form.ttl, 86_400_000);
});

test("a stream is written to its end after its first reader has gone, and waitUntil covers that", async () => {
  const [model, waits] = [new Model(), [] as Promise<unknown>[]];
  const context = createResumableStreamContext({
    client,
    abandonAfter: 30_000,
    waitUntil: (each) => waits.push(each),
  });
  const first = await context.createNewResumableStream("left", model.make);
  await say(model, first, "before ");
  await first.cancel();
  const second = await context.resumeExistingStream("left");
  model.finish("after");
  await Promise.all(waits);
  equal(await context.hasExistingStream("left"), "DONE");
  equal(await textOf(second), "before after");
});

test("text of any size arrives whole, even if a chunk ends inside a character", async () => {
  const model = new Model();
  const stream = await streams.createNewResumableStream("large", model.make);
  model.controller.enqueue("a\ud83d");
  const reader = stream.getReader();
  equal((await reader.read()).value, "a");
  reader.releaseLock();
  const large = "😀€".repeat(400_000);
  model.finish("\ude00", large);
  ok((await textOf(stream)) === `😀${large}`);
});

test("a stop reaches a silent model, and readers end normally", async () => {
  equal(await streams.stopStream("stop"), false);
  const model = new Model();
  const stream = await streams.createNewResumableStream("stop", model.make);
  await say(model, stream, "so far");
  const other = await streams.resumeExistingStream("stop");
  equal(await streams.stopStream("stop"), true);
  await model.aborted();
  ok(model.isCancelled);
  deepEqual([await textOf(stream), await textOf(other)], ["", "so far"]);
  equal(await streams.stopStream("stop"), false);
});

test("a source that fails gives its readers the text so far, and then an error", async (t) => {
  t.mock.method(console, "error", () => {});
  const model = new Model();
  const stream = await streams.createNewResumableStream("fails", model.make);
  await say(model, stream, "so far");
  const other = (await streams.resumeExistingStream("fails"))!.getReader();
  model.controller.error(new Error("the model is down"));
  await rejects(textOf(stream), { reason: "failed" });
  equal((await other.read()).value, "so far");
  await rejects(other.read(), { reason: "failed" });
});

test("a new stream with the same id ends the old one, whose writer adds nothing to it", async () => {
  const [old, model] = [new Model(), new Model()];
  const oldStream = await streams.createNewResumableStream("again", old.make);
  await say(old, oldStream, "old");
  const replacing = streams.createNewResumableStream("again", model.make);
  old.controller.enqueue(" and late");
  const stream = await replacing;
  await old.aborted();
  await rejects(textOf(oldStream), { reason: "deleted" });
  model.finish("new");
  equal(await textOf(stream), "new");
});

test("a writer whose model is silent sends heartbeats, which readers do not see", async () => {
  const model = new Model();
  const context = createResumableStreamContext({ client, abandonAfter: 12_000 });
  const stream = await context.createNewResumableStream("silent", model.make);
  await until(
    async () => (await client.inspect("resumable-stream/silent", { topic: "streams" })).last!.seq > 1,
  );
  await say(model, stream, "at last");
  model.finish();
  equal(await textOf(stream), "");
});

test("a topic that would expire a stream early is refused", async () => {
  async function start(topic: string, expires: number): Promise<void> {
    const model = new Model();
    await createResumableStreamContext({ client, topic, expires }).createNewResumableStream("id", model.make);
    model.finish();
  }
  await client.admin.createTopic("short-idle", { groups: [], idle: 60_000, history: Infinity });
  await client.admin.createTopic("short-history", { groups: [], idle: Infinity, history: 60_000 });
  await rejects(start("short-idle", 60_001), /would expire/);
  await rejects(start("short-history", 60_000), /would expire/);
  await start("short-idle", 60_000);
  await until(async () => (await client.inspect("resumable-stream/id", { topic: "short-idle" })).form.closed);
});

test("text arrives whole in a topic that takes only small messages", async () => {
  const settings = { groups: [], idle: Infinity, history: Infinity, maxMessageBytes: 1_000 };
  await client.admin.createTopic("small-messages", settings);
  const [model, text] = [new Model(), "€😀".repeat(2_000)];
  const context = createResumableStreamContext({ client, topic: "small-messages" });
  const stream = await context.createNewResumableStream("id", model.make);
  model.finish(text);
  equal(await textOf(stream), text);
});

test("a stream that has lost its start is not resumed from the middle", async (t) => {
  await client.admin.createTopic("shortened", { groups: [], idle: Infinity, history: Infinity });
  const model = new Model();
  const context = createResumableStreamContext({ client, topic: "shortened", abandonAfter: 30_000 });
  const stream = await context.createNewResumableStream("id", model.make);
  t.after(() => context.stopStream("id"));
  await say(model, stream, "the start");
  await client.admin.setTopic("shortened", { history: 1 });
  await until(async () => (await client.follow("resumable-stream/id", { topic: "shortened" })).after.seq > 1);
  await client.admin.setTopic("shortened", { history: Infinity });
  await say(model, stream, "the rest");
  await rejects((await context.resumeExistingStream("id"))!.getReader().read(), { reason: "deleted" });
});

test("a reader does not take an outage of the brokers for the writer's silence", async (t) => {
  const model = new Model();
  await streams.createNewResumableStream("outage", model.make);
  await using reader = await connect(cluster.servers, { timeout: PATIENCE_MS });
  const resumed = await createResumableStreamContext({ client: reader }).resumeExistingStream("outage");
  const follow = reader.follow.bind(reader);
  let follows = 0;
  t.mock.method(reader, "follow", async (...[channel, options]: Parameters<typeof follow>) => {
    if (++follows === 2) model.finish("whole");
    if (follows > 1) return follow(channel, options);
    // An outage has used up the wait, so the follow is answered as soon as the shard is back.
    return follow(channel, { ...options, wait: 0 });
  });
  let text = "";
  for await (const piece of resumed!) text += piece;
  equal(text, "whole");
});

test("a writer outlives an outage that is longer than its client's timeout", async () => {
  const model = new Model();
  await using server = await connect(cluster.servers, { timeout: 5_000 });
  const waits: Promise<unknown>[] = [];
  const options = { client: server, abandonAfter: 30_000, waitUntil: waits.push.bind(waits) };
  await server.inspect("resumable-stream/long", { topic: "streams", timeout: PATIENCE_MS });
  const first = await createResumableStreamContext(options).createNewResumableStream("long", model.make);
  await say(model, first, "before ");
  for (const node of [1, 2, 3]) cluster.pause(node);
  try {
    model.controller.enqueue("during ");
    // A reader does not hang. Its call ends after the append's has.
    await rejects(textOf(first), { code: "UNAVAILABLE" });
  } finally {
    for (const node of [1, 2, 3]) cluster.resume(node);
  }
  const resumed = await streams.resumeExistingStream("long");
  equal(model.signal!.aborted, false);
  model.finish("after");
  equal(await textOf(resumed), "before during after");
  await Promise.all(waits);
});

for (const isStored of [false, true]) {
  test(`text whose append ended as unknown and was ${isStored ? "" : "not "}stored arrives once`, async (t) => {
    const model = new Model();
    const stream = await streams.createNewResumableStream(`unknown ${isStored}`, model.make);
    const mocked = t.mock.method(client, "append", async (...call: Parameters<typeof client.append>) => {
      mocked.mock.restore();
      if (isStored) await client.append(...call);
      throw new Unknown("SESSION_FORGOTTEN");
    });
    await say(model, stream, "once");
    equal(model.signal!.aborted, false);
    model.finish(" more");
    equal(await textOf(stream), " more");
  });
}

test("a transient refusal delays a writer, and neither aborts its model nor abandons its stream", async (t) => {
  const append = client.append.bind(client);
  const codes = ["QUOTA_EXCEEDED", "DISK_FULL", "TOKEN_EXPIRED"] as const;
  let calls = 0;
  t.mock.method(client, "append", (...[name, messages, options]: Parameters<typeof append>) => {
    const code = JSON.stringify(messages).includes("abandoned") ? undefined : codes[calls++ % 4];
    return code ? Promise.reject(new Refused(code)) : append(name, messages, options);
  });
  const [model, hasty] = [new Model(), createResumableStreamContext({ client, abandonAfter: 40 })];
  const stream = await hasty.createNewResumableStream("refused", model.make);
  await say(model, stream, "one ");
  model.finish("two");
  equal(await textOf(stream), "two");
});

test("another server's reader waits for a refused writer", async (t) => {
  const model = new Model();
  await using writer = await connect(cluster.servers, { timeout: PATIENCE_MS });
  await createResumableStreamContext({ client: writer, abandonAfter: 30_000 }).createNewResumableStream(
    "held",
    model.make,
  );
  const [append, follow] = [writer.append.bind(writer), client.follow.bind(client)];
  let [heartbeats, waits] = [0, 0];
  t.after(() => (waits = Infinity));
  t.mock.method(writer, "append", async (...[name, messages, options]: Parameters<typeof append>) => {
    if (JSON.stringify(messages) !== "[]" && waits < 13) throw new Refused("QUOTA_EXCEEDED");
    return append(name, messages, options).finally(() => heartbeats++);
  });
  model.finish("whole");
  // The reader sits through `abandonAfter` three times, each in the time of one heartbeat.
  t.mock.method(client, "follow", async (...[name, options]: Parameters<typeof follow>) => {
    if (!options?.wait || ++waits > 12) return follow(name, options);
    const before = heartbeats;
    if (waits % 4 === 0) await until(() => heartbeats > before);
    return follow(name, { ...options, wait: 0 });
  });
  equal(await textOf(await streams.resumeExistingStream("held")), "whole");
});

test("a writer that dies while it is refused is abandoned", async () => {
  const [name, topic] = ["resumable-stream/dies", "streams"];
  await client.append(name, [{ body: "", headers: { "abandon-after": "40" } }], { topic });
  await client.append(name, [], { topic, producer: { id: "writer", epoch: 2 ** 30, seq: 0 } });
  await rejects(textOf(await streams.resumeExistingStream("dies")), { reason: "abandoned" });
});

test("other readers do not pass for a dead writer", async (t) => {
  const opening = { body: "", headers: { "abandon-after": "40" } };
  await client.append("resumable-stream/dead", [opening], { topic: "streams", expires: 86_400_000 });
  const follow = client.follow.bind(client);
  let follows = 0;
  t.mock.method(client, "follow", (...[name, options]: Parameters<typeof follow>) => {
    ok(++follows < 12, "the reader still waits");
    return follow(name, { ...options, goesOn: false });
  });
  await rejects(textOf(await streams.resumeExistingStream("dead")), { reason: "abandoned" });
});

test("a piece that is too large for a quota is split", async (t) => {
  const append = client.append.bind(client);
  t.mock.method(client, "append", (...[name, messages, options]: Parameters<typeof append>) =>
    JSON.stringify(messages).length > 200
      ? Promise.reject(new Refused("MESSAGE_TOO_LARGE"))
      : append(name, messages, options),
  );
  const [model, text] = [new Model(), "a😀".repeat(500)];
  const stream = await streams.createNewResumableStream("split", model.make);
  model.finish(text);
  equal(await textOf(stream), text);
});
