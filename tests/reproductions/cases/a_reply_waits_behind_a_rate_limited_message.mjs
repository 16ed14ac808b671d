// The routes behind a limit on messages, and a page that sends a second message and then presses Approve.
import http from "node:http";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";

const [entry, servers, isControl] = process.argv.slice(2);
const { connect } = await import(entry);
const { Turns, fetchHandler } = await import(new URL("turns/index.js", entry));
const { Conversation } = await import(new URL("turns/browser.js", entry));
const turns = await Turns.open(await connect(servers));
void turns.serve(async function* (turn) {
  yield (await turn.wait("approval", "Refund?", { timeout: 15_000 })) ? "refunded" : "timed out";
});
const handle = fetchHandler(turns, { prefix: "/chat", authorize: "everybody" });

let [messages, limitEnds] = [0, 0];
async function answer(incoming, outgoing) {
  const { method, headers, url } = incoming;
  const body = method === "POST" ? await buffer(incoming) : undefined;
  if (url.endsWith("/messages") && ++messages > 1 && !isControl && Date.now() < (limitEnds ||= Date.now() + 20_000))
    return outgoing.writeHead(429, { "Retry-After": "20" }).end();
  const response = await handle(new Request(`http://server${url}`, { method, headers, body }));
  await pipeline(response.body ? Readable.fromWeb(response.body) : [], outgoing.writeHead(response.status));
}
await new Promise((done) => http.createServer((...both) => answer(...both).catch(() => {})).listen(8001, "127.0.0.1", done));

const chat = new Conversation("http://127.0.0.1:8001/chat/42", () => {}, { onError() {} });
await chat.send("refund order 63");
while (!chat.turns[0]?.wait) await sleep(50);
chat.send("and order 64").catch(() => {});
await sleep(500);
const pressed = performance.now();
const outcome = await chat.reply(chat.turns[0], true).then(() => "ok", (error) => `${error.status} ${error.message}`);
const seconds = (performance.now() - pressed) / 1000;
while (chat.turns[0].status !== "completed") await sleep(20);
console.log(JSON.stringify({ seconds, outcome, text: chat.turns[0].text }));
process.exit(0);
