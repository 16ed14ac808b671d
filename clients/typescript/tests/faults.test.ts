/** Clients record all that they do through kills, freezes and changes of members, and `runnel check` judges it. */

import { deepEqual, match, ok } from "node:assert/strict";
import { copyFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type Client, History, type Hold, Loan, Message, RunnelError } from "../dist/index.js";
import { Cluster, PATIENCE_MS, PROGRAM, run, until } from "./cluster.js";

const HELD = Array.from({ length: 24 }, (_, index) => `held-${index}`);
const LENT = Array.from({ length: 24 }, (_, index) => `lent-${index}`);
const CHANNELS = [...HELD, ...LENT];
/** How much is done, of each thing that is counted, before a fault and during it. */
const PROGRESS = 5;
/** The checker can't judge a suspension that is shorter than twice its tolerance for the cluster's clock. */
const LONG_SUSPENSION_MS = 2000;
const COUNTED = ["sends", "commits", "takeovers", "suspends", "fails", "loans", "extends"] as const;

/** The history has the outcome. Anything else that is thrown is a bug. */
function recorded(error: unknown): undefined {
  if (!(error instanceof RunnelError)) throw error;
}

class Workload {
  readonly counts = Object.fromEntries(COUNTED.map((key) => [key, 0])) as Record<
    (typeof COUNTED)[number],
    number
  >;
  readonly bugs: unknown[] = [];
  isCalm = false;
  #seed = 1;
  #lastBody = 0;

  constructor(readonly clients: Client[]) {}

  draw(below: number): number {
    this.#seed = (this.#seed * 48271) % 0x7fffffff;
    return this.#seed % below;
  }

  pick<T>(from: T[]): T {
    return from[this.draw(from.length)]!;
  }

  background(task: Promise<unknown>): Promise<unknown> {
    return task.catch(recorded).catch((error) => this.bugs.push(error));
  }

  async repeat(pause: number, step: () => Promise<unknown>): Promise<void> {
    const steps = [];
    while (!this.isCalm) {
      steps.push(this.background(step()));
      await sleep(pause);
    }
    await Promise.all(steps);
  }

  /** Some are aborted before they leave, and some on their way. */
  async send(): Promise<void> {
    const [client, channel, aborter] = [this.pick(this.clients), this.pick(CHANNELS), new AbortController()];
    const options = [{}, {}, {}, { signal: aborter.signal }];
    const sends = options.map((each) => client.send(channel, `body ${++this.#lastBody}`, each));
    if (this.draw(2)) await sleep(this.draw(4));
    aborter.abort();
    this.counts.sends += (await Promise.allSettled(sends)).filter(
      ({ status }) => status === "fulfilled",
    ).length;
  }

  async takeOver(channel: string, timeout?: number): Promise<void> {
    const hold = await this.pick(this.clients).attach(channel, { timeout });
    this.counts.takeovers++;
    this.background(this.consume(hold).finally(() => hold.release()));
  }

  async operate(): Promise<void> {
    const [client, channel] = [this.pick(this.clients), this.pick(CHANNELS)];
    await client.suspend(channel, 200);
    if (this.draw(2)) await client.resume(channel);
    await client.inspect(channel);
  }

  async consume(hold: Hold): Promise<void> {
    for await (const message of hold) {
      const luck = this.isCalm ? -1 : this.draw(20);
      if (luck === 0 || luck === 1) {
        await hold.suspend(100, { commit: luck ? message : undefined });
        this.counts.suspends++;
      } else if (luck === 2) {
        await hold.fail();
        this.counts.fails++;
      } else {
        if (luck === 3 && hold instanceof Loan) {
          await hold.extend(20_000);
          this.counts.extends++;
        }
        const commit = this.background(hold.commit(message).then(() => this.counts.commits++));
        if (luck % 2) await commit;
      }
    }
  }

  async progress(): Promise<void> {
    const before = { ...this.counts };
    await until(() => COUNTED.every((key) => this.counts[key] >= before[key] + PROGRESS));
  }
}

interface Scene {
  cluster: Cluster;
  history: History;
  work: Workload;
  a: Client;
  b: Client;
}

