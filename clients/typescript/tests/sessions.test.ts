/** The corners of calls, sessions and connections, against scripted nodes. */

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Client } from "../dist/index.js";
import { ServerFrame } from "../dist/wire/runnel.js";
import { PATIENCE_MS, until } from "./cluster.js";
import { framed } from "./frames.js";
import { TOKEN, answer, held, refused, route, sent, stage } from "./stage.js";

test("a channel's hash is the documented one", async () => {
  using s = await stage({}, [0, 3777149465, 3777149466]);
  equal(s.client.locate("chat-1")?.shard, 2);
});

test("frames are found however the stream is cut", async () => {
  using s = await stage();
  const sends = [1, 2].map(() => s.client.send("chat", "a"));
  await s.one.open();
  const frames = [[sent(await s.one.call("send"), 1)], [], [sent(await s.one.call("send"), 2)]].map(
    (events) => framed(ServerFrame.encode({ events: events.map((kind) => ({ kind })) }).finish()),
  );
  // The node reads nothing meanwhile, or it might answer a ping in the middle of a frame.
  const socket = s.one.socket!.setNoDelay().pause();
  for (const byte of Buffer.concat(frames)) {
    socket.write(Buffer.of(byte));
    await setImmediate();
  }
  socket.resume();
  deepEqual(
    (await Promise.all(sends)).map(({ seq }) => Number(seq)),
    [1, 2],
  );
});

test("a new leader gets the unanswered calls in order, with their old numbers and bytes", async () => {
  using s = await stage();
  const body = Buffer.from("a");
  const sends = [1, 2, 3].map(() => s.client.send("chat", body));
  await s.one.open();
  const calls = [await s.one.call("send"), await s.one.call("send"), await s.one.call("send")] as const;
  s.one.send(sent(calls[1], 2));
  await sends[1];
  body.write("b");
  await until(() => s.two.socket);
  s.two.send(route(2n, 2));
  await s.two.open({ term: 2n });
  const retries = [await s.two.call("send"), await s.two.call("send")] as const;
  deepEqual(retries, [calls[0], calls[2]]);
  // What the old leader says no longer counts. The fatal error shows when it has been read.
  s.one.send(refused(calls[0], "OVERLOADED"), { $case: "fatal", value: { code: "BAD_FRAME", message: "" } });
  await until(() => s.one.connections === 2);
  s.two.send(sent(retries[0], 1), sent(retries[1], 3));
  deepEqual(
    (await Promise.all(sends)).map(({ seq }) => seq),
    [1, 2, 3],
  );
});

test("an attach or a lease that the node calls unknown is unknown", async () => {
  using s = await stage();
  const calls = [s.client.attach("chat"), s.client.lease("other")];
  await s.one.open();
  for (const { shard, number } of [await s.one.call("attach"), await s.one.call("lease")]) {
    const kind = { $case: "unknown", value: { code: "HOLD_LOST", message: "no position" } } as const;
    s.one.send({ $case: "answer", value: { shard, number, kind } });
  }
  for (const call of calls) await rejects(call, { name: "Unknown", code: "HOLD_LOST" });
});

test("idle holds wait to be invited, and calls do not wait for them", async () => {
  using s = await stage();
  await s.hold(1);
  const idle = [];
  for (const token of [1n, 2n, 3n, 4n]) {
    const attaching = s.client.attach(`chat-${token}`);
    s.one.send(held(await s.one.call("attach"), 1n, token));
    idle.push(await attaching);
  }
  const invite = (tokens: bigint[], others: number) =>
    s.two.send({ $case: "invite", value: { shard: 1, tokens, others, wantsReport: others > 0 } });
  const reattached = async () => (await s.two.call("reattach")).token;
  await until(() => s.two.socket);
  s.two.send(route(2n, 2));
  await until(() => s.two.requests.length);
  equal(s.two.requests[0]?.$case === "open" && s.two.requests[0].value.holds, 5);
  await s.two.open({ term: 2n, invites: true });
  equal(await reattached(), TOKEN, "the hold with a buffered message is not deferred");
  const detached = idle[0]!.detach();
  s.two.send(answer(await s.two.call("detach")));
  await detached;
  invite([3n, 3n, TOKEN, 77n], 0);
  equal(await reattached(), 3n);
  invite([], 1);
  deepEqual([await reattached(), (await s.two.expect("deferred")).holds], [2n, 1]);
  invite([], 16);
  deepEqual([await reattached(), (await s.two.expect("deferred")).holds], [4n, 0]);
});

