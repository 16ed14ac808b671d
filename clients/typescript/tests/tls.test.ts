/** TLS against real nodes. */

import { deepEqual, equal, rejects } from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { copyFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";

import { type TlsOptions, connect, nodeStatus } from "../dist/index.js";
import { Cluster, PROGRAM, run } from "./cluster.js";

const folder = mkdtempSync(join(tmpdir(), "runnel-"));
after(() => rmSync(folder, { recursive: true }));

const certs = (name: string, ...words: string[]) =>
  run(PROGRAM, ["certs", ...words, "--dir", join(folder, name)]);

async function secured(name: string): Promise<Cluster> {
  await certs(name, "create", "127.0.0.1");
  // For the nodes and `runnel cluster wait`. The client does not read it.
  process.env.RUNNEL_TLS = join(folder, name, "127.0.0.1");
  return Cluster.start();
}

test("a hold outlasts a new authority and a restart of every node", async () => {
  await using cluster = await secured("rotating");
  const authority = join(folder, "ca.pem");
  copyFileSync(join(folder, "rotating/ca.pem"), authority);
  await using client = cluster.client({ tls: authority });
  const hold = await client.attach("chat");
  const messages = hold[Symbol.asyncIterator]();
  const converse = async () => {
    const body = randomBytes(1 << 20);
    const position = await client.send("chat", body);
    deepEqual(Buffer.from((await messages.next()).value!.body), body);
    await hold.commit(position);
  };

  await converse();
  for (const step of ["new-authority", "renew", "drop-old-authority"]) await certs("rotating", step);
  copyFileSync(join(folder, "rotating/ca.pem"), authority);
  for (const node of [1, 2, 3]) {
    await cluster.kill(node);
    cluster.start(node);
    await cluster.wait();
    await converse();
  }
  writeFileSync(authority, "");
  for (const node of [1, 2]) await cluster.kill(node);
  for (const node of [1, 2]) cluster.start(node);
  await converse();
});

test("a wrong set-up is named", async () => {
  delete process.env.RUNNEL_TLS;
  await using plain = await Cluster.start();
  await using cluster = await secured("ours");
  await certs("other", "create", "127.0.0.1");
  writeFileSync(join(folder, "empty"), "");
  const [ours, address] = [join(folder, "ours/ca.pem"), cluster.servers[0]!];
  const cases: [string, TlsOptions, RegExp][] = [
    [address, {}, /speaks only TLS/],
    [plain.servers[0]!, { tls: ours }, /does not speak TLS/],
    [address, { tls: join(folder, "other/ca.pem") }, /not trusted here/],
    [address, { tls: true }, /not trusted here/],
    [address, { tls: ours, tlsName: "other.example" }, /other.example/],
    [address, { tls: join(folder, "empty") }, /no authority's file/],
  ];
  for (const [server, options, words] of cases)
    await rejects(connect(server, { ...options, timeout: 2000 }), words);
  equal((await nodeStatus(address, { tls: ours, tlsName: "localhost" })).node, 1);
  process.env.RUNNEL_TLS_CA = ours;
  equal((await nodeStatus(address)).node, 1);
});

test("an intermediate authority is trusted without its root", async () => {
  await using cluster = await secured("issued");
  for (const words of [
    "req -x509 -newkey rsa:2048 -nodes -subj /CN=Root -keyout root.key -out root.pem",
    "x509 -in issued/ca.pem -CA root.pem -CAkey root.key -set_serial 1 -out issuing.pem",
  ]) {
    await run("openssl", words.split(" "), { cwd: folder });
  }
  await using client = cluster.client({ tls: join(folder, "issuing.pem") });
  equal((await client.send("chat", "hello")).seq, 1);
});
