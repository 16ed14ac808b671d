/** Export and import. The Python client's tests cover their rules, which both clients share. */

import { deepEqual, equal, rejects } from "node:assert/strict";
import { mkdtemp, open, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";

import { Busy, type ExportOptions, type Turn, Turns } from "../dist/turns/index.js";
import { Cluster, until } from "./cluster.js";

const cluster = await Cluster.start();
const client = cluster.client();
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

async function linesOf(turns: Turns, options: ExportOptions = {}): Promise<string[]> {
  const lines = [];
  for await (const line of turns.export(options)) lines.push(line);
  return lines;
}

function turnOf(id: number, conversation = "ada/1") {
  return {
    conversation,
    id: `${id}`,
    content: "é\u2028\ud83d",
    text: "x".repeat(5_000),
    created_at: 1.5e12 + id,
  };
}

test("an export comes through a file, in several batches, and a repeat stores nothing", async (context) => {
  const [first, second] = [await Turns.open(client), await Turns.open(client, { topic: "second" })];
  await first.import(Array.from({ length: 1_000 }, (_, id) => turnOf(id, `ada/${id % 7}`)));
  const [lines, folder] = [await linesOf(first), await mkdtemp(join(tmpdir(), "export-"))];
  context.after(() => rm(folder, { recursive: true }));
  await writeFile(join(folder, "turns"), `\ufeff${lines.join("").replaceAll("\n", "\r\n")}`);
  const progress: number[] = [];
  const file = (await open(join(folder, "turns"))).readLines();
  const counts = await second.import(file, { onProgress: (it) => progress.push(it.lines) });
  deepEqual(counts, { lines: 1_000, stored: 1_000, repeated: 0, removed: 0, spared: 0 });
  equal(progress.length, 2);
  deepEqual(await linesOf(second), lines);
  equal((await second.import(first.export({ prefix: "ada/", start: "ada/6" }))).repeated, 142);
  equal((await second.list("ada/")).length, 7);
});

test("a bad line is named, and an unfinished turn is in the way", async () => {
  const turns = await Turns.open(client, { topic: "bad" });
  await rejects(turns.import([turnOf(1), "", "{"]), /line 3: each line must be one JSON object/);
  const [good, bad] = [Buffer.from(JSON.stringify(turnOf(2))), Buffer.from('{"content": "é"}', "latin1")];
  await rejects(turns.import([good, bad]), /line 2: .*utf-8/);
  await rejects(turns.import([bad.toString()]), /line 1: it is not in UTF-8/);
  await turns.send("ada/1", "?");
  await rejects(turns.import([turnOf(3)]), Busy);
  equal((await linesOf(turns, { conversation: "ada/1" })).length, 2);
  await rejects(linesOf(turns, { conversation: "absent" }), /no conversation/);
});

test("a follower feeds a standby, deletions included", async () => {
  const [turns, standby] = [
    await Turns.open(client, { topic: "main" }),
    await Turns.open(client, { topic: "far" }),
  ];
  async function* answer(turn: Turn) {
    yield `${turn.content}`;
  }
  await turns.subscribe("standby");
  const stop = new AbortController();
  const { signal } = stop;
  const loops = [
    turns.serve(answer, { signal }),
    turns.follow("standby", (it) => standby.import(it), { signal }),
  ];
  await turns.send("c", "Hi");
  await until(async () => (await standby.read("c"))[0]?.text === "Hi");
  await turns.delete("c");
  await until(async () => !(await standby.read("c")).length);
  stop.abort();
  await Promise.all(loops);
});