test("idle holds take turns across changes of leader", async () => {
  using s = await stage();
  const holds = [];
  for (const token of [1n, 2n, 3n]) {
    const attaching = s.client.attach(`chat-${token}`);
    if (token === 1n) await s.one.open();
    s.one.send(held(await s.one.call("attach"), 1n, token));
    holds.push(await attaching);
  }
  await until(() => s.two.socket);
  const invited = [];
  for (const term of [2n, 3n, 4n, 5n]) {
    const node = term % 2n ? s.one : s.two;
    node.send(route(term, node.id));
    await node.open({ term, invites: true });
    node.send({ $case: "invite", value: { shard: 1, tokens: [], others: 1, wantsReport: false } });
    const call = await node.call("reattach");
    node.send(held(call, 1n, call.token));
    const settled = s.client.resume("settle");
    node.send(answer(await node.call("resume")));
    await settled;
    invited.push(call.token);
  }
  deepEqual(invited, [1n, 2n, 3n, 1n]);
  equal(holds.length, 3);
});

test("a call that times out is refused if it never left", async () => {
  using s = await stage();
  await rejects(s.client.send("chat", "a", { timeout: 1 }), { name: "Refused", code: "UNAVAILABLE" });
  s.client.inspect("chat");
  await s.one.open();
  await s.one.call("inspect");
});

test("an aborted call is unknown only if it left and changes something, and is not sent again", async () => {
  using s = await stage();
  const aborter = new AbortController();
  const { signal } = aborter;
  const [left, looks] = [s.client.send("chat", "a", { signal }), s.client.inspect("chat", { signal })];
  await s.one.open();
  await s.one.call("send");
  await s.one.call("inspect");
  const stayed = s.client.send("chat", "b", { signal });
  equal(getEventListeners(signal, "abort").length, 1);
  aborter.abort("why");
  await rejects(left, { name: "Unknown", code: "DEADLINE", cause: "why" });
  for (const call of [looks, stayed, s.client.send("chat", "c", { signal })]) {
    await rejects(call, { name: "Refused", cause: "why" });
  }
  equal(getEventListeners(signal, "abort").length, 0);
  s.client.delete("chat");
  s.one.socket!.destroy();
  await until(() => s.one.connections === 2);
  await s.one.open();
  equal((await s.one.call("delete")).awaited, 0);
});

test("a forgotten session makes sent changes unknown and loses holds, and the rest goes on", async () => {
  using s = await stage();
  const hold = await s.hold();
  const send = s.client.send("chat", "a");
  s.client.inspect("chat");
  await s.one.call("send");
  await s.one.call("inspect");
  s.one.send(route(2n, 1));
  await s.one.open({ term: 2n, session: 2n });
  await rejects(send, { name: "Unknown", code: "SESSION_FORGOTTEN" });
  await rejects(hold.next(), { name: "HoldLost", code: "SESSION_FORGOTTEN" });
  await s.one.call("inspect");
});

test("a deposed leader's `Opened` opens nothing", async () => {
  using s = await stage();
  s.client.send("chat", "a");
  await s.one.expect("open");
  s.one.send(route(3n, 1));
  s.one.send({
    $case: "opened",
    value: { shard: 1, term: 2n, session: 1n, attempt: 1n, lastCall: 0n, invites: false, endHash: 0 },
  });
  await s.one.open({ term: 3n });
  await s.one.call("send");
});

test("a node that ignores an `Open` is given up, but not for time that the client was blocked", async () => {
  using s = await stage();
  void s.client.send("chat", "a");
  await s.one.expect("open");
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3_100);
  const unblocked = performance.now();
  await until(() => s.one.requests.length + s.two.requests.length);
  ok(performance.now() - unblocked > 2_000);
  equal([...s.one.requests, ...s.two.requests][0]?.$case, "open");
});

