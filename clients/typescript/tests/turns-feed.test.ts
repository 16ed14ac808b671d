/** The feed of finished turns. The Python client's tests cover its rules, which both clients share. */

import { deepEqual, equal, rejects } from "node:assert/strict";
import { after, test } from "node:test";

import { type FeedEvent, type Turn, Turns } from "../dist/turns/index.js";
import { Cluster, until } from "./cluster.js";

const cluster = await Cluster.start();
const client = cluster.client();
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

async function* answer(turn: Turn<string>) {
  turn.addUsage({ tokens: 5 });
  yield "secret";
  if (turn.content === "wait") await turn.wait("approval");
}

test("a sink that throws gets its events again, and one that stops has committed its batch", async () => {
  const turns = await Turns.open<string>(client);
  await rejects(turns.consume("billing", Boolean), /subscribe it first/);
  await turns.subscribe("billing");
  const [end, stop] = [new AbortController(), new AbortController()];
  const serving = turns.serve(answer, { signal: end.signal });
  for (const id of ["done", "wait", "never"]) await turns.send("c", id, { id });
  await until(async () => (await turns.read("c"))[1]?.status === "waiting");
  await turns.delete("c");

  const [stored, errors] = [new Map<string, FeedEvent>(), [] as unknown[]];
  function sink(events: FeedEvent[]): void {
    if (errors.length < 2) throw new Error("the warehouse is down");
    for (const event of events) stored.set(event.key, event);
    const kinds = [...stored.values()].map((event) => event.type);
    if (kinds.includes("deleted") && kinds.filter((kind) => kind === "ended").length === 3) stop.abort();
  }
  await turns.consume("billing", sink, { linger: 0, signal: stop.signal, onError: (it) => errors.push(it) });
  const ended = [...stored.values()].flatMap((it) => (it.type === "ended" ? [it] : []));
  deepEqual(
    ended.sort((one, other) => one.seq - other.seq).map((it) => [it.id, it.status, it.usage]),
    [
      ["done", "completed", { tokens: 5 }],
      ["wait", "stopped", { tokens: 5 }],
      ["never", "stopped", {}],
    ],
  );
  equal(errors.length, 2);
  for await (const channel of client.channels("", { topic: "turns.feed" })) {
    equal(channel.groups.get("billing")?.unread, 0);
  }
  end.abort();
  await serving;
});

test("closing the client ends a consumer", async () => {
  const own = cluster.client();
  const turns = await Turns.open(own, { topic: "closing" });
  await turns.subscribe("billing");
  await turns.send("c", "?");
  await turns.delete("c");
  let closing: Promise<void> | undefined;
  await turns.consume("billing", () => void (closing ??= own.close()), { linger: 0 });
  await closing;
});
