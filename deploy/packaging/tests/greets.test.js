import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";

import { Client } from "runnel-client";

test("the installed client's core greets a server", { timeout: 60_000 }, async (t) => {
  const server = createServer().listen(0, "127.0.0.1").unref();
  await once(server, "listening");
  const client = new Client(`127.0.0.1:${server.address().port}`);
  t.after(() => client.abort());
  const [socket] = await once(server, "connection");
  const [greeting] = await once(socket, "data");
  socket.destroy();
  assert.equal(greeting.toString("latin1", 0, 7), "RUNNELC");
});
