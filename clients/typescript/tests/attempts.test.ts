/** Attempts in a pool, against a real cluster: reasons, skips, and the deaths of workers. */

import { deepEqual, equal, rejects } from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type Hold, type Lease, type Loan, Unknown } from "../dist/index.js";
import { type TurnState, Turns, applyEvent } from "../dist/turns/index.js";
import { Cluster, PROGRAM, until } from "./cluster.js";

const cluster = await Cluster.start();
const client = cluster.client();
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

/** Runs a worker that borrows two channels and dies. */
async function loseWorker(topic: string): Promise<void> {
  const script = `
    import { connect } from "${new URL("../dist/index.js", import.meta.url)}";
    const client = await connect(undefined, { timeout: 60000 });
    const loans = [];
    for await (const loan of client.join({ topic: "${topic}" })) if (loans.push(loan) === 2) process.exit(0);`;
  const env = { ...process.env, RUNNEL_SERVERS: cluster.servers.join() };
  const worker = spawn(process.execPath, ["--input-type=module", "-e", script], { env, stdio: "inherit" });
  deepEqual(await once(worker, "exit"), [0, null]);
}

test("a handler's error is the reason, and an operator skips only the message that failed", async () => {
  const topic = `attempts-${randomUUID()}`;
  await client.admin.createTopic(topic, { maxAttempts: 2, backoff: 50 });
  const bad = await client.send("c", "bad", { topic });
  const good = await client.send("c", "good", { topic });
  const group = async () => (await client.inspect("c", { topic })).groups.get("default")!;
  const attempts: number[] = [];
  async function handle(loan: Loan) {
    attempts.push(loan.attempt);
    if (loan.committed.seq === 0) throw new RangeError("é".repeat(1_000));
    await loan.commit(good);
  }
  const pool = client.join({ topic });
  const running = pool.run(handle, { onError: () => {} });
  await until(async () => (await group()).paused.parked);
  equal((await group()).failureReason, `RangeError: ${"é".repeat(122)}`);
  await rejects(client.skip("c", good, { topic }), { code: "WRONG_POSITION" });
  await client.skip("c", bad, { topic });
  await until(async () => (await group()).unread === 0);
  deepEqual(attempts, [1, 2, 1]);
  pool.close();
  await running;
});

test("a handler that lets go of its loan while it throws has made an attempt", async () => {
  const topic = `attempts-${randomUUID()}`;
  await client.admin.createTopic(topic, { backoff: 50 });
  await client.send("c", "bad", { topic });
  const attempts: number[] = [];
  async function handle(lent: Loan) {
    await using loan = lent;
    attempts.push(loan.attempt);
    throw new RangeError();
  }
  const pool = client.join({ topic });
  const running = pool.run(handle, { onError: () => {} });
  await until(() => attempts.length >= 3);
  pool.close();
  await running;
  deepEqual(attempts.slice(0, 3), [1, 2, 3]);
});

for (const way of ["detach", "release"] as const) {
  test(`a handler that throws some time after its ${way} has made an attempt`, async () => {
    const topic = `attempts-${randomUUID()}`;
    await client.admin.createTopic(topic, { backoff: 50, maxAttempts: 3 });
    await client.append("c", ["good", "bad"], { topic });
    async function handle(loan: Loan) {
      for await (const message of loan) {
        if (message.text === "bad") {
          await loan[way]();
          await sleep(20);
          throw new RangeError("bad");
        }
        await loan.commit(message);
      }
    }
    const group = async () => (await client.inspect("c", { topic })).groups.get("default")!;
    await using pool = client.join({ topic });
    const running = pool.run(handle, { onError: () => {} });
    await until(async () => (await group()).paused.parked);
    pool.close();
    await running;
    const { committed, failureReason } = await group();
    deepEqual([committed.seq, failureReason], [1, "RangeError: bad"]);
  });
}