/** Runs the load during a disturbance. The history must pass, and have put these numbered promises to the test. */
async function judge(promises: number[], disturb: (scene: Scene) => Promise<void>): Promise<void> {
  await using cluster = await Cluster.start();
  const path = join(cluster.folder, "history.jsonl");
  // All clients read one clock.
  using history = new History(path, { clockTolerance: 0, patience: 20_000 });
  // One has a window so small that credit matters.
  await using a = cluster.client({ name: "a", history, window: 300 });
  await using b = cluster.client({ name: "b", history });
  await using c = cluster.client({ name: "c", history });
  for (const topic of await a.admin.topics()) history.topic(topic);
  history.healed();

  const work = new Workload([a, b, c]);
  const pools = [a, b].map((client) => client.join({ prefix: "lent-", concurrency: 3, turn: 8 }));
  const workers = pools.map((pool) =>
    pool.run((loan) => {
      work.counts.loans++;
      return work.background(work.consume(loan));
    }),
  );
  await Promise.all(HELD.map((channel) => work.takeOver(channel)));
  const load = [
    work.repeat(15, () => work.send()),
    work.repeat(60, () => work.takeOver(work.pick(HELD), work.draw(5) ? undefined : 2)),
    work.repeat(150, () => work.operate()),
    work.repeat(500, () => work.pick(work.clients).suspend(work.pick(CHANNELS), LONG_SUSPENSION_MS)),
  ];
  try {
    await disturb({ cluster, history, work, a, b });
    await work.progress();
  } finally {
    work.isCalm = true;
    await Promise.all(load);
  }

  // An attach that timed out may have displaced a holder, and then been given back.
  await Promise.all(work.clients.flatMap((client) => HELD.map((channel) => client.resume(channel))));
  await Promise.all(HELD.map((channel) => work.takeOver(channel)));
  for (const channel of CHANNELS) {
    await until(async () => (await c.inspect(channel)).groups.get("default")?.unread === 0);
    for await (const message of c.replay(channel, { limit: 50 })) ok(message instanceof Message);
  }
  history.end();
  await Promise.all([...work.clients.map((client) => client.close()), ...workers]);
  history.close();
  deepEqual(work.bugs, []);

  const { stdout } = await run(PROGRAM, ["check", path]).catch((error) => {
    const kept = join(tmpdir(), `runnel-${process.pid}.history`);
    copyFileSync(path, kept);
    throw new Error(`${error.stdout}${error.stderr}\nThe history is in ${kept}`);
  });
  console.log(work.counts, stdout);
  for (const promise of promises) match(stdout, new RegExp(`^ +${promise}\\. .* held`, "m"));
  for (const rule of ["A refused call", "inspect", "read", "fail", "A loan", "A pool"])
    match(stdout, new RegExp(`^ +${rule} .* held`, "m"));
}

test("the promises hold through leader kills, a frozen leader, takeovers and suspensions", () =>
  judge([1, 2, 3, 4, 5, 6, 7], async ({ cluster, history, work, a, b }) => {
    for (const [round, fault] of ["crash", "pause", "crash", "crash"].entries()) {
      await work.progress();
      const leader = (await a.inspect(CHANNELS[round]!)).location.leader!;
      history.fault(fault, `node ${leader}`);
      if (fault === "crash") await cluster.kill(leader);
      else cluster.signal(leader, "SIGSTOP");
      // Every shard goes on without it.
      await Promise.all(CHANNELS.map((channel) => b.inspect(channel)));
      await work.progress();
      if (fault === "crash") cluster.start(leader);
      else cluster.signal(leader, "SIGCONT");
      await cluster.wait();
      history.healed();
    }
  }));

// The clients are given only the founders' addresses. No fault is recorded, so none excuses anything.
test("the promises hold while all nodes are replaced", () =>
  judge([1, 2, 4, 5], async ({ cluster, work, a, b }) => {
    await using quiet = await a.attach("quiet");
    for (const old of [1, 2, 3]) {
      await work.progress();
      const node = await cluster.join();
      await until(async () => (await a.admin.describe()).lastNode === node);
      await cluster.remove(old);
    }
    // A hold that was idle all along has moved too.
    const position = await b.send("quiet", "hello");
    deepEqual((await quiet.next({ signal: AbortSignal.timeout(PATIENCE_MS) })).position, position);
    for (const client of work.clients) {
      await until(async () => (await client.ready()).members.map(({ id }) => id).join() === "4,5,6");
    }
  }));
