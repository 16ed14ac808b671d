// The routes behind a limit of one message a minute, and a page that sends a second message and then presses Stop.
import http from "node:http";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";

const [entry, servers, status] = process.argv.slice(2);
const { connect } = await import(entry);
const { Turns, fetchHandler } = await import(new URL("turns/index.js", entry));
const { Conversation } = await import(new URL("turns/browser.js", entry));
const handle = fetchHandler(await Turns.open(await connect(servers)), { prefix: "/chat", authorize: "everybody" });

let messages = 0;
async function answer(incoming, outgoing) {
  const { method, headers, url } = incoming;
  const body = method === "POST" ? await buffer(incoming) : undefined;
  if (url.endsWith("/messages") && ++messages > 1) return outgoing.writeHead(Number(status), { "Retry-After": "60" }).end();
  const response = await handle(new Request(`http://server${url}`, { method, headers, body }));
  await pipeline(response.body ? Readable.fromWeb(response.body) : [], outgoing.writeHead(response.status));
}
await new Promise((done) => http.createServer((...both) => answer(...both).catch(() => {})).listen(8001, "127.0.0.1", done));

const chat = new Conversation("http://127.0.0.1:8001/chat/42", () => {}, { onError() {} });
await chat.send("count 900");
while (!chat.turns[0]?.text) await sleep(50);
chat.send("count 1").catch(() => {});
await sleep(500);
const pressed = performance.now();
await chat.stop();
while (chat.turns[0].status === "running") await sleep(20);
console.log(JSON.stringify({ seconds: (performance.now() - pressed) / 1000, status: chat.turns[0].status, attempts: messages - 1 }));
process.exit(0);
