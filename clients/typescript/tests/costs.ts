/** Measures the CPU time that one load costs this process. `clients/costs` runs it, and describes the loads. */

import { equal, ok } from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { type Hold, type Message, connect } from "../dist/index.js";

const SECONDS = 4;
const TOKEN_BYTES = 100;

await using sender = await connect(undefined, { timeout: 60_000 });
await using receiver = await connect(undefined, { timeout: 60_000 });
let prefix = "";

function channelsFor(length: number): string[] {
  return Array.from({ length }, (_, number) => prefix + number.toString(16).padStart(16, "0"));
}

function body(number: number, bytes = TOKEN_BYTES): Buffer {
  const body = Buffer.alloc(bytes, ".");
  body.writeUint32LE(number);
  return body;
}

function check({ body }: Message, number: number, bytes = TOKEN_BYTES): void {
  ok(body.length === bytes && body.readUint32LE() === number, "a message is missing or out of order");
}

async function timed(count: number, work: () => Promise<unknown>): Promise<string> {
  const [began, before] = [performance.now(), process.cpuUsage()];
  await work();
  const { user, system } = process.cpuUsage(before);
  const rate = (1000 * count) / (performance.now() - began);
  return `${((user + system) / count).toFixed(2)} µs, ${rate.toFixed(0)}/s`;
}

/** Commits every token, and awaits the last commit. */
async function read(hold: Hold, tokens: number): Promise<void> {
  let number = 0;
  for await (const message of hold) {
    check(message, number++);
    const commit = hold.commit(message);
    if (number === tokens) return commit;
  }
}

async function tokens(
  answers: number,
  perSecond: number,
  send: (answer: number, body: Buffer) => Promise<void> | undefined,
): Promise<string> {
  const bodies = Array.from({ length: SECONDS * perSecond }, (_, number) => body(number));
  const holds = await Promise.all(channelsFor(answers).map((channel) => receiver.attach(channel)));
  const readers = Promise.all(holds.map((hold) => read(hold, bodies.length)));
  const total = answers * bodies.length;
  return timed(total, async () => {
    for (let sent = 0, began = performance.now(); sent < total;) {
      await sleep(1);
      const due = Math.min(total, ((performance.now() - began) * perSecond * answers) / 1000);
      for (; sent < due; sent++) {
        const room = send(sent % answers, bodies[Math.floor(sent / answers)]!);
        if (room) await room;
      }
    }
    await readers;
  });
}

const LOADS: Record<string, (count: number, amount: number) => Promise<string>> = {
  sends(answers, perSecond) {
    const channels = channelsFor(answers);
    return tokens(answers, perSecond, (answer, body) => void sender.send(channels[answer]!, body));
  },

  async writers(answers, perSecond) {
    const writers = channelsFor(answers).map((channel) => sender.writer(channel));
    const figures = await tokens(answers, perSecond, (answer, body) => writers[answer]!.write(body));
    await Promise.all(writers.map((writer) => writer.flush()));
    return figures;
  },

  bulk(count, bytes) {
    const [writer, chunk] = [sender.writer(prefix), body(0, bytes)];
    return timed(count, async () => {
      for (let number = 0; number < count; number++) await writer.write(chunk);
      equal((await writer.flush()).seq, count);
    });
  },

  async replay(count, bytes) {
    const step = Math.ceil(100_000 / bytes);
    for (let first = 0; first < count; first += step) {
      const bodies = Array.from({ length: Math.min(step, count - first) }, (_, at) =>
        body(first + at, bytes),
      );
      await sender.append(prefix, bodies);
    }
    return timed(count, async () => {
      let number = 0;
      for await (const message of receiver.replay(prefix)) check(message, number++, bytes);
      equal(number, count);
    });
  },

  async pool(count, concurrency) {
    await Promise.all(channelsFor(count).map((channel) => sender.send(channel, body(0))));
    let left = count;
    return timed(count, () => {
      const pool = receiver.join({ prefix, concurrency });
      return pool.run(async (loan) => {
        const message = await loan.next();
        check(message, 0);
        await loan.commit(message);
        if (--left === 0) pool.close();
      });
    });
  },
};

function run(): Promise<string> {
  const [load, count, amount] = process.argv.slice(2);
  prefix = `answer-${randomBytes(8).toString("hex")}-`;
  return LOADS[load!]!(Number(count), Number(amount));
}

// The first run pays for compiling, which a server does once.
await run();
console.log(await run());
