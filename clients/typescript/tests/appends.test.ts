/** Appends, follows and leases. */

import { deepEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type AppendOptions, ConditionFailed } from "../dist/index.js";
import { Cluster, PATIENCE_MS } from "./cluster.js";
import { route, sent, stage } from "./stage.js";

const cluster = await Cluster.start();
after(() => cluster[Symbol.asyncDispose]());

test("an append has a form, an order and a producer", async () => {
  await using client = cluster.client();
  const verdict = async (bodies: string[], options: AppendOptions = {}) =>
    (
      await client.append("formed", bodies, options).catch((error) => {
        if (error instanceof ConditionFailed) return error.appended;
        throw error;
      })
    ).verdict;
  await rejects(verdict(["x"], { mode: "existing" }), { code: "NO_SUCH_CHANNEL" });
  equal(await verdict([], { mode: "new", contentType: "text/plain", expires: 600_000 }), "CREATED");
  const { form } = await client.inspect("formed");
  deepEqual(form, {
    contentType: "text/plain",
    closed: false,
    ttl: 600_000,
    expiresAtMs: undefined,
    abandonAfter: undefined,
    abandoned: false,
  });
  equal(await verdict(["x"], { contentType: "image/png" }), "OTHER_FORM");
  deepEqual(await Promise.all(["5", "5"].map((order) => verdict(["a"], { order }))), [
    "ADDED",
    "OUT_OF_ORDER",
  ]);
  const produced = [0, 0, 2].map((seq) => verdict(["b"], { producer: { id: "me", epoch: 1, seq } }));
  deepEqual(await Promise.all(produced), ["ADDED", "REPEATED", "GAP"]);
  const last = await client.append("formed", ["c", { body: "d", headers: { role: "user" } }], {
    close: true,
  });
  deepEqual([last.end.seq, last.closed, await verdict(["x"])], [4, true, "IS_CLOSED"]);
  const { messages, isFinished } = await client.follow("formed");
  deepEqual(
    [messages.map(({ text, headers }) => text + headers), isFinished],
    [["a", "b", "c", "drole,user"], true],
  );

  await client.append("dated", [], { expires: new Date(5e12) });
  equal((await client.inspect("dated")).form.expiresAtMs, 5e12);
});

test("an append beyond the limits never leaves", async () => {
  using s = await stage();
  for (const messages of [Array(10_001).fill(""), Array(2).fill(Buffer.alloc(1 << 19))])
    await rejects(s.client.append("chat", messages), { name: "Refused", code: "MESSAGE_TOO_LARGE" });
  const producers = [
    { id: "", epoch: 0, seq: 0 },
    { id: "me", epoch: -1, seq: 0 },
  ].map((producer) => ({ producer }));
  for (const misfit of [{ order: "x".repeat(256) }, { contentType: "é" }, ...producers])
    await rejects(s.client.append("chat", [], misfit), { name: "Refused", code: "BAD_REQUEST" });
});

test("a follow waits beyond its timeout for what comes next", async () => {
  await using client = cluster.client();
  const first = await client.send("followed", "old");
  const empty = await client.follow("followed", { after: "end", wait: 3100, timeout: 3000 });
  deepEqual([empty.messages, empty.nextAfter, empty.isFinished], [[], first, false]);
  const following = client.follow("followed", { after: first, wait: Infinity, goesOn: true });
  deepEqual(await client.send("followed", "new"), (await following).nextAfter);
});

test("a waiting follow holds back nothing, and is repeated with what is left", async () => {
  using s = await stage({ maxQueuedCalls: 2 });
  const follow = () => s.client.follow("chat", { wait: 30_000, goesOn: true });
  const [following, sending] = [follow(), s.client.send("chat", "x"), follow()];
  await rejects(follow(), { code: "OVERLOADED" });
  await s.one.open();
  const calls = async () =>
    [await s.one.call("follow"), await s.one.call("send"), await s.one.call("follow")] as const;
  deepEqual(
    (await calls()).map(({ awaited }) => awaited),
    [0, 0, 1],
  );

  await sleep(110);
  s.one.send(route(2n, 1));
  await s.one.open({ term: 2n });
  const [again, send] = await calls();
  ok(again.number === 1n && again.kind.value.wait <= 29_900);
  s.one.send(sent(send, 1));
  await sending;
  const start = performance.now();
  await s.client.close();
  ok(performance.now() - start < PATIENCE_MS / 4);
  await rejects(following, { name: "Refused", code: "CLOSED" });
});

