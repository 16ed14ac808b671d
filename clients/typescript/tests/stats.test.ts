/** The client's counters, against scripted nodes. */

import { deepEqual } from "node:assert/strict";
import { test } from "node:test";

import { until } from "./cluster.js";
import { refused, route, sent, stage } from "./stage.js";

test("the counters tell calls that wait in the client from those in flight", async () => {
  using s = await stage();
  const send = s.client.send("chat", "a");
  void s.client.follow("chat", { wait: Infinity });
  deepEqual(s.client.stats(), { reconnects: 0, retries: 0, queuedCalls: 1, callsInFlight: 0 });
  await s.one.open();
  const [first, follow] = [await s.one.call("send"), await s.one.call("follow")];
  deepEqual(s.client.stats(), { reconnects: 0, retries: 0, queuedCalls: 0, callsInFlight: 1 });

  s.one.send(refused(follow, "NO_SUCH_CHANNEL"), refused(first, "OVERLOADED"));
  await s.one.call("send");
  deepEqual(s.client.stats(), { reconnects: 0, retries: 1, queuedCalls: 0, callsInFlight: 1 });

  await until(() => s.two.socket);
  s.two.send(route(2n, 2));
  await s.two.open({ term: 2n });
  s.two.send(sent(await s.two.call("send"), 1));
  await send;
  deepEqual(s.client.stats(), { reconnects: 0, retries: 2, queuedCalls: 0, callsInFlight: 0 });

  s.one.socket!.destroy();
  await until(() => s.client.stats().reconnects === 1);
});
