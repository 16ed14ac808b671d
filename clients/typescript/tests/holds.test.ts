/** The corners of holds and pools, against scripted nodes. */

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { once } from "node:events";
import { Socket } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

import { ignore } from "../dist/errors.js";
import { Client, type Held, type Hold, type Loan, Position } from "../dist/index.js";
import { Topic } from "../dist/wire/cluster.js";
import type * as wire from "../dist/wire/runnel.js";
import { until } from "./cluster.js";
import type { EventKind } from "./stage.js";
import { type Node, TOKEN, answer, at, delivery, held, interrupt, refused, route, stage } from "./stage.js";

test("after a failover a hold goes on behind what was taken, not what was buffered", async () => {
  using s = await stage();
  const hold = await s.hold(3);
  equal((await hold.next()).text, "1");
  s.one.send(route(2n, 1));
  await s.one.open({ term: 2n });
  const reattach = await s.one.call("reattach");
  deepEqual([reattach.token, reattach.kind.value.round, reattach.kind.value.taken], [TOKEN, 1n, at(1)]);
  s.one.send(delivery(4), held(reattach), delivery(2));
  equal((await hold.next()).text, "2");
});

test("a suspension holds back what is buffered, and only the latest reattach counts", async () => {
  using s = await stage();
  const hold = await s.hold(3);
  hold.suspend(Infinity, { commit: await hold.next() });
  const next = hold.nextEvent();
  deepEqual((await s.one.call("suspend")).kind.value, {
    end: { $case: "duration", value: 2n ** 64n - 1n },
    commit: at(1),
  });
  const first = await s.one.call("reattach");
  s.one.send(interrupt());
  s.one.send(held(first, 2n), delivery(9), held(await s.one.call("reattach"), 3n), delivery(2));
  equal(((await next) as Held).round, 3);
  const message = await hold.next();
  deepEqual([message.text, message.round], ["2", 3]);
});

test("no message is still on its way to the loop when other code suspends the hold", async () => {
  for (let steps = 0; steps < 12; steps++) {
    using s = await stage();
    const hold = await s.hold();
    let hasAsked = false;
    const late = hold
      .messages()
      .next()
      .then(({ done }) => !done && hasAsked);
    const resumed = hold.resume();
    s.one.send(answer(await s.one.call("resume")), delivery(1));
    await resumed;
    for (let step = 0; step < steps; step++) await null;
    hasAsked = true;
    hold.suspend(1000);
    await s.one.call("suspend");
    hold.release();
    equal(await late, false, `after ${steps} steps`);
  }
});

test("credit follows what is taken, and what a commit covers is not passed on", async () => {
  using s = await stage({ window: 4 * 65 });
  const hold = await s.hold(4);
  await hold.next();
  const second = await hold.next();
  equal((await s.one.expect("credit")).cost, 2 * 65);
  const commit = hold.commit(second.position.next());
  s.one.send(answer(await s.one.call("commit")));
  await commit;
  equal((await hold.next()).text, "4");
  equal((await s.one.expect("credit")).cost, 2 * 65);
});

test("an aborted wait loses nothing", async () => {
  using s = await stage();
  const hold = await s.hold();
  await rejects(hold.messages({ signal: AbortSignal.timeout(1) }).next(), { name: "TimeoutError" });
  s.one.send(delivery(1));
  equal((await hold.next()).text, "1");
});

test("a displaced hold gives nothing more, says so, and sends nothing", async () => {
  using s = await stage();
  const hold = await s.hold(2);
  const message = await hold.next();
  s.one.send(interrupt("DISPLACED"));
  await once(hold.signal, "abort");
  await rejects(hold.messages().next(), { name: "HoldLost", code: "DISPLACED" });
  await rejects(hold.commit(message), { name: "Refused", code: "DISPLACED" });
  hold.release();
  s.client.inspect("chat");
  await s.one.call("inspect");
});

test("an attach that is granted after its abort is given back, through overload too", async () => {
  using s = await stage();
  const aborter = new AbortController();
  const hold = s.client.attach("chat", { signal: aborter.signal });
  await s.one.open();
  const attach = await s.one.call("attach");
  aborter.abort();
  await rejects(hold, { name: "Unknown" });
  s.one.send(held(attach));
  s.one.send(refused(await s.one.call("detach"), "OVERLOADED"));
  equal((await s.one.call("detach")).token, TOKEN);
});

