/** A client that learns that a copy of it, made by a snapshot of its machine, is using its sessions. */

import { equal, notEqual, rejects } from "node:assert/strict";
import { test } from "node:test";

import { route, sent, stage } from "./stage.js";

test("a client that is told that it is a copy takes a new id, and repeats no change", async () => {
  using s = await stage();
  const hold = await s.hold();
  const [firstId, send] = [s.one.clientId, s.client.send("chat", "a")];
  await s.one.call("send");
  s.one.send({ $case: "fatal", value: { code: "CLIENT_COPIED", message: "" } });
  await rejects(send, { name: "Unknown", code: "CLIENT_COPIED" });
  await rejects(hold.next(), { name: "HoldLost", code: "CLIENT_COPIED" });

  const next = s.client.send("chat", "b");
  await s.one.open({ session: 2n });
  notEqual(s.one.clientId, firstId);
  s.one.send(sent(await s.one.call("send"), 1));
  equal((await next).seq, 1);
});

test("a client whose session has a call that it never sent moves its unsent calls to a new one", async () => {
  using s = await stage();
  const [firstId, send] = [s.one.clientId, s.client.send("chat", "a")];
  await s.one.open({ lastCall: 1n });
  await s.one.open({ session: 2n });
  notEqual(s.one.clientId, firstId);
  s.one.send(sent(await s.one.call("send"), 1));
  equal((await send).seq, 1);
});

test("equal calls have different salts, and a retry repeats its own under the same id", async () => {
  using s = await stage();
  s.client.send("chat", "a");
  s.client.send("chat", "a");
  await s.one.open();
  const [first, second] = [await s.one.call("send"), await s.one.call("send")];
  notEqual(first.salt, second.salt);
  s.one.send(route(2n, 1));
  await s.one.open({ term: 2n, lastCall: second.number });
  equal((await s.one.call("send")).salt, first.salt);
  equal(s.one.connections, 1);
});
