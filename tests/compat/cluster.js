/** Three real nodes that serve HTTP, and a proxy that gives each request to the next of them. */

import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { Agent, createServer, request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const PROGRAM =
  process.env.RUNNEL || fileURLToPath(new URL("../../target/debug/runnel", import.meta.url));
const NODES = [1, 2, 3];
/** Well under the time after which a node closes a connection that is not in use. */
const IDLE_MS = 4_000;

const PORT_BLOCK = 100;
const unusedPorts = [];

/**
 * An address that no other test is given for as long as this process runs.
 *
 * A UDP socket on the first port of a block reserves the block, as in crates/bench/src/cluster/addresses.rs.
 * The blocks lie below the ports of outgoing connections, so that a node can restart on its own port,
 * and above 10080, to which `fetch` refuses to connect.
 */
export async function freeAddress() {
  for (;;) {
    const port = unusedPorts.shift();
    if (port === undefined) {
      await reservePorts();
      continue;
    }
    const server = createServer().listen(port, "127.0.0.1");
    if (await once(server, "listening").catch(() => false)) {
      await once(server.close(), "close");
      return `127.0.0.1:${port}`;
    }
  }
}

/** Reserves a random block, unless it is taken. */
async function reservePorts() {
  const first = randomInt(101, 320) * PORT_BLOCK;
  const reservation = createSocket("udp4").unref();
  const bound = once(reservation, "listening").catch(() => false);
  reservation.bind(first, "127.0.0.1");
  if (await bound) unusedPorts.push(...Array.from({ length: PORT_BLOCK }, (_, at) => first + at));
  else reservation.close();
}

export class Cluster {
  /** The proxy's. It passes over killed nodes, and repeats nothing. */
  url;
  #folder = mkdtempSync(join(tmpdir(), "runnel-"));
  #processes = new Map();
  #agent = new Agent({ keepAlive: true, timeout: IDLE_MS });
  #proxy = createServer({ keepAliveTimeout: 0 }, (asked, answer) => this.#forward(asked, answer));
  #requests = 0;
  #servers;
  #http;

  static async start() {
    const cluster = new Cluster();
    const addresses = [];
    while (addresses.length < 2 * NODES.length) addresses.push(await freeAddress());
    addresses.sort();
    cluster.#http = addresses.splice(NODES.length);
    cluster.#servers = addresses;
    process.on("exit", () => cluster.#processes.forEach((node) => node.kill("SIGKILL")));
    for (const node of NODES) cluster.start(node);
    await once(cluster.#proxy.listen(0, "127.0.0.1"), "listening");
    cluster.url = `http://127.0.0.1:${cluster.#proxy.address().port}`;
    try {
      await cluster.runnel("cluster", "init", "--deadline", "60s");
      await cluster.wait();
    } catch (error) {
      await cluster.stop();
      throw error;
    }
    return cluster;
  }

  /** Freezes a node, so that requests to it are under way when it is killed. */
  pause(node) {
    this.#processes.get(node).kill("SIGSTOP");
  }

  urlOf(node) {
    return `http://${this.#http[node - 1]}`;
  }

  /** Runs the command line against this cluster, and gives what it printed. */
  async runnel(...words) {
    const env = { ...process.env, RUNNEL_SERVERS: this.#servers.join() };
    return (await promisify(execFile)(PROGRAM, words, { env })).stdout;
  }

  /** Until every node serves and has caught up. */
  async wait() {
    await this.runnel("cluster", "wait", "--allow-small", "--timeout", "60s");
  }

  start(node) {
    const addresses = ["--listen", this.#servers[node - 1], "--http", this.#http[node - 1]];
    const rest = ["--data", join(this.#folder, `node-${node}`), "--peers", this.#servers.join()];
    const command = ["serve", ...addresses, ...rest, "--shards", "6"];
    this.#processes.set(node, spawn(PROGRAM, command, { stdio: "ignore" }));
  }

  async kill(node, signal = "SIGKILL") {
    const child = this.#processes.get(node);
    this.#processes.delete(node);
    if (child.kill(signal)) await once(child, "exit");
  }

  async stop() {
    this.#proxy.close();
    this.#proxy.closeAllConnections();
    this.#agent.destroy();
    await Promise.all([...this.#processes.keys()].map((node) => this.kill(node)));
    rmSync(this.#folder, { recursive: true });
  }

  /** Whatever breaks on one side is broken off on the other. */
  #forward(asked, answer) {
    const nodes = [...this.#processes.keys()];
    const node = nodes[this.#requests++ % nodes.length];
    const options = { method: asked.method, path: asked.url, headers: asked.headers, agent: this.#agent };
    const onward = request(this.urlOf(node), options, (reply) => {
      answer.writeHead(reply.statusCode, reply.rawHeaders).flushHeaders();
      pipeline(reply, answer, () => {});
    });
    onward.on("error", () => answer.destroy());
    answer.on("close", () => answer.writableFinished || onward.destroy());
    asked.pipe(onward);
  }
}
