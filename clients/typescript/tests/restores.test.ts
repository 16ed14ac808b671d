/** A client and its cluster's id, against real clusters of which one replaces another. */

import { equal, rejects, throws } from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { Client, connect } from "../dist/index.js";
import { PATIENCE_MS, PROGRAM, found, freeAddress, run } from "./cluster.js";

const patient = { timeout: PATIENCE_MS };

async function singleNode() {
  const [address, folder] = [await freeAddress(), mkdtempSync(join(tmpdir(), "runnel-"))];
  const [first, archive, restored] = [
    join(folder, "first"),
    join(folder, "archive"),
    join(folder, "restored"),
  ];
  const start = (data: string) =>
    spawn(PROGRAM, ["serve", "--listen", address, "--shards", "2", "--data", data], { stdio: "ignore" });
  let node = start(first);
  await found(address);
  const kill = () => node.kill("SIGKILL") && once(node, "exit");
  return {
    address,
    async restore() {
      await kill();
      const backup = await run(PROGRAM, ["backup", "--json", "--to", archive, first]);
      await run(PROGRAM, [
        "restore",
        "--replace",
        (JSON.parse(backup.stdout) as { cluster: string }).cluster,
        "--from",
        archive,
        "--data",
        restored,
        "--address",
        address,
      ]);
      node = start(restored);
    },
    async [Symbol.asyncDispose]() {
      await kill();
      rmSync(folder, { recursive: true });
    },
  };
}

test("a client of a replaced cluster ends with all that it has", async () => {
  await using node = await singleNode();
  await using client = await connect(node.address, patient);
  const hold = await client.attach("held");
  await node.restore();
  await rejects(client.send("stale", "hello"), { code: "WRONG_CLUSTER", message: /a restore has replaced/ });
  await rejects(hold[Symbol.asyncIterator]().next(), { code: "WRONG_CLUSTER" });
  await rejects(client.ready(), { code: "WRONG_CLUSTER" });
  await using fresh = await connect(node.address, patient);
  equal(Number((await fresh.send("stale", "again")).seq), 1);
});

test("a client that is given an id speaks to no other cluster", async () => {
  await using one = await singleNode();
  await using other = await singleNode();
  const idOf = async (servers: string[], cluster = "") => {
    await using client = await connect(servers, { ...patient, cluster });
    return (await client.ready()).id.toString(16).padStart(16, "0");
  };
  const ids = [await idOf([one.address]), await idOf([other.address])];
  for (const id of [...ids, ...ids]) equal(await idOf([one.address, other.address], id), id);
  await rejects(idOf([other.address], ids[0]), { code: "WRONG_CLUSTER" });
  for (const cluster of ["12", "0".repeat(16), "g".repeat(16)]) {
    throws(() => new Client(one.address, { cluster }), /16 hexadecimal digits/);
  }
});
