/** A client tells a shard when it may drop the outcomes of a burst of calls. */

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";

import { sent, stage } from "./stage.js";

test("the outcomes of a burst are released once, when its last call is answered", async () => {
  using s = await stage();
  const sends = Array.from({ length: 9 }, () => s.client.send("chat", "a"));
  await s.one.open();
  for (let seq = 1; seq <= sends.length; seq++) s.one.send(sent(await s.one.call("send"), seq));
  await Promise.all(sends);
  const { shard, number, awaited } = await s.one.call("release");
  deepEqual([number, awaited], [10n, 0]);
  s.one.send({ $case: "answer", value: { shard, number, kind: { $case: "done", value: {} } } });

  for (const seq of [10, 11]) {
    const send = s.client.send("chat", "b");
    s.one.send(sent(await s.one.call("send"), seq));
    equal((await send).seq, seq);
  }
});
