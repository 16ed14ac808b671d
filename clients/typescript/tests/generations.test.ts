/**
 * The readers that go on by themselves pass each answer's generation to their next follow.
 *
 * A first answer is changed to name a generation that the cluster has never had, as after a salvage that has undone
 * it. The real broker must then refuse the next follow. The Rust process tests make real salvages.
 */

import { equal, rejects } from "node:assert/strict";
import { type TestContext, after, test } from "node:test";

import { pageGenerations } from "../dist/values.js";
import { Cluster } from "./cluster.js";

const cluster = await Cluster.start();
const client = cluster.client();
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

function undoFirstAnswer(t: TestContext): void {
  const follow = client.follow.bind(client);
  const once: typeof follow = async (...args) => ({ ...(await follow(...args)), generation: 7 });
  t.mock.method(client, "follow", once, { times: 1 });
}

test("a tail is told", async (t) => {
  await client.send("chat", "before");
  undoFirstAnswer(t);
  const messages = client.tail("chat");
  await messages.next();
  await client.send("chat", "after");
  await rejects(messages.next(), /restored or salvaged/);
});

test("only the reader of an undone page is told", async () => {
  await client.append("paged", ["first", "second"]);
  const afterFirst = async () => (await client.read("paged", { limit: 1 })).nextStart!;
  const [undone, kept] = [await afterFirst(), await afterFirst()];
  equal(pageGenerations.get(undone), 0);
  pageGenerations.set(undone, 7);
  equal((await client.read("paged", { start: kept })).messages.length, 1);
  await rejects(client.read("paged", { start: undone }), /salvage/);
  await rejects(client.replay("paged", { start: kept, generation: 7 }).next(), /salvage/);
});

test("a tail takes the generation of its position", async () => {
  const after = await client.send("tailed", "first");
  await rejects(client.tail("tailed", { after, generation: 7 }).next(), /restored or salvaged/);
});
