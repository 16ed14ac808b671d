/** The end of a closed channel comes once in a round, and never ahead of a message. */

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";

import { Finished, type Hold, Position } from "../dist/index.js";
import { Cluster, PATIENCE_MS } from "./cluster.js";
import { answer, delivery, finished, held, route, stage } from "./stage.js";

async function rest(hold: Hold): Promise<number[]> {
  const seqs = [];
  for await (const { position } of hold.messages({ signal: AbortSignal.timeout(PATIENCE_MS) }))
    seqs.push(position.seq);
  return seqs;
}

function isQuiet(hold: Hold): Promise<void> {
  return rejects(hold.nextEvent({ signal: AbortSignal.timeout(50) }), { name: "TimeoutError" });
}

test("a failover neither hastens nor repeats the end", async () => {
  using s = await stage();
  const hold = await s.hold(2);
  await hold.next();
  s.one.send(finished(2), route(2n, 1));
  await s.one.open({ term: 2n });
  s.one.send(held(await s.one.call("reattach")));
  await isQuiet(hold);
  s.one.send(delivery(2), finished(2));
  deepEqual([await rest(hold), hold.finished], [[2], new Position(1, 2)]);

  s.one.send(route(3n, 1));
  await s.one.open({ term: 3n });
  s.one.send(held(await s.one.call("reattach")), finished(2), delivery(3));
  deepEqual([(await hold.next()).text, hold.finished], ["3", undefined]);
});

test("a commit of the end does not pass over the message of a race's loser", async () => {
  using s = await stage();
  const hold = await s.hold(1);
  await Promise.race([hold.next(), "a timeout"]);
  s.one.send(finished(1));
  deepEqual(await rest(hold), []);
  await rejects(hold.commit(hold.finished!, { timeout: 1_000 }), { code: "BAD_REQUEST" });
});

test("what is handed back comes before the end", async () => {
  using s = await stage();
  const hold = await s.hold();
  const paused = { suspendedUntil: 0n, retryAt: 0n, attempts: 1, parked: false };
  for (const round of [2n, 3n]) {
    hold.fail();
    const [fail, reattach] = [await s.one.call("fail"), await s.one.call("reattach")];
    s.one.send(finished(1), answer(fail, { $case: "paused", value: paused }), held(reattach, round));
    ok("token" in (await hold.nextEvent()));
    await isQuiet(hold);
    s.one.send(delivery(1), finished(1));
    deepEqual(await rest(hold), [1]);
  }
});

test("the end precedes what lies beyond it", async () => {
  using s = await stage();
  const hold = await s.hold();
  s.one.send(finished(0), delivery(1));
  deepEqual(await hold.nextEvent(), new Finished(new Position(1, 0)));
});

test("holds, loans and tails end through leader kills", async () => {
  await using cluster = await Cluster.start();
  await using client = cluster.client();
  const killLeader = async () => {
    const leader = (await client.inspect("chat")).location.leader!;
    await cluster.kill(leader);
    return leader;
  };
  await using hold = await client.attach("chat");
  await client.append("chat", ["a", "b", "c"]);
  const tailing = (async () => {
    let text = "";
    for await (const message of client.tail("chat")) text += message.text;
    return text;
  })();
  await hold.next();
  const killed = await killLeader();
  const [sent, closed] = [client.send("chat", "d"), client.closeChannel("chat")];
  deepEqual([await rest(hold), await tailing], [[2, 3, 4], "abcd"]);
  deepEqual([await sent, await closed], [hold.finished, hold.finished]);
  await rejects(client.send("chat", "late"), { name: "Refused", code: "CHANNEL_CLOSED" });

  cluster.start(killed);
  await cluster.wait();
  await killLeader();
  await hold.commit(await closed);
  ok((await client.inspect("chat")).form.closed);
  await client.delete("chat");
  await client.append("chat", "again", { close: true });
  deepEqual(await rest(hold), [1]);

  await using empty = await client.attach("empty");
  equal((await client.closeChannel("empty")).seq, 0);
  await rejects(empty.next(), { name: "EndOfChannel", code: "CHANNEL_CLOSED" });

  const { end } = await client.append("job", ["a", "b"], { close: true });
  await using pool = client.join({ prefix: "job" });
  for await (const loan of pool) {
    deepEqual(await rest(loan), [1, 2]);
    await loan.commit(end);
    break;
  }
});
