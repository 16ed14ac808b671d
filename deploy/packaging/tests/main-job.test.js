// Runs wherever the client has been installed, with the installed program or the one in $RUNNEL.

import { equal } from "node:assert/strict";
import { test } from "node:test";

import { connect } from "runnel-client";
import { LocalCluster } from "runnel-client/testing";

test("another server resumes after the last commit although a node has died", async (t) => {
  const cluster = await LocalCluster.start();
  t.after(() => cluster.stop());

  for (const expected of ["one", "two"]) {
    const client = await connect(cluster.servers, { timeout: 60_000 });
    t.after(() => client.abort());
    const hold = await client.attach("chat");
    await client.send("chat", expected);
    for await (const message of hold) {
      equal(message.text, expected);
      await hold.commit(message);
      break;
    }
    await client.close();
    if (expected === "one") await cluster.kill(1);
  }
});