test("a reattach that meets overload is repeated", async () => {
  using s = await stage();
  const hold = await s.hold();
  s.one.send(interrupt());
  s.one.send(refused(await s.one.call("reattach"), "OVERLOADED"));
  s.one.send(held(await s.one.call("reattach")), delivery(1));
  equal((await hold.next()).text, "1");
});

test("a handler that never waits lets the event loop turn during a backlog", async () => {
  using s = await stage();
  const hold = await s.hold(10);
  await hold.next();
  let hasTurned = false;
  setImmediate(() => (hasTurned = true));
  await hold.next();
  ok(hasTurned);
});

function offer(name: string, shard = 1, member = 1n): EventKind {
  return {
    $case: "offer",
    value: {
      shard,
      member,
      channel: Buffer.from(name),
      token: 3n,
      offer: 5n,
      deaths: 0,
      isCrashLooping: false,
    },
  };
}

async function lend(node: Node): Promise<void> {
  await node.open();
  node.send(offer("a"), answer(await node.call("join")));
  node.send(held(await node.call("attach")), delivery(1));
}

test("a member without room passes, joins again when it has some, and says when it leaves", async () => {
  using s = await stage();
  const pool = s.client.join({ concurrency: 1 });
  await lend(s.one);
  const loan = (await pool.loans().next()).value!;
  s.one.send(offer("b"), interrupt("LOAN_ENDED"));
  equal((await s.one.expect("pass")).leave, false);
  ok((await loan.messages().next()).done);
  loan.release();
  equal((await s.one.call("join")).kind.value.room, 1);
  pool.close();
  ok((await s.one.expect("pass")).leave);
  s.one.send(offer("c"));
  ok((await s.one.expect("pass")).leave);
});

test("only a loan that the application never got is detached as untaken", async () => {
  using s = await stage();
  const pool = s.client.join({ concurrency: 3 });
  await s.one.open();
  s.one.send(offer("taken"), offer("waiting"), offer("late"), answer(await s.one.call("join")));
  const [taken, waiting] = [await s.one.call("attach"), await s.one.call("attach")];
  const late = await s.one.call("attach");
  s.one.send(held(taken, 1n, 1n), held(waiting, 1n, 2n));
  const loan = (await pool.loans().next()).value!;
  await sleep(0);
  pool.close();
  loan.release();
  s.one.send(held(late, 1n, 3n));
  await until(() => s.one.requests.length === 4);
  const calls = s.one.requests.flatMap((it) => (it.$case === "call" ? [it.value] : []));
  deepEqual(calls.map((it) => `${it.token} ${it.untaken}`).sort(), ["1 false", "2 true", "3 true"]);
});

test("a borrow that is answered while the client closes is untaken", async () => {
  using s = await stage();
  s.client.join();
  await s.one.open();
  s.one.send(offer("job"), answer(await s.one.call("join")));
  const borrow = await s.one.call("attach");
  const closing = s.client.close();
  ok((await s.one.expect("pass")).leave);
  s.one.send(held(borrow));
  const detach = await s.one.call("detach");
  s.one.send(answer(detach));
  await closing;
  ok(detach.untaken);
});

test("a borrow that is answered after its timeout is untaken", async () => {
  using s = await stage({ timeout: 1000 });
  s.client.join();
  await s.one.open();
  s.one.send(offer("job"), answer(await s.one.call("join")));
  const borrow = await s.one.call("attach");
  await sleep(1100);
  s.one.send(held(borrow));
  ok((await s.one.call("detach")).untaken);
});

/** Opens shards as it is asked to, because one shard's `Open` may come before or after another's `join`. */
async function nextJoin(node: Node): Promise<wire.Call> {
  for (;;) {
    await until(() => node.requests.length);
    if (node.requests[0]!.$case === "open") await node.open();
    else if (node.requests[0]!.$case === "pass") await node.expect("pass");
    else return node.call("join");
  }
}

