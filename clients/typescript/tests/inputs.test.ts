/** Input is either sent as it was given or refused, and every refusal rejects. */

import { deepEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { after, test } from "node:test";

import { type AppendOptions, Client, ConditionFailed, Position, Refused } from "../dist/index.js";
import { Cluster } from "./cluster.js";

const BAD_REQUEST = { name: "Refused", code: "BAD_REQUEST" };
const HALF_AN_EMOJI = "\ud83d";

const cluster = await Cluster.start();
after(() => cluster[Symbol.asyncDispose]());

async function allRefused(calls: (() => Promise<unknown>)[]): Promise<void> {
  for (const call of calls) await rejects(call(), BAD_REQUEST, String(call));
}

test("an unmet condition rejects", async () => {
  await using client = cluster.client();
  const by = (epoch: number, seq: number) => ({ producer: { id: "me", epoch, seq } });
  const first = await client.append("fenced", "a", { ...by(2, 0), order: "5", contentType: "a/b" });
  const conditions: Record<string, AppendOptions> = {
    STALE_EPOCH: by(1, 0),
    GAP: by(2, 2),
    EPOCH_BEGUN_LATE: by(3, 1),
    OUT_OF_ORDER: { order: "5" },
    OTHER_FORM: { contentType: "c/d" },
    WRONG_POSITION: { expectedLast: Position.START },
    CHANNEL_EXISTS: { mode: "new", contentType: "a/b" },
  };
  for (const [code, condition] of Object.entries(conditions)) {
    const error: unknown = await client.append("fenced", "x", condition).catch((error: unknown) => error);
    ok(error instanceof ConditionFailed && error instanceof Refused, code);
    deepEqual([error.code, error.appended.end], [code, first.end]);
  }
  equal((await client.append("fenced", "a", by(2, 0))).verdict, "REPEATED");
  equal((await client.append("fenced", [], { mode: "new", contentType: "a/b" })).verdict, "EXISTS");
  await client.append("fenced", "b", { expectedLast: first.end, close: true });
  await rejects(client.append("fenced", "x"), { name: "Refused", code: "CHANNEL_CLOSED" });
  equal((await client.read("fenced")).messages.map(({ text }) => text).join(), "a,b");
});

test("a message that would be changed is refused", async () => {
  await using client = cluster.client();
  const untyped: any = client;
  await allRefused([
    () => untyped.send("unchanged", HALF_AN_EMOJI),
    () => untyped.send("unchanged", "x", { headers: { name: HALF_AN_EMOJI } }),
    () => untyped.send("unchanged", "x", { headers: { [HALF_AN_EMOJI]: "value" } }),
    () => untyped.send("unchanged", "x", { headers: ["role", "user"] }),
    () => untyped.send("unchanged", "x", { headers: [[undefined, "user"]] }),
    () => untyped.append("unchanged", { role: "user", text: "hi" }),
    () => untyped.append("unchanged", [{ body: "hi", role: "user" }]),
    () => untyped.append("unchanged", "x", { producer: { id: HALF_AN_EMOJI, epoch: 0, seq: 0 } }),
    () => untyped.append("unchanged", "x", { expectedLast: undefined }),
    () => untyped.append("unchanged", "x", { close: "false" }),
  ]);
  equal((await client.inspect("unchanged")).exists, false);
});

test("an argument that would be clamped or ignored is refused", async () => {
  await using client = cluster.client();
  const untyped: any = client;
  await client.send("exact", "x");
  const lease: any = await client.lease("exact");
  await using hold: any = await client.attach("exact-held");
  await allRefused([
    () => untyped.send("exact", "x", { timeout: -1 }),
    () => untyped.append("exact", "x", { expires: -1 }),
    () => untyped.suspend("exact", -1),
    () => untyped.admin.setTopic("default", { idle: -1 }),
    () => untyped.lease("exact", { span: 3_600_001 }),
    () => untyped.follow("exact", { wait: 30_001 }),
    () => untyped.follow("exact", { after: 0 }),
    () => untyped.read("exact", { limit: 0 }),
    () => untyped.read("exact", { start: 0 }),
    () => untyped.delete("exact", { force: "false" }),
    () => untyped.channels("", { group: "default" }).next(),
    () => lease.follow({ after: "end" }),
    () => hold.suspend(1, { commit: 0 }),
  ]);
  equal((await client.read("exact", { start: new Date(-1) })).messages.length, 1);
  throws(() => new Client(undefined, { tls: "" }), BAD_REQUEST);
});

test("an unknown option is refused", async () => {
  await using client = cluster.client();
  const untyped: any = client;
  const last = await client.send("options", "x");
  await using hold: any = await client.attach("options");
  await allRefused([
    () => untyped.send("options", "x", { role: "user" }),
    () => untyped.send("options", "x", "streams"),
    () => untyped.append("options", "x", { expected_last: last }),
    () => untyped.attach("options", { groups: ["audit"] }),
    () => untyped.read("options", last),
    () => untyped.read("options", new Date()),
    () => untyped.tail("options", { start: last }).next(),
    () => untyped.admin.createTopic("misspelt", { addGroups: ["audit"] }),
    () => untyped.admin.setTopic("default", { groups: ["audit"] }),
    () => hold.next({ timeout: 100 }),
    () => hold.fail({ cause: "none" }),
  ]);
  throws(() => untyped.join({ room: 1 }), BAD_REQUEST);
  throws(() => new Client(undefined, { tls_name: "runnel" } as object), BAD_REQUEST);
});

test("an empty list of groups means no groups", async () => {
  await using client = cluster.client();
  await client.admin.createTopic("ungrouped", { groups: [] });
  await client.admin.createTopic("grouped");
  const groups = new Map((await client.admin.topics()).map(({ name, groups }) => [name, groups]));
  deepEqual([groups.get("ungrouped"), groups.get("grouped")], [[], ["default"]]);
});
