// Makes calls through the TypeScript library, as auditor/libraries.py orders, and prints how they ended.
// It uses only what the library's README describes.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { HoldLost, Position, Refused, Unknown, connect } from "../../../clients/typescript/dist/index.js";

const PATIENCE_MS = 90_000;
const holds = new Map();
const seconds = () => performance.now() / 1000;

async function ending(promise) {
  try {
    await promise;
    return { outcome: "ok" };
  } catch (error) {
    if (error instanceof Refused) return { outcome: "refused", code: error.code };
    if (error instanceof Unknown) return { outcome: "unknown", code: error.code };
    throw error;
  }
}

async function pipeline(client, { topic, channel, sends, timeout }) {
  const options = { topic, timeout: timeout * 1000 };
  const made = [];
  for (const send of sends) {
    const body = send.body.padEnd(send.size);
    const condition = send.flaw === "wrong position" ? { expectedLast: new Position(1, 1e6) } : {};
    const start = seconds();
    const promise = send.copies
      ? client.append(channel, Array(send.copies).fill(body), { ...condition, ...options })
      : client.send(channel, body, options);
    made.push({ promise, start, made: seconds() });
    if (send.pause) await sleep(send.pause * 1000);
  }
  const results = [];
  for (const { promise, ...times } of made) results.push({ ...(await ending(promise)), ...times, seen: seconds() });
  return results;
}

async function attach(client, { topic, channel }) {
  holds.set(channel, await client.attach(channel, { topic }));
  return null;
}

// The text of the hold's next message, or why there is none. The hold then ends, unless it is to be kept.
async function receive(client, { channel, keep }) {
  const hold = holds.get(channel);
  if (!keep) holds.delete(channel);
  try {
    return (await hold.next({ signal: AbortSignal.timeout(PATIENCE_MS) })).text;
  } catch (error) {
    if (error instanceof HoldLost) return error.code;
    if (error.name === "TimeoutError") return null;
    throw error;
  } finally {
    if (!keep) hold.release();
  }
}

const client = await connect(process.argv[2], { timeout: PATIENCE_MS });
for await (const line of createInterface({ input: process.stdin })) {
  const order = JSON.parse(line);
  const command = { pipeline, attach, receive }[order.command];
  command(client, order).then((result) => console.log(JSON.stringify({ channel: order.channel, result })));
}
process.exit(0);
