/**
 * The readers that go on by themselves pass each answer's generation to their next follow.
 *
 * A first answer is changed to name a generation that the cluster has never had, as after a salvage that has undone
 * it. The real broker must then refuse the next follow. The Rust process tests make real salvages.
 */

import { deepEqual, equal, rejects } from "node:assert/strict";
import { type TestContext, after, test } from "node:test";

import { Turns } from "../dist/turns/index.js";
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

test("a watcher gets a new snapshot", async (t) => {
  const turns = await Turns.open<string>(client);
  await turns.send("c", "hello");
  undoFirstAnswer(t);
  const events = turns.watch("c");
  const [first, second] = [await events.next(), await events.next()];
  await events.return();
  equal(first.value?.type, "snapshot");
  deepEqual(second.value, first.value);
});