test("each new member joins one random shard before the others", async () => {
  using s = await stage({}, [0, 1, 2]);
  const firsts = new Set<number>();
  for (let workers = 0; workers < 60; workers++) {
    const pool = s.client.join();
    const first = await nextJoin(s.one);
    s.one.send(answer(first));
    deepEqual([first.shard, (await nextJoin(s.one)).shard, (await nextJoin(s.one)).shard].sort(), [1, 2, 3]);
    firsts.add(first.shard);
    pool.close();
  }
  equal(firsts.size, 3);

  // The others wait for a first shard that does not answer, but not for ever.
  const began = performance.now();
  s.client.join();
  await nextJoin(s.one);
  await nextJoin(s.one);
  ok(performance.now() - began > 400);
});

for (const ending of ["granted", "refused", "silent"]) {
  test(`the other shards wait for the first borrow: ${ending}`, async (t) => {
    using s = await stage({}, [0, 1, 2]);
    // An earlier member opens every shard, so that only the head start can hold a join back.
    s.client.join();
    for (let shards = 0; shards < 3; shards++) s.one.send(answer(await nextJoin(s.one)));
    // The test ends the head start's patience itself, however slow the machine is.
    const stopped = performance.now();
    const clock = t.mock.method(performance, "now", () => stopped);
    s.client.join({ concurrency: 16 });
    const first = await s.one.call("join");
    s.one.send(offer("far", first.shard, 2n), answer(first));
    const borrow = await s.one.call("attach");
    await sleep(100);
    equal(s.one.requests.length, 0);
    if (ending === "silent") clock.mock.restore();
    else s.one.send(ending === "granted" ? held(borrow) : refused(borrow, "NOT_AVAILABLE"));
    const others = [await s.one.call("join"), await s.one.call("join")];
    deepEqual([first, ...others].map((it) => it.shard).sort(), [1, 2, 3]);
  });
}

test("a node that does not know the group ends a member only if the client does not either", async () => {
  using s = await stage();
  const topic = { ...Topic.decode(new Uint8Array()), name: "default", groups: [{ id: 2, name: "default" }] };
  s.one.send({ $case: "cluster", value: { ...s.cluster, version: 2n, topics: [topic] } });
  const pool = s.client.join();
  await s.one.open();
  s.one.send(refused(await s.one.call("join"), "UNKNOWN_GROUP"));
  const again = await s.one.call("join");
  s.one.send({ $case: "cluster", value: { ...s.cluster, version: 3n } }, refused(again, "UNKNOWN_TOPIC"));
  await rejects(pool.loans().next(), { name: "Refused", code: "UNKNOWN_TOPIC" });
});

test("a stuck borrow gives up its room, and its loan is given back if there is none by then", async () => {
  using s = await stage();
  s.client.join({ concurrency: 1 });
  await s.one.open();
  s.one.send(offer("a"), offer("b"), answer(await s.one.call("join")));
  await s.one.expect("pass");
  const stuck = await s.one.call("attach");
  s.one.send(offer("b"), answer(await s.one.call("join")));
  s.one.send(held(await s.one.call("attach"), 1n, 8n), held(stuck));
  equal((await s.one.call("detach")).token, TOKEN);
});

test("a loan's reattach has its latest deadline, and its refusal is the ordinary end", async () => {
  using s = await stage();
  const pool = s.client.join();
  await lend(s.one);
  const loan = (await pool.loans().next()).value!;
  loan.extend(1234);
  s.one.send(answer(await s.one.call("extend")), route(2n, 1));
  await s.one.open({ term: 2n });
  const reattach = await s.one.call("reattach");
  equal(reattach.kind.value.deadline, 1234);
  s.one.send(refused(reattach, "HOLD_LOST"));
  await s.one.call("join");
  ok((await loan.messages().next()).done);
});

test("a reattach says how long ago the loan was certainly last renewed", async () => {
  using s = await stage();
  const elapsed = async () => {
    s.one.send(interrupt());
    return (await s.one.call("reattach")).kind.value.elapsed;
  };
  const checkCountsFrom = async (earliest: number) => {
    await sleep(60);
    const told = await elapsed();
    ok(50 <= told && told <= performance.now() - earliest, `${told} ms`);
  };
  const pool = s.client.join();
  const offered = performance.now();
  await lend(s.one);
  const loan = (await pool.loans().next()).value!;
  await checkCountsFrom(offered);

  const extended = loan.extend(9000);
  const extend = await s.one.call("extend");
  ok(50 <= extend.elapsed! && extend.elapsed! <= performance.now() - offered);
  equal(await elapsed(), 0);
  const answered = performance.now();
  s.one.send(answer(extend));
  await extended;
  await checkCountsFrom(answered);

  const asked = performance.now();
  const commit = loan.commit(new Position(1, 1), { timeout: 200 });
  await s.one.call("commit");
  await rejects(commit, { name: "Unknown" });
  await checkCountsFrom(asked + 190);
});

