/** A real cluster for an application's tests. It needs the `runnel` program, from the package `runnel-server`. */

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export interface LocalClusterOptions {
  /** How many nodes to start. Default 3, with which the cluster survives the loss of one. */
  nodes?: number;
  /** The `runnel` program. The default is `$RUNNEL`, or else that of `runnel-server`, or else the one on the path. */
  program?: string;
  /** How many milliseconds starting, `kill` or `wait` may take. Default 60,000. */
  timeout?: number;
}

/** One node, as `runnel dev --supervised` describes it. */
interface NodeDescription {
  id: number;
  address: string;
  http: string;
  pid: number;
  config: string;
  log: string;
}

/**
 * Nodes on free loopback ports, each in its own process, and numbered from 1. `stop`, or the end of an `await using`,
 * ends them and removes their data. So does the death of this process.
 */
export class LocalCluster implements AsyncDisposable {
  readonly #dev: ChildProcess;
  readonly #nodes: NodeDescription[];
  readonly #program: string;
  readonly #timeout: number;
  /** The process id of each node that runs. */
  readonly #pids: Map<number, number>;
  readonly #restarted = new Map<number, ChildProcess>();

  private constructor(dev: ChildProcess, nodes: NodeDescription[], program: string, timeout: number) {
    [this.#dev, this.#nodes, this.#program, this.#timeout] = [dev, nodes, program, timeout];
    this.#pids = new Map(nodes.map(({ id, pid }) => [id, pid]));
  }

  /** Starts the nodes, and waits until they serve. */
  static async start(options: LocalClusterOptions = {}): Promise<LocalCluster> {
    const { nodes = 3, program = findProgram(), timeout = 60_000 } = options;
    const command = ["dev", "--supervised", "--port", "0", "--nodes", `${nodes}`];
    const dev = spawn(program, command, { env: environment() });
    await once(dev, "spawn").catch((cause: unknown) => {
      throw new Error(`can't run ${program}; install runnel-server, or give its path in $RUNNEL`, { cause });
    });
    let errors = "";
    dev.stderr.on("data", (text) => (errors += text));
    const closed = once(dev, "close");
    const timer = setTimeout(() => dev.kill(), timeout);
    try {
      for await (const line of createInterface(dev.stdout))
        return new LocalCluster(dev, JSON.parse(line).nodes, program, timeout);
    } finally {
      clearTimeout(timer);
    }
    await closed;
    throw new Error(`the cluster did not start:\n${errors}`);
  }

  /** The nodes' addresses, as `connect` and `$RUNNEL_SERVERS` take them. */
  get servers(): string {
    return this.#nodes.map(({ address }) => address).join();
  }

  /** Where each node serves HTTP and its console. */
  get urls(): string[] {
    return this.#nodes.map(({ http }) => http);
  }

  /** Ends a node with SIGKILL, and waits until it is gone. Its data stays for `restart`. */
  async kill(node: number): Promise<void> {
    const [pid, child] = [this.#pid(node), this.#restarted.get(node)];
    this.#pids.delete(node);
    this.#restarted.delete(node);
    if (child) return end(child, "SIGKILL");
    process.kill(pid, "SIGKILL");
    const deadline = performance.now() + this.#timeout;
    while (exists(pid)) {
      if (performance.now() > deadline) throw new Error(`node ${node} has not ended`);
      await sleep(10);
    }
  }

  /** Starts a node on its data, after killing it if it runs. `wait` waits for it to catch up. */
  async restart(node: number): Promise<void> {
    const description = this.#nodes.find(({ id }) => id === node);
    if (!description) throw new RangeError(`the cluster has no node ${node}`);
    if (this.#pids.has(node)) await this.kill(node);
    const log = openSync(description.log, "a");
    const command = ["serve", "--config", description.config];
    const child = spawn(this.#program, command, { env: environment(), stdio: ["ignore", log, log] });
    closeSync(log);
    await once(child, "spawn");
    this.#restarted.set(node, child);
    this.#pids.set(node, child.pid!);
  }

  /** Freezes a node with SIGSTOP. Its connections stay open. */
  pause(node: number): void {
    process.kill(this.#pid(node), "SIGSTOP");
  }

  /** Lets a paused node run again. */
  resume(node: number): void {
    process.kill(this.#pid(node), "SIGCONT");
  }

  /** Waits until every node serves and has caught up. */
  async wait(): Promise<void> {
    const timeout = `${this.#timeout}ms`;
    const command = ["cluster", "wait", "--allow-small", "--servers", this.servers, "--timeout", timeout];
    await promisify(execFile)(this.#program, command, { env: environment() });
  }

  /** Ends every node and removes the data. */
  async stop(): Promise<void> {
    await Promise.all([...this.#restarted.keys()].map((node) => this.kill(node)));
    await end(this.#dev, "SIGTERM");
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.stop();
  }

  #pid(node: number): number {
    const pid = this.#pids.get(node);
    if (pid === undefined) throw new RangeError(`node ${node} is not running`);
    return pid;
  }
}

function findProgram(): string {
  if (process.env.RUNNEL) return process.env.RUNNEL;
  // If this package is a link to a checkout, the application's packages are found only from its own folder.
  for (const from of [import.meta.url, join(process.cwd(), "package.json")]) {
    try {
      return createRequire(from).resolve("runnel-server/bin/runnel");
    } catch {
      continue;
    }
  }
  return "runnel";
}

/** Leaves out the settings that the shell has for some other cluster. */
function environment(): NodeJS.ProcessEnv {
  return Object.fromEntries(Object.entries(process.env).filter(([name]) => !name.startsWith("RUNNEL_")));
}

async function end(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (child.kill(signal)) await once(child, "exit");
}

function exists(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}
