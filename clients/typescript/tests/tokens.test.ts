/** Access tokens against real nodes, over TLS. */

import { deepEqual, equal, rejects } from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";

import { connect, nodeStatus } from "../dist/index.js";
import { Cluster, PATIENCE_MS, PROGRAM, run } from "./cluster.js";

/** Long enough to connect on a busy machine. */
const SHORT = "5s";

const folder = mkdtempSync(join(tmpdir(), "runnel-"));
after(() => rmSync(folder, { recursive: true }));

const command = async (words: string) => (await run(PROGRAM, words.split(" "), { cwd: folder })).stdout;

test("a hold outlasts its token only with a provider", async () => {
  await command("certs create 127.0.0.1 --dir certs");
  await command("token add-key");
  // For the nodes and `runnel cluster wait`. The client reads neither.
  process.env.RUNNEL_TLS = join(folder, "certs/127.0.0.1");
  process.env.RUNNEL_TOKEN_KEYS = join(folder, "token-keys.json");
  await using cluster = await Cluster.start();
  process.env.RUNNEL_TLS_CA = join(folder, "certs/ca.pem");
  let asked = 0;
  const provide = () => {
    if (++asked === 2) throw new Error("the issuer is down");
    return command(`token create alice --send --consume --prefix a/ --expires ${SHORT}`);
  };

  await using client = cluster.client({ token: provide });
  const hold = await client.attach("a/1");
  const fixed = await command(`token create bob --consume --expires ${SHORT}`);
  await using stale = cluster.client({ token: fixed });
  await rejects((await stale.attach("b")).next(), { name: "HoldLost", code: "TOKEN_EXPIRED" });
  await rejects(stale.inspect("b"), { name: "Refused", code: "TOKEN_EXPIRED" });
  for (const name of ["a/1", "a/2"]) await client.send(name, "later");
  await hold.commit((await hold.next())!.position);
  const unread = [];
  for await (const channel of client.channels("a/", { unread: true })) unread.push(channel.name);
  deepEqual(unread, ["a/2"]);
  await rejects(client.send("b", ""), { code: "FORBIDDEN" });

  const refusing = { timeout: 60 * PATIENCE_MS, signal: AbortSignal.timeout(PATIENCE_MS) };
  await rejects(connect(cluster.servers, refusing), { code: "UNAUTHENTICATED" });
  await rejects(connect(cluster.servers, { ...refusing, token: fixed }), { code: "TOKEN_EXPIRED" });
  const broken = () => Promise.reject(new Error("out of ink"));
  await rejects(connect(cluster.servers, { ...refusing, token: broken }), /out of ink/);
  const address = cluster.servers[0]!;
  equal((await nodeStatus(address, { token: await command("token create ops --admin --topic *") })).node, 1);
  await rejects(nodeStatus(address, { token: provide }), { code: "FORBIDDEN" });
});
