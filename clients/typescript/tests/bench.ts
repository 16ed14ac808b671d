/**
 * What this process spends on 4,000 conversations, for which it sends, takes and commits every message:
 * first at 200 messages a second, then as fast as it can. It starts a cluster unless RUNNEL_SERVERS is set.
 */

import { equal } from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { connect } from "../dist/index.js";
import { Cluster, PATIENCE_MS, until } from "./cluster.js";

const CONVERSATIONS = 4000;
const RATE = 200;
const BODY_BYTES = 512;
/** At full speed, so many messages are between their send and their commit's answer. */
const IN_FLIGHT = 2000;
const SECONDS = Number(process.argv[2] ?? 30);

await using cluster = process.env.RUNNEL_SERVERS ? undefined : await Cluster.start([]);
await using client = await connect(cluster?.servers, { timeout: PATIENCE_MS });
const names = Array.from({ length: CONVERSATIONS }, (_, index) => `bench-${process.pid}-${index}`);
const body = Buffer.alloc(BODY_BYTES);
let [sent, committed, isFlatOut] = [0, 0, false];
let waits: number[] = [];

function send(due: number): void {
  body.writeDoubleBE(due);
  client.send(names[sent++ % CONVERSATIONS]!, body).catch((error) => {
    throw error;
  });
}

const holds = await Promise.all(names.map((name) => client.attach(name)));
const conversations = holds.map(async (hold) => {
  for await (const message of hold) {
    waits.push(performance.now() - message.body.readDoubleBE());
    await hold.commit(message);
    committed++;
    if (isFlatOut) send(performance.now());
  }
});

async function measure(title: string, load: () => Promise<unknown>): Promise<void> {
  const [start, usage, before] = [performance.now(), process.cpuUsage(), committed];
  const sleeps = process.resourceUsage().voluntaryContextSwitches;
  waits = [];
  await load();
  const { user, system } = process.cpuUsage(usage);
  const [seconds, count] = [(performance.now() - start) / 1000, committed - before];
  const p99 = Float64Array.from(waits).sort()[Math.floor(waits.length * 0.99)]!;
  const figures = [
    `${(count / seconds).toFixed(0)} msg/s`,
    `${((user + system) / seconds / 1e4).toFixed(1)}% of a core`,
    `${((user + system) / count).toFixed(0)} µs a message`,
    `${((100 * system) / (user + system)).toFixed(0)}% of it in the kernel`,
    `${((process.resourceUsage().voluntaryContextSwitches - sleeps) / count).toFixed(2)} wake-ups a message`,
    `p99 ${p99.toFixed(1)} ms`,
    `${(process.memoryUsage.rss() / 2 ** 20).toFixed(0)} MiB resident`,
  ];
  console.log(`${title}: ${figures.join(", ")}`);
}

await measure("steady", async () => {
  const start = performance.now();
  for (let index = 0; index < RATE * SECONDS; index++) {
    const due = start + (index * 1000) / RATE;
    while (performance.now() < due) await sleep(Math.ceil(due - performance.now()));
    send(due);
  }
  await until(() => committed === sent);
});

isFlatOut = true;
for (let index = 0; index < IN_FLIGHT; index++) send(performance.now());
await measure("flat out", () => sleep((SECONDS * 1000) / 3));
isFlatOut = false;
await until(() => committed >= sent);
for (const hold of holds) hold.release();
await Promise.all(conversations);
equal(committed, sent);
