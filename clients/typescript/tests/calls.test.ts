/** Every call, against a real cluster. */

import { deepEqual, equal, match, ok, rejects } from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { History, Position, connect, nodeStatus, salvage, vouch } from "../dist/index.js";
import { Cluster, run, until } from "./cluster.js";

const cluster = await Cluster.start();
const client = cluster.client({ name: "tester" });
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

test("messages are sent, read, listed, inspected and deleted", async () => {
  const first = await client.send("log/é", "one", { headers: { kind: "text" } });
  const big = Buffer.alloc(1 << 20, 1);
  await Promise.all([client.send("log/é", big), client.send("log/é", "three"), client.send("log/b", "")]);
  const messages = await all(client.replay("log/é", { limit: 1 }));
  deepEqual(
    messages.map(({ body }) => body),
    [Buffer.from("one"), big, Buffer.from("three")],
  );
  deepEqual(messages[0]!.headers, [["kind", Buffer.from("text")]]);
  deepEqual(Position.parse(`${first}`), first);
  equal((await client.read("log/é", { last: 1 })).messages[0]!.text, "three");
  equal((await client.read("log/é", { start: new Date(messages[0]!.timeMs) })).messages[0]!.text, "one");
  deepEqual((await all(client.channels("log/"))).map(({ name }) => name).sort(), ["log/b", "log/é"]);
  const info = await client.inspect("log/é");
  deepEqual([info.first, info.groups.get("default")?.unread], [first, 3]);
  equal(client.locate("log/é")?.shard, info.location.shard);
  await rejects(client.delete("log/é"), { name: "Refused", code: "UNREAD" });
  await client.delete("log/é", { force: true });
  equal((await client.inspect("log/é")).exists, false);
});

test("a topic's groups and attempts hold, and the next holder resumes", async () => {
  await client.admin.createTopic("jobs", { groups: ["a"], idle: Infinity, maxAttempts: 1 });
  await client.admin.setTopic("jobs", { addGroups: ["b"] });
  const topic = (await client.admin.topics()).find(({ name }) => name === "jobs")!;
  deepEqual([topic.groups, topic.idle], [["a", "b"], Infinity]);
  const where = { topic: "jobs", group: "a" };
  for (const body of ["one", "two"]) await client.send("x", body, where);
  {
    await using hold = await client.attach("x", where);
    equal((await client.inspect("x", where)).groups.get("a")?.holder, "tester");
    await hold.commit(await hold.next());
    ok((await hold.fail()).parked);
    await rejects(hold.resume(), { code: "SUSPENDED_BY_OPERATOR" });
    equal((await client.suspend("x", Infinity, where)).suspendedUntilMs, Infinity);
    await client.resume("x", where);
  }
  equal((await client.inspect("x", where)).groups.get("a")?.holder, undefined);
  const hold = await client.attach("x", where);
  equal((await hold.next()).text, "two");
  await hold.detach();
  await client.admin.deleteTopic("jobs");
});

test("a hold that nobody reads holds up no other", async () => {
  await using narrow = cluster.client({ window: 1 });
  await using _stuck = await narrow.attach("stuck");
  await using lively = await narrow.attach("lively");
  for (let count = 0; count < 20; count++) {
    await Promise.all([narrow.send("stuck", Buffer.alloc(100_000)), narrow.send("lively", `${count}`)]);
    equal((await lively.next()).text, `${count}`);
  }
});

test("a loan that overruns is told so, and a pool of no topic is refused", async () => {
  await client.send("slow/1", "job");
  await using pool = client.join({ prefix: "slow/", deadline: 1000 });
  await using loan = (await pool.loans().next()).value!;
  await rejects(all(loan), { name: "HoldLost", code: "LOAN_OVERRUN" });
  await rejects(all(client.join({ topic: "none" })), { name: "Refused", code: "UNKNOWN_TOPIC" });
});

