/** Both ends of an answer: writers, the iterator over a hold, and commits that are merged. */

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";

import { Position, connect } from "../dist/index.js";
import { Topic } from "../dist/wire/cluster.js";
import { Cluster, PATIENCE_MS } from "./cluster.js";
import { answer, at, delivery, finished, refused, sent, stage } from "./stage.js";

const LIMITED = { name: "Refused", code: "LIMIT_REACHED" };

test("a writer stores all in order within any bounds, up to a bad message", async () => {
  await using cluster = await Cluster.start([]);
  await using client = await connect(cluster.servers, { timeout: PATIENCE_MS, maxQueuedCalls: 8 });
  const [writer, texts] = [client.writer("chat"), Array.from({ length: 5000 }, (_, n) => `é${n}`)];
  deepEqual(await writer.flush(), Position.START);
  for (const text of texts) await writer.write(text, { headers: { text } });
  equal((await writer.flush()).seq, 5000);
  for (const text of ["\ud800", "behind it"]) await rejects(writer.write(text), { code: "BAD_REQUEST" });
  equal(writer.stored, 5000);
  await client.closeChannel("chat");
  const stored = [];
  for await (const { text, headers } of client.replay("chat")) stored.push(`${text} ${headers}`);
  deepEqual(
    stored,
    texts.map((text) => `${text} text,${text}`),
  );
});

test("a writer waits for room, and a refusal comes out of its block as it is", async () => {
  using s = await stage();
  const writer = s.client.writer("chat");
  let written = 0;
  const writing = (async () => {
    await using _ = writer;
    while (++written < 10_000) await writer.write("a");
  })();
  await s.one.open();
  s.one.send(sent(await s.one.call("send"), 1), refused(await s.one.call("send"), "LIMIT_REACHED"));
  await rejects(writing, LIMITED);
  ok(written < 10_000);
  await rejects(writer.flush(), LIMITED);
  equal(writer.stored, 1);
});

test("a writer's refusal blocks its channel until it is seen", async () => {
  using s = await stage();
  const writer = s.client.writer("chat");
  await writer.write("a");
  const other = s.client.send("other", "x");
  await s.one.open();
  s.one.send(refused(await s.one.call("send"), "LIMIT_REACHED"), sent(await s.one.call("send"), 1));
  await other;
  const [flush, unaware] = [writer.flush(), s.client.closeChannel("chat")];
  await rejects(unaware, { code: "EARLIER_SEND_REFUSED" });
  await rejects(flush, LIMITED);
  const again = s.client.send("chat", "a");
  s.one.send(sent(await s.one.call("send"), 1));
  await again;
});

test("commits are merged until one is awaited, which a catch is not", async (t) => {
  t.mock.method(performance, "now", () => 0);
  using s = await stage();
  const topics = [{ ...Topic.decode(new Uint8Array()), name: "default" }];
  s.one.send({ $case: "cluster", value: { ...s.cluster, version: 2n, topics } });
  const hold = await s.hold(4);
  const commits = [];
  for (let count = 0; count < 4; count++) commits.push(hold.commit(await hold.next()).catch(String));
  // While the clock stands still, a commit that has its number leaves only with another call.
  void s.client.resume("other");
  s.one.send(answer(await s.one.call("commit")), answer(await s.one.call("resume")));
  const outcomes = Promise.all(commits);
  setImmediate(() => s.client.resume("other"));
  const merged = await s.one.call("commit");
  deepEqual(merged.kind.value, at(4));
  s.one.send(refused(merged, "DISPLACED"));
  deepEqual(await outcomes, [undefined, ...Array(3).fill("Refused: no")]);
});

test("the iterator over a hold takes overlapping calls in order, as a generator does", async () => {
  using s = await stage();
  const hold = await s.hold();
  const messages = hold.messages();
  const results = Promise.all([messages.next(), messages.next(), messages.return(), messages.next()]);
  s.one.send(delivery(1), delivery(2), delivery(3), finished(3));
  deepEqual(
    (await results).map(({ value }) => value?.text),
    ["1", "2", undefined, undefined],
  );
  equal((await hold.next()).text, "3");
});