test("a call's refusal can be the first news of an overrun", async () => {
  using s = await stage();
  const pool = s.client.join();
  await lend(s.one);
  const loan = (await pool.loans().next()).value!;
  const extend = loan.extend();
  s.one.send(refused(await s.one.call("extend"), "LOAN_OVERRUN"));
  await rejects(extend, { name: "Refused", code: "LOAN_OVERRUN" });
  await rejects(loan.messages().next(), { name: "HoldLost", code: "LOAN_OVERRUN" });
});

test("a handler that throws fails its loan, and `run` waits for it", async () => {
  using s = await stage();
  const [aborter, errors] = [new AbortController(), [] as unknown[]];
  const handler = async (loan: Loan) => Promise.reject((await loan.next()).text);
  const running = s.client
    .join()
    .run(handler, { signal: aborter.signal, onError: (error) => errors.push(error) });
  await lend(s.one);
  const fail = await s.one.call("fail");
  aborter.abort();
  await until(() => s.one.requests.some(({ $case }) => $case === "pass"));
  s.one.send(refused(fail, "NOTHING_UNREAD"));
  await running;
  deepEqual(errors, ["1"]);
});

test("an offer is answered however long the socket is full", async (t) => {
  using s = await stage();
  const hasty = new Client(s.one.address, { timeout: 100 });
  t.after(() => hasty.abort());
  hasty.join();
  await s.one.open();
  s.one.send(answer(await s.one.call("join")));
  Object.defineProperty(Socket.prototype, "writableNeedDrain", { configurable: true, value: true });
  const drain = () => Reflect.deleteProperty(Socket.prototype, "writableNeedDrain");
  t.after(drain);
  s.one.send(offer("a"));
  await sleep(300);
  await until(() => !hasty.stats().queuedCalls);
  drain();
  void hasty.resume("flush");
  s.one.send(held(await s.one.call("attach")));
  await until(() => s.one.requests.some((it) => it.$case === "call" && it.value.kind?.$case === "detach"));
});

test("a fail names the round that the application is in", async () => {
  using s = await stage();
  const hold = await s.hold();
  s.one.send(interrupt());
  s.one.send(held(await s.one.call("reattach"), 2n));
  for (const known of [1n, 2n]) {
    const failed = hold.fail();
    const call = await s.one.call("fail");
    equal(call.kind.value.round, known);
    s.one.send(held(await s.one.call("reattach"), known + 1n), refused(call, "WRONG_POSITION"));
    await rejects(failed);
    await hold.nextEvent();
  }
});

test("a commit does not pass over the message that a race's loser has taken", async () => {
  const waits = [
    (hold: Hold) => hold.next(),
    (hold: Hold) => hold.nextEvent(),
    (hold: Hold) => hold.messages().next(),
    async (hold: Hold) => await hold.next(),
  ];
  for (const wait of waits) {
    using s = await stage();
    const hold = await s.hold(2);
    const loser = wait(hold);
    await Promise.race([loser, "a timeout"]);
    await sleep(10);
    const second = await hold.next();
    equal(second.text, "2");
    await rejects(hold.commit(second), { code: "BAD_REQUEST" });
    await rejects(hold.suspend(1, { commit: second }), { code: "BAD_REQUEST" });
  }
});

test("a commit covers messages that were read, plainly awaited, or raced for again", async () => {
  using s = await stage();
  const hold = await s.hold(6);
  const late = hold.next();
  await Promise.race([late, "a timeout"]);
  const batch = await Promise.all([late, hold.next()]);
  await sleep(1);
  ok(inspect(batch[0]).includes("round: 1"));
  deepEqual(structuredClone(batch[1]).round, 1);
  await hold.next();
  await sleep(1);
  await hold.next();
  for await (const _ of hold) break;
  await sleep(1);
  hold.commit(await hold.next()).then(ignore, ignore);
  deepEqual((await s.one.call("commit")).kind.value, at(6));
});