test("operators' calls reach the cluster", async () => {
  await client.admin.setHealAfter(Infinity);
  equal((await client.admin.describe()).healAfter, 2n ** 64n - 1n);
  await rejects(client.admin.drainNode(1), { name: "Refused", code: "UNSAFE" });
  await rejects(client.admin.removeNode(9), { name: "Refused", code: "UNKNOWN_NODE" });
  await client.admin.undrainNode(1);
  equal((await nodeStatus(cluster.servers[1]!)).node, 2);
  equal((await vouch(cluster.servers[1]!)).state, "SERVING");
  await rejects(
    salvage(cluster.servers[0]!, { clusterId: 1n, clusterVersion: 1n, lost: [], sources: [], doubted: [] }),
    {
      name: "Refused",
    },
  );
});

test("only what is unread, or in one shard, can be listed", async () => {
  const topic = "census";
  const names = async (options = {}) =>
    (await all(client.channels("", { topic, ...options })))
      .map(({ name }) => name)
      .sort()
      .join("");
  await client.admin.createTopic(topic, { groups: ["agents", "audit"] });
  await Promise.all([..."abcdef"].map((name) => client.send(name, Buffer.alloc(1000), { topic })));
  await using hold = await client.attach("a", { topic, group: "agents" });
  const message = await hold.next();
  await hold.commit(message);
  equal(await names({ unread: true, group: "agents" }), "bcdef");
  equal(await names({ unread: true, group: "audit" }), "abcdef");
  equal(await names({ after: "d" }), "ef");
  const { location, unreadBytes, unreadSinceMs } = await client.inspect("a", { topic });
  ok(unreadBytes >= 1000 && unreadSinceMs > 0 && unreadSinceMs <= message.timeMs);
  const neighbours = [..."abcdef"].filter((name) => client.locate(name, { topic })?.shard === location.shard);
  ok(neighbours.length < 6);
  equal(await names({ shard: location.shard }), neighbours.join(""));
  await rejects(names({ shard: 0 }), { name: "Refused", code: "WRONG_SHARD" });

  await until(async () => {
    const statuses = await Promise.all(cluster.servers.map((server) => nodeStatus(server)));
    const counts = statuses.flatMap(({ topics }) => topics).filter((census) => census.topic === topic);
    return counts.reduce((sum, census) => sum + census.unreadChannels, 0n) === 6n;
  });
});

test("a history numbers bodies as documented", async () => {
  const path = join(cluster.folder, "history.jsonl");
  using history = new History(path);
  await using sender = cluster.client({ history });
  await sender.send("digest", "hello");
  match(readFileSync(path, "utf8"), /"body":49419197767600\b/);
});

test("bad input is refused, and costs nothing else", async () => {
  const calls = {
    BAD_NAME: [client.send("", "a"), client.send("\ud800", "a"), client.attach("a", { group: "no way" })],
    MESSAGE_TOO_LARGE: [client.send("a", Buffer.alloc(1 << 20), { headers: [["one", "more"]] })],
    BAD_REQUEST: [
      client.send("a", 5 as never),
      client.suspend("a", new Date(NaN)),
      client.read("a", { start: new Position(1, 0.5) }),
      client.admin.drainNode(-1),
      connect("nowhere"),
    ],
  };
  const refusals = Object.entries(calls).flatMap(([code, each]) =>
    each.map((call) => rejects(call, { name: "Refused", code })),
  );
  await Promise.all(refusals);
  await rejects(connect("127.0.0.1:1", { timeout: 50 }), { name: "Refused", code: "UNAVAILABLE" });
  ok(await client.send("a", "fine", { timeout: Infinity }));
});

test("a closed client keeps no process alive, and calls that nobody awaits don't end one", async () => {
  const program = `
    import { Client, connect } from "${new URL("../dist/index.js", import.meta.url)}";
    for (const ending of ["close", "abort"]) {
      const client = await connect();
      const running = client.join({ prefix: "none" }).run(() => {});
      const hold = await client.attach("exit");
      hold.fail(), client.send("", ""), client.read("none"), client.attach("exit-2");
      await client[ending]();
      await running;
    }
    const lonely = new Client("127.0.0.1:1");
    lonely.send("a", "b"), lonely.ready(), lonely.abort();
    await new Promise(setImmediate);
    console.log(process.getActiveResourcesInfo().filter((kind) => kind === "Timeout").length);`;
  const { stdout } = await run(process.execPath, ["--input-type=module", "-e", program], {
    env: cluster.env,
  });
  equal(stdout, "0\n");
});