for (const way of ["attach", "lease"] as const) {
  test(`a handler that lets go and throws displaces no ${way}`, async () => {
    const topic = `attempts-${randomUUID()}`;
    await client.admin.createTopic(topic);
    const position = await client.send("c", "first", { topic });
    const pool = client.join({ topic, concurrency: 1 });
    const holds: (Hold | Lease)[] = [];
    async function handle(loan: Loan) {
      pool.close();
      await loan.next();
      await loan.detach();
      const hold = await client[way]("c", { topic });
      if ("next" in hold) await hold.next();
      holds.push(hold);
      throw new RangeError();
    }
    await pool.run(handle, { onError: () => {} });
    equal((await client.inspect("c", { topic })).groups.get("default")!.paused.attempts, 0);
    await holds[0]!.commit(position);
  });
}

for (const way of ["commits", "fails", "is overtaken"]) {
  test(`a handler that ${way}, lets go and throws fails no other attempt`, async () => {
    const topic = `attempts-${randomUUID()}`;
    await client.admin.createTopic(topic, { backoff: 50 });
    await client.append("c", ["first", "second"], { topic });
    const pool = client.join({ topic, concurrency: 1 });
    async function handle(loan: Loan) {
      pool.close();
      const message = await loan.next();
      if (way === "commits") await loan.commit(message);
      await Promise.allSettled([way === "fails" && loan.fail(), loan.detach()]);
      if (way === "is overtaken") await client.skip("c", message.position, { topic });
      await sleep(200);
      throw new RangeError();
    }
    await pool.run(handle, { onError: () => {} });
    const { paused } = (await client.inspect("c", { topic })).groups.get("default")!;
    equal(paused.attempts, way === "fails" ? 1 : 0);
  });
}

for (const way of ["commit", "suspend"]) {
  test(`a handler that has released its loan passes over nothing with a ${way}`, async () => {
    const topic = `attempts-${randomUUID()}`;
    await client.admin.createTopic(topic, { backoff: 50 });
    await client.append("c", ["first", "second"], { topic });
    const pool = client.join({ topic, concurrency: 1 });
    async function handle(loan: Loan) {
      pool.close();
      await loan.next();
      const second = await loan.next();
      loan.release();
      await (way === "commit" ? loan.commit(second) : loan.suspend(1_000, { commit: second }));
    }
    await pool.run(handle, { onError: () => {} });
    equal((await client.inspect("c", { topic })).groups.get("default")!.unread, 2);
  });
}

test("a watcher sees that a conversation is parked, and that its turn fails when it is skipped", async () => {
  const topic = `attempts-${randomUUID()}`;
  const turns = await Turns.open<string>(client, { topic, maxAttempts: 1 });
  await turns.send("c", "poison");
  await turns.send("c", "hello");
  const end = new AbortController();
  let shown: TurnState<string>[] = [];
  const sees = (statuses: string) => until(() => shown.map(({ status }) => status).join() === statuses);
  async function watch() {
    for await (const event of turns.watch("c", { signal: end.signal })) shown = applyEvent(shown, event);
  }
  async function* answer(turn: { failures: number }) {
    yield `${turn.failures} failures`;
  }
  const running = [watch()];
  await sees("queued,queued");
  const hold = await client.attach("c", { topic });
  const poison = await hold.next();
  await hold.fail();
  await hold.detach();
  await sees("parked,queued");
  deepEqual(await turns.read("c"), shown);
  running.push(turns.serve(answer, { signal: end.signal }));
  await client.skip("c", poison, { topic });
  await sees("failed,completed");
  equal(shown[1]!.text, "0 failures");
  end.abort();
  await Promise.all(running);
});

test("deaths park nothing, and the channels go on side by side", async () => {
  const topic = `attempts-${randomUUID()}`;
  await client.admin.createTopic(topic, { backoff: 50, maxAttempts: 1 });
  for (const name of ["a", "b"]) await client.send(name, "hello", { topic });
  await loseWorker(topic);
  await loseWorker(topic);
  await using pool = client.join({ topic, deadline: 600_000 });
  const loans = pool.loans();
  await using first = (await loans.next()).value as Loan;
  await using second = (await loans.next()).value as Loan;
  deepEqual([first.channel, second.channel].sort(), ["a", "b"]);
});

