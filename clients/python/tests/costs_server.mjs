// The TypeScript server of benchmark_costs.py, which does what costs_server.py does.
import { createServer } from "node:http";
import { pipeline } from "node:stream/promises";
import { setImmediate, setTimeout } from "node:timers/promises";

import { connect } from "../../typescript/dist/index.js";
import { Turns, fetchHandler } from "../../typescript/dist/turns/index.js";

async function* model({ tokens, gap, stamped }) {
  for (let count = 0, began = Date.now(); count < tokens; count++) {
    const due = began + 1000 * count * gap;
    yield stamped ? `~${count}:${(due / 1000).toFixed(4)}~` : "tok ";
    const pause = stamped ? Math.max(1, due + 1000 * gap - Date.now()) : 1000 * gap;
    await (pause > 0 ? setTimeout(pause) : setImmediate());
  }
}

async function* plain(query) {
  for await (const text of model(query)) yield Buffer.from(`data: ${JSON.stringify({ type: "text", text })}\n\n`);
}

const [port, topic, options] = process.argv.slice(2);
const { flush_interval: interval, answers = true, ...settings } = JSON.parse(options);
const turns = await Turns.open(await connect(), { topic });
const handle = fetchHandler(turns, { prefix: "/chat", authorize: "everybody" });

async function route(request) {
  const { pathname, searchParams: query } = new URL(request.url);
  if (pathname === "/cpu") return Response.json((process.cpuUsage().user + process.cpuUsage().system) / 1e6);
  if (pathname === "/list") return Response.json((await turns.list(query.get("folder"))).length);
  if (pathname === "/plain") return new Response(ReadableStream.from(plain(Object.fromEntries(query))));
  return handle(request);
}

createServer(async (incoming, outgoing) => {
  const { method, url, headers } = incoming;
  const init = { method, headers, body: method === "POST" ? incoming : null, duplex: "half" };
  const response = await route(new Request(`http://localhost${url}`, init));
  outgoing.writeHead(response.status, Object.fromEntries(response.headers));
  // This fails whenever a reader leaves.
  await pipeline(response.body ?? [], outgoing).catch(() => {});
}).listen(port, "127.0.0.1");
if (interval !== undefined) settings.flushInterval = 1000 * interval;
if (answers) await turns.serve((turn) => model(turn.content), settings);
