// The TypeScript server of benchmark_relay.py, which does what relay_server.py does.
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";

import { connect } from "../../typescript/dist/index.js";

const [port, mode] = process.argv.slice(2);
const client = mode === "plain" ? undefined : await connect();
const topic = "streams";

async function* model(tokens) {
  for (let number = 0, began = Date.now(); number < tokens; number++) {
    const due = began + number * 20;
    if (number) await setTimeout(Math.max(0, due - Date.now()));
    const delta = `~${number}:${(due / 1000).toFixed(4)}~`;
    yield JSON.stringify({ type: "text-delta", id: "msg_01XFDUDYJgAACzvnptvVoYEL", delta });
  }
}

async function write(name, tokens) {
  const writer = client.writer(name, mode === "0" ? { topic } : { topic, flushInterval: 1000 * mode });
  for await (const chunk of model(tokens)) await writer.write(chunk);
  await writer.flush();
  await client.closeChannel(name, { topic });
}

createServer(async (request, response) => {
  const [, name, tokens] = request.url.split("/");
  response.writeHead(200, { "content-type": "text/event-stream" });
  if (!client) for await (const chunk of model(tokens)) response.write(`data: ${chunk}\n\n`);
  else {
    await client.append(name, [], { contentType: "application/json", topic });
    const writing = write(name, tokens);
    for await (const message of client.tail(name, { topic })) response.write(`data: ${message.text}\n\n`);
    await writing;
  }
  response.end();
}).listen(port, "127.0.0.1");
