// Serves the routes of turns over HTTP. For each line of its input, it plays a page that interrupts a turn and then presses Stop.
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { Readable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";

const [entry, servers] = process.argv.slice(2);
const { connect } = await import(entry);
const { Turns, fetchHandler } = await import(new URL("turns/index.js", entry));
const { Conversation } = await import(new URL("turns/browser.js", entry));
const handle = fetchHandler(await Turns.open(await connect(servers)), { authorize: "everybody", whenBusy: "interrupt" });
const server = createServer(async (request, response) => {
  const { method, headers } = request;
  const body = method === "POST" ? request : undefined;
  const answer = await handle(new Request(`http://localhost${request.url}`, { method, headers, body, duplex: "half" }));
  response.writeHead(answer.status, Object.fromEntries(answer.headers));
  answer.body ? Readable.fromWeb(answer.body).pipe(response) : response.end();
});
await new Promise((done) => server.listen(0, "127.0.0.1", done));

async function interruptAndStop(name) {
  const chat = new Conversation(`http://127.0.0.1:${server.address().port}/${name}`, () => {});
  await chat.send("count 30");
  while (chat.turns.length < 2) await sleep(10);
  await sleep(200);
  await chat.stop();
  while (chat.current) await sleep(50);
  return chat.turns.map(({ status }) => status).join(", ");
}

console.log(JSON.stringify("ready"));
for await (const line of createInterface({ input: process.stdin }))
  console.log(JSON.stringify(await Promise.all(JSON.parse(line).map(interruptAndStop))));
