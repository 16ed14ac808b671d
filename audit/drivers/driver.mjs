// Makes calls through the TypeScript library, as auditor/libraries.py orders, and prints how they ended.
// It uses only what the library's README describes.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Position, Refused, Unknown, connect } from "../../clients/typescript/dist/index.js";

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

// A refusal that nobody has looked at stops its channel for the client's timeout, so that must outlast a round.
const client = await connect(process.argv[2], { timeout: 90_000 });
for await (const line of createInterface({ input: process.stdin })) {
  const order = JSON.parse(line);
  pipeline(client, order).then((result) => console.log(JSON.stringify({ channel: order.channel, result })));
}
process.exit(0);
