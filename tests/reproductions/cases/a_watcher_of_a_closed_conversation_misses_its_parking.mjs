// Watches a conversation, takes a while over each event, and prints the last status that it has seen.
import { setTimeout as sleep } from "node:timers/promises";
const [entry, servers, conversation, delay, seconds] = process.argv.slice(2);
const { Client } = await import(entry);
const { Turns } = await import(entry.replace("index.js", "turns/index.js"));
const turns = await Turns.open(new Client(servers));
let status;
for await (const event of turns.watch(conversation, { signal: AbortSignal.timeout(seconds * 1000) })) {
  if (event.type === "snapshot") console.log('"watching"');
  if (event.type === "turn") status = event.turn.status;
  if (+delay) await sleep(+delay);
}
console.log(JSON.stringify(status));
process.exit(0);