test("any client carries on with a lease", async () => {
  await using client = cluster.client();
  await using other = cluster.client();
  await client.append("leased", ["a", "b", "c"]);
  const begun = await other.lease("leased");
  const first = await begun.follow({ maxBytes: 1 });
  await begun.commit(first.nextAfter);
  await other.close();

  const lease = client.leased("leased", begun.token);
  const second = await lease.follow({ maxBytes: 1 });
  const round = second.held!.round;
  const third = await lease.follow({ after: second.nextAfter, round });
  deepEqual(
    [first, second, third].map(({ messages }) => messages.map(({ text }) => text).join()),
    ["a", "b", "c"],
  );
  await lease.suspend(Infinity, { commit: second.messages[0] });
  deepEqual((await lease.follow()).messages, []);
  await lease.resume();
  deepEqual((await lease.follow({ after: third.nextAfter, round })).after, second.nextAfter);
  equal((await lease.fail()).attempts, 1);
  await lease.detach();
  await rejects(lease.follow(), { name: "Refused", code: "HOLD_LOST" });

  const waiting = (await client.lease("elsewhere")).follow({ wait: 30_000 });
  await client.attach("elsewhere");
  await rejects(waiting, { name: "Refused", code: "DISPLACED" });
  throws(() => client.leased("leased", 0), { code: "HOLD_LOST" });
});

test("a reader waits for a channel without creating it", async () => {
  await using client = cluster.client();
  const texts: string[] = [];
  const reading = (async () => {
    const options = { awaitCreation: true, signal: AbortSignal.timeout(PATIENCE_MS) };
    for await (const message of client.tail("unborn", options)) texts.push(message.text);
  })();
  const nothing = await client.follow("unborn", { after: "end", wait: 100, awaitCreation: true });
  deepEqual([nothing.nextAfter.life, nothing.end, nothing.isFinished], [0, undefined, false]);
  await rejects(client.follow("unborn"), { code: "NO_SUCH_CHANNEL" });
  await client.append("unborn", []);
  await client.append("unborn", ["one", "two"], { close: true });
  await reading;
  deepEqual(texts, ["one", "two"]);
});

test("a silent writer's channel closes as abandoned", async () => {
  await using client = cluster.client();
  await rejects(client.append("never", [], { abandonAfter: 0 }), { code: "BAD_REQUEST" });
  await client.append("silent", "Hel", { abandonAfter: 300 });
  const tail = client.tail("silent", { signal: AbortSignal.timeout(PATIENCE_MS) });
  equal((await tail.next()).value?.text, "Hel");
  await rejects(tail.next(), { code: "CHANNEL_CLOSED", message: /abandoned/ });
  const { form } = await client.inspect("silent");
  deepEqual([form.closed, form.abandoned, form.abandonAfter], [true, true, 300]);
  await rejects(client.closeChannel("silent"), { code: "CHANNEL_CLOSED" });
});

test("a tail that is not read loses nothing, and one that waits ends with its signal or its client", async () => {
  const client = cluster.client();
  await client.send("stopped", "first");
  const [tail, aborter] = [client.tail("stopped"), new AbortController()];
  equal((await tail.next()).value?.text, "first");
  const writer = client.writer("stopped", { flushInterval: 50 });
  for (let number = 0; number < 100; number++) await writer.write(new Uint8Array(100_000).fill(number));
  for (let number = 0; number < 100; number++) equal((await tail.next()).value?.body[0], number);
  throws(() => client.writer("stopped", { flushInterval: 1001 }), { code: "BAD_REQUEST" });

  const aborted = client.tail("stopped", { after: "end", signal: aborter.signal }).next();
  const orphaned = rejects(tail.next(), { code: "CLOSED" });
  await sleep(50);
  aborter.abort();
  await rejects(aborted, { code: "UNAVAILABLE", message: /aborted/ });
  await client.close();
  await orphaned;
});
