/** Neither a slow name server nor a slow token function keeps a call from its end. */

import { rejects } from "node:assert/strict";
import dns from "node:dns";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { connect, nodeStatus } from "../dist/index.js";
import { Cluster, PATIENCE_MS } from "./cluster.js";

test("a lookup that outlasts an attempt to connect serves the next", async (t) => {
  await using cluster = await Cluster.start([]);
  const [address, port] = String(cluster.servers).split(",")[0]!.split(":");
  t.mock.method(dns, "lookup", (_host: string, _options: unknown, done: (...answer: unknown[]) => void) =>
    setTimeout(done, 4_000, null, [{ address, family: 4 }]),
  );
  await using client = await connect(`broker.test:${port}`, { timeout: PATIENCE_MS });
  await client.send("chat", "a");
});

test("a signal ends a question to a node while its token is awaited", async () => {
  const controller = new AbortController();
  const token = () => {
    controller.abort(new Error("stopped"));
    return sleep(1_000).then(() => Promise.reject(new Error("too late")));
  };
  await rejects(nodeStatus("127.0.0.1:1", { token, signal: controller.signal }), /stopped/);
});
