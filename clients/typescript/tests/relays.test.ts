/** Reaching real nodes through a load balancer, or through each other. */

import { deepEqual, equal, rejects } from "node:assert/strict";
import { once } from "node:events";
import dns from "node:dns";
import { mkdtempSync, rmSync } from "node:fs";
import { type AddressInfo, Socket, connect, createServer } from "node:net";
import { hostname, tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, after, test } from "node:test";

import { Dialer, splitAddress } from "../dist/dialer.js";
import { Client, nodeStatus, vouch } from "../dist/index.js";
import { Cluster, PATIENCE_MS, PROGRAM, run, until } from "./cluster.js";

const folder = mkdtempSync(join(tmpdir(), "runnel-"));
after(() => rmSync(folder, { recursive: true }));

/** Makes the client's attempts to connect hang at the addresses in the result, as if a firewall dropped them. */
function hide(context: TestContext, addresses: string[]): Set<string> {
  const [hidden, dial] = [new Set(addresses), Dialer.prototype.dial];
  context.mock.method(Dialer.prototype, "dial", function (this: Dialer, ...args: Parameters<typeof dial>) {
    return hidden.has(args[0]) ? new Socket() : dial.apply(this, args);
  });
  return hidden;
}

/** A plain TCP balancer, which gives each connection to the next node and checks nobody's health. */
async function balancer(context: TestContext, nodes: string[]): Promise<string> {
  let turn = 0;
  const server = createServer({ noDelay: true }, (client) => {
    const node = connect({ ...splitAddress(nodes[turn++ % nodes.length]!), noDelay: true });
    client.pipe(node).pipe(client);
    client.on("error", () => node.destroy()).on("close", () => node.destroy());
    node.on("error", () => client.destroy());
  }).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Attaches channels in every shard. The result sends on each, and expects each message exactly once. */
async function conversations(client: Client): Promise<() => Promise<unknown>> {
  const open = async (name: string) => {
    const hold = await client.attach(name);
    const messages = hold[Symbol.asyncIterator]();
    return async () => {
      const positions = await Promise.all([1, 2, 3].map(() => client.send(name, "hello")));
      for (const position of positions) deepEqual((await messages.next()).value!.position, position);
      await hold.commit(positions[2]!);
    };
  };
  const all = await Promise.all(Array.from({ length: 40 }, (_, at) => open(`chat-${at}`)));
  return () => Promise.all(all.map((converse) => converse()));
}

async function relayedBy(address: string, node: number): Promise<number> {
  const status = await nodeStatus(address, { node, timeout: PATIENCE_MS });
  equal(status.node, node);
  return Number(status.counters.relayed_connections);
}

async function surviveFaults(context: TestContext): Promise<void> {
  await using cluster = await Cluster.start();
  hide(context, cluster.servers);
  const address = await balancer(context, cluster.servers);
  await using client = new Client(address, { timeout: PATIENCE_MS });
  const converse = await conversations(client);
  await converse();
  // Every node leads some shards, and the balancer makes each a relay in turn.
  for (const node of [1, 2, 3]) {
    await cluster.kill(node);
    await converse();
    cluster.start(node);
    await cluster.wait();
    await converse();
    await relayedBy(address, node);
  }
  cluster.signal(1, "SIGSTOP");
  await converse();
  cluster.signal(1, "SIGCONT");
}

test("behind a balancer, conversations survive the loss of leaders and relays", surviveFaults);

test("the direct path takes over when it returns", async (context) => {
  await using cluster = await Cluster.start();
  const relay = cluster.servers[0]!;
  const hidden = hide(context, cluster.servers.slice(1));
  await using client = cluster.client();
  const converse = await conversations(client);
  await converse();
  await until(() => relayedBy(relay, 1));
  hidden.clear();
  await until(async () => (await converse()) && (await relayedBy(relay, 1)) === 0);
  await converse();
  await rejects(vouch(relay, { node: 9, timeout: PATIENCE_MS }), /knows no node 9/);
});

test("a relay is found although the balancer leads to it only once", async (context) => {
  await using cluster = await Cluster.start();
  const hidden = hide(context, cluster.servers.slice(1));
  const address = await balancer(context, cluster.servers);
  await using client = new Client(address, { timeout: PATIENCE_MS });
  await client.ready();
  hidden.add(address);
  const converse = await conversations(client);
  await converse();
});

test("they survive with TLS and tokens too", async (context) => {
  const command = async (words: string) => (await run(PROGRAM, words.split(" "), { cwd: folder })).stdout;
  await command("certs create 127.0.0.1 --dir certs");
  await command("token add-key");
  process.env.RUNNEL_TLS = join(folder, "certs/127.0.0.1");
  process.env.RUNNEL_TOKEN_KEYS = join(folder, "token-keys.json");
  process.env.RUNNEL_TLS_CA = join(folder, "certs/ca.pem");
  process.env.RUNNEL_TOKEN = (await command("token create tester --admin --topic *")).trim();
  await surviveFaults(context);
});

test("no address of a name gets every attempt, since it may be a frozen node's", async (t) => {
  const hosts = ["127.0.0.1", "127.0.0.2"];
  const found = hosts.map((address) => ({ address, family: 4 }));
  let port = 0;
  for (const host of hosts) {
    const server = createServer((socket) => socket.destroy()).listen(port, host);
    t.after(() => server.close());
    await once(server, "listening");
    port = (server.address() as AddressInfo).port;
  }
  t.mock.method(dns, "lookup", (_: string, __: object, done: Function) =>
    setImmediate(() => done(null, found)),
  );
  const reached = new Set<string | undefined>();
  for (let attempt = 0; attempt < 40; attempt++) {
    const socket = new Dialer().dial(
      `brokers.test:${port}`,
      () => reached.add(socket.remoteAddress),
      () => {},
    );
    await once(socket, "close");
  }
  deepEqual([...reached].sort(), hosts);
});

test("a client without a name is shown by its process and host", async () => {
  await using cluster = await Cluster.start();
  await using client = new Client(cluster.servers, { timeout: PATIENCE_MS });
  await using _ = await client.attach("unnamed");
  const { holder } = (await client.inspect("unnamed")).groups.get("default")!;
  equal(holder, `${process.pid}@${hostname().slice(0, 60)}`);
});
