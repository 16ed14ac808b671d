/** A real cluster of processes on this machine, for the tests and the benchmark. */

import { equal, ok } from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { Client, type ClientOptions } from "../dist/index.js";

export const ROOT = fileURLToPath(new URL("../../..", import.meta.url));
export const PROGRAM = process.env.RUNNEL || join(ROOT, "target/debug/runnel");
/** How long a test waits for something that should happen at once. */
export const PATIENCE_MS = 60_000;
const FOUNDERS = 3;
/** The status with which a node ends that has been removed. */
const REMOVED = 5;
export const run = promisify(execFile);

export async function until(condition: () => unknown): Promise<void> {
  const deadline = performance.now() + PATIENCE_MS;
  while (!(await condition())) {
    ok(performance.now() < deadline, `this never held: ${condition}`);
    await sleep(2);
  }
}

const PORT_BLOCK = 100;
const unusedPorts: number[] = [];

/**
 * An address that no other test is given for as long as this process runs.
 *
 * A UDP socket on the first port of a block reserves the block, as in crates/bench/src/cluster/addresses.rs.
 * The blocks lie below the ports of outgoing connections, so that a node can restart on its own port,
 * and above 10080, to which `fetch` refuses to connect.
 */
export async function freeAddress(): Promise<string> {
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
async function reservePorts(): Promise<void> {
  const first = randomInt(101, 320) * PORT_BLOCK;
  const reservation = createSocket("udp4").unref();
  const bound = once(reservation, "listening").catch(() => false);
  reservation.bind(first, "127.0.0.1");
  if (await bound) unusedPorts.push(...Array.from({ length: PORT_BLOCK }, (_, at) => first + at));
  else reservation.close();
}

/** Founds a cluster of a new node and those that it names. */
export async function found(address: string): Promise<void> {
  await run(PROGRAM, ["cluster", "init", "--deadline", "60s", "--servers", address]);
}

export class Cluster implements AsyncDisposable {
  readonly folder = mkdtempSync(join(tmpdir(), "runnel-"));
  readonly servers: string[] = [];
  readonly #processes = new Map<number, ChildProcess>();

  private constructor(private readonly flags: string[]) {
    process.on("exit", () => this.#processes.forEach((node) => node.kill("SIGKILL")));
  }

  static async start(flags = ["--shards", "6"]): Promise<Cluster> {
    const cluster = new Cluster(flags);
    while (cluster.servers.length < FOUNDERS) cluster.servers.push(await freeAddress());
    cluster.servers.sort();
    for (const node of [1, 2, 3]) cluster.start(node);
    try {
      await found(cluster.servers[0]!);
      await cluster.wait();
    } catch (error) {
      await cluster[Symbol.asyncDispose]();
      throw error;
    }
    return cluster;
  }

  get env(): NodeJS.ProcessEnv {
    return { ...process.env, RUNNEL_SERVERS: this.servers.join() };
  }

  start(node: number): void {
    const place = ["--listen", this.servers[node - 1]!, "--data", join(this.folder, `node-${node}`)];
    const founding = ["--peers", this.servers.slice(0, FOUNDERS).join(), ...this.flags];
    const joining = ["--join", this.servers.slice(0, node - 1).join()];
    const command = ["serve", ...place, ...(node <= FOUNDERS ? founding : joining)];
    this.#processes.set(node, spawn(PROGRAM, command, { stdio: "ignore" }));
  }

  /** Starts a new node at an address that no node has had, and gives its id. */
  async join(): Promise<number> {
    this.start(this.servers.push(await freeAddress()));
    return this.servers.length;
  }

  /** Drains and removes a node, and waits until it has stopped by itself. */
  async remove(node: number): Promise<void> {
    const child = this.#processes.get(node)!;
    await run(PROGRAM, ["node", "remove", `${node}`], { env: this.env, timeout: PATIENCE_MS });
    await until(() => child.exitCode !== null);
    equal(child.exitCode, REMOVED);
    this.#processes.delete(node);
  }

  signal(node: number, signal: NodeJS.Signals): void {
    this.#processes.get(node)!.kill(signal);
  }

  async kill(node: number): Promise<void> {
    const child = this.#processes.get(node)!;
    this.#processes.delete(node);
    if (child.kill("SIGKILL")) await once(child, "exit");
  }

  /** Until every node serves and has caught up. */
  async wait(): Promise<void> {
    await run(PROGRAM, ["cluster", "wait", "--allow-small", "--timeout", "60s"], { env: this.env });
  }

  client(options: ClientOptions = {}): Client {
    return new Client([...this.servers], { timeout: PATIENCE_MS, ...options });
  }

  async [Symbol.asyncDispose](): Promise<void> {
    await Promise.all([...this.#processes.keys()].map((node) => this.kill(node)));
    rmSync(this.folder, { recursive: true });
  }
}
