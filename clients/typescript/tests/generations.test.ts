/**
 * The readers that go on by themselves pass each answer's generation to their next follow.
 *
 * A first answer is changed to name a generation that the cluster has never had, as after a salvage that has undone
 * it. The real broker must then refuse the next follow. The Rust process tests make real salvages.
 */

import { equal, rejects } from "node:assert/strict";
import { after, test } from "node:test";

import { pageGenerations } from "../dist/values.js";
import * as wire from "../dist/wire/runnel.js";
import { Cluster } from "./cluster.js";
import { answer, at, refused, stage } from "./stage.js";

const cluster = await Cluster.start();
const client = cluster.client();
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

test("a tail is told", async () => {
  using s = await stage();
  const messages = s.client.tail("chat");
  const first = messages.next();
  await s.one.open();
  const value = wire.Followed.decode(new Uint8Array());
  const message = { position: at(1), time: 0n, body: new Uint8Array(), headers: [] };
  Object.assign(value, { messages: [message], after: at(0), end: at(1), generation: 7n });
  s.one.send(answer(await s.one.call("follow"), { $case: "followed", value }));
  equal(pageGenerations.get((await first).value!.position), 7);

  const refusal = rejects(messages.next(), { code: "NOT_HELD" });
  const second = await s.one.call("follow");
  equal(second.kind.value.generation, 7n);
  s.one.send(refused(second, "NOT_HELD"));
  await refusal;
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
