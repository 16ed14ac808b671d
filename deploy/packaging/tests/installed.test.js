// Runs in an empty project into which only the tarballs have been installed.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";

import { connect } from "runnel-client";
import { LocalCluster } from "runnel-client/testing";

test("a cluster survives faults, and is gone when it has been stopped", async (t) => {
  const cluster = await LocalCluster.start();
  t.after(() => cluster.stop());
  const client = await connect(cluster.servers, { timeout: 60_000 });
  t.after(() => client.abort());

  await client.send("chat", "one");
  await cluster.kill(1);
  await rejects(fetch(cluster.urls[0]));
  await client.send("chat", "two");
  await cluster.restart(1);
  await cluster.wait();
  cluster.pause(2);
  await client.send("chat", "three");
  cluster.resume(2);
  const { messages } = await client.read("chat");
  deepEqual(
    messages.map(({ text }) => text),
    ["one", "two", "three"],
  );
  const page = await fetch(cluster.urls[0]);
  equal(page.status, 200);
  ok((await page.text()).includes("Runnel"));

  await cluster.stop();
  for (const url of cluster.urls) await rejects(fetch(url));
});

test("a cluster that cannot start says why", async () => {
  await rejects(LocalCluster.start({ nodes: 0 }), /--nodes/);
  await rejects(LocalCluster.start({ program: "./absent" }), /install runnel-server/);
});