test("no call goes further than 65,535 above the lowest that is awaited", async () => {
  using s = await stage();
  for (let count = 0; count < 65_537; count++) s.client.resume("chat");
  await s.one.open();
  const first = await s.one.call("resume");
  await until(() => s.one.requests.length >= 65_535);
  s.client.admin.describe();
  await until(() => s.one.requests.at(-1)?.$case === "open");
  equal(s.one.requests.splice(0).length, 65_536);
  s.one.send(answer(first));
  const last = await s.one.call("resume");
  deepEqual([last.number, last.awaited], [65_537n, 65_535]);
});

test("unanswered calls and bytes are bounded", async () => {
  using s = await stage({ maxQueuedCalls: 2, maxQueuedBytes: 1 });
  const first = s.client.send("chat", "a");
  await rejects(s.client.send("chat", "b"), { name: "Refused", code: "OVERLOADED" });
  // A later send would wait for a query of its own channel.
  s.client.inspect("other");
  await rejects(s.client.inspect("chat"), { name: "Refused", code: "OVERLOADED" });
  await s.one.open();
  s.one.send(sent(await s.one.call("send"), 1));
  await first;
  s.client.send("chat", "c");
  await s.one.call("inspect");
  await s.one.call("send");
});

test("an answer of the wrong kind is unknown, and bytes that are no frame cost only the connection", async () => {
  using s = await stage();
  const send = s.client.send("chat", "a");
  await s.one.open();
  s.one.send(held(await s.one.call("send")));
  await rejects(send, { name: "Unknown", code: "BAD_FRAME" });
  for (const [index, bytes] of [Buffer.from("HTTP/1.1"), framed(Buffer.of(0x0a, 0x7f))].entries()) {
    s.one.socket!.write(bytes);
    await until(() => s.one.connections === 2 + index);
  }
});

test("a node that has gone silent is given up", async () => {
  using s = await stage();
  s.client.send("chat", "a");
  await s.one.open();
  await s.one.call("send");
  s.one.socket!.pause();
  // The library asks again if this process is too slow to answer, and a real node answers each time.
  do {
    await s.two.open({ term: 2n });
    await until(() => s.two.requests.length);
  } while (s.two.requests[0]!.$case === "open");
  await s.two.call("send");
});

test("it connects to where a shard is placed, fetches a newer description, and drops a removed node", async () => {
  using s = await stage();
  s.one.send({ $case: "placed", value: { shard: 1, nodes: [1, 3] } });
  await until(() => s.three.socket);
  s.one.send({ $case: "newest", value: 2n });
  await s.one.expect("cluster");
  s.one.send({
    $case: "cluster",
    value: { ...s.cluster, version: 2n, members: s.cluster.members.slice(0, 2) },
  });
  await until(() => s.three.socket!.closed);
});

test("a node of another cluster is not believed", async () => {
  using s = await stage();
  s.three.cluster = { ...s.cluster, id: s.cluster.id - 1n, version: 9n };
  s.one.send({ $case: "placed", value: { shard: 1, nodes: [3] } });
  await until(() => s.three.connections >= 2);
  equal((await s.client.ready()).version, 1n);
});

test("closing detaches, and waits for what is under way", async () => {
  using s = await stage();
  const hold = await s.hold();
  const send = s.client.send("chat", "a");
  const closed = s.client.close();
  await rejects(s.client.send("chat", "b"), { name: "Refused", code: "CLOSED" });
  await rejects(hold.next(), { name: "HoldLost", code: "CLOSED" });
  s.one.send(sent(await s.one.call("send"), 1), answer(await s.one.call("detach")));
  await closed;
  ok(await send);
});

test("one refusal of the token is not final", async (t) => {
  using s = await stage();
  // As if a load balancer had first picked the one node with a wrong clock.
  s.three.refusals = 1;
  const client = new Client(s.three.address, { timeout: PATIENCE_MS });
  t.after(() => client.abort());
  await client.ready();
});