test("a message that blocks its server for a while backs off", async () => {
  const topic = `attempts-${randomUUID()}`;
  const turns = await Turns.open<string>(client, { topic, maxAttempts: 1 });
  await client.admin.setTopic(topic, { backoff: 50 });
  async function* answer(turn: { signal: AbortSignal }) {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2_000);
    await sleep(600_000, undefined, { signal: turn.signal });
    yield "";
  }
  await turns.send("c", "poison");
  const end = new AbortController();
  const serving = turns.serve(answer, { deadline: 1_000, drain: 0, signal: end.signal });
  try {
    await until(async () => (await turns.read("c"))[0]!.status === "postponed");
  } finally {
    end.abort();
    await serving;
  }
});

test("a freeze stays counted when its server reconnects", async () => {
  const topic = `attempts-${randomUUID()}`;
  const turns = await Turns.open<string>(client, { topic });
  let hasCounted = false;
  async function* answer(turn: { signal: AbortSignal; failures: number }) {
    if (turn.failures) hasCounted = true;
    else Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2_000);
    await sleep(600_000, undefined, { signal: turn.signal });
    yield "";
  }
  await turns.send("c", "poison");
  const end = new AbortController();
  const serving = turns.serve(answer, { deadline: 1_000, drain: 0, signal: end.signal });
  try {
    await until(() => hasCounted);
  } finally {
    end.abort();
    await serving;
  }
  for (const node of [1, 2, 3]) {
    await cluster.kill(node);
    cluster.start(node);
  }
  await cluster.wait();
  const { groups } = await client.inspect("c", { topic });
  equal(groups.get("default")!.paused.attempts >= 1, true);
});

test("a server that wakes to a new leader takes no freeze back", async () => {
  await using own = await Cluster.start(["--shards", "1"]);
  await using server = own.client();
  const turns = await Turns.open<string>(server, { maxAttempts: 1 });
  await server.admin.setTopic("turns", { backoff: 50 });
  await turns.send("c", "poison");
  const leader = (await server.inspect("c", { topic: "turns" })).location.leader!;
  const block = (millis: number) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, millis);
  let [hasStopped, hasResumed] = [false, false];
  async function* answer(turn: { signal: AbortSignal }) {
    hasResumed = hasStopped;
    if (!hasStopped) block(2_000);
    // A leader that stalls counts no freeze.
    const inspect = ["channel", "inspect", "c", "--topic", "turns"];
    if (!hasStopped && /worker died/.test(execFileSync(PROGRAM, inspect, { env: own.env }).toString())) {
      hasStopped = true;
      own.signal(leader, "SIGSTOP");
      block(3_000);
    }
    await sleep(600_000, undefined, { signal: turn.signal });
    yield "";
  }
  const end = new AbortController();
  const serving = turns.serve(answer, { deadline: 1_000, drain: 0, signal: end.signal });
  try {
    await until(() => hasResumed);
    await sleep(2_000);
    const { groups } = await server.inspect("c", { topic: "turns" });
    equal(groups.get("default")!.paused.attempts >= 1, true);
  } finally {
    end.abort();
    await serving;
  }
});

test("an outage that a handler passes on is no attempt", async () => {
  const topic = `attempts-${randomUUID()}`;
  await client.admin.createTopic(topic, { backoff: 50 });
  await client.send("c", "hello", { topic });
  const attempts: number[] = [];
  async function handle(loan: Loan) {
    attempts.push(loan.attempt);
    // An answer can beat even this deadline.
    if (attempts.length === 1) for (;;) await client.inspect("c", { topic, timeout: 1e-6 });
    while (attempts.length === 2) {
      const read = client.inspect("answer");
      const sends = [1e-6, 30_000].map((timeout) => client.send("answer", "a", { timeout }));
      const last = (await Promise.allSettled([read, ...sends]))[2]!;
      if (last.status === "rejected") throw new AggregateError([last.reason]);
    }
    if (attempts.length === 3) throw new Unknown("DEADLINE", "of another client");
    for await (const message of loan) await loan.commit(message);
  }
  const pool = client.join({ topic });
  const running = pool.run(handle, { onError: () => {} });
  await until(() => attempts.length === 4);
  pool.close();
  await running;
  deepEqual(attempts, [1, 1, 1, 2]);
});
