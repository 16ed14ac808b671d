"""A page's server is replaced, and for two seconds its proxy answers 404, as Traefik does while a container is away.

docs/build/turns.md: "`Conversation` reconnects when its server fails". That 404 is not the routes' own, and the page has been
connected before. It must show the next turn.
"""

# CONTROL=1 has the proxy answer 503.
import os
import pathlib
import subprocess

from cluster import Cluster
from verdict import judge, require

import runnel

DIST = (
    pathlib.Path(os.environ.get("TS_CLIENT") or pathlib.Path(runnel.__file__).parents[3] / "typescript")
    / "dist"
)
SCRIPT = """
import { createServer } from "node:http";
import { Readable, pipeline } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
const load = (path) => import(`${process.argv[1]}/${path}.js`);
const [{ connect }, { Turns, fetchHandler }, { Conversation }] = await Promise.all(["index", "turns/index", "turns/browser"].map(load));
const turns = await Turns.open(await connect(process.argv[2]));
const handle = fetchHandler(turns, { prefix: "/chat", authorize: "everybody" });
let isAway = false;
const proxy = createServer(async (request, response) => {
  if (isAway) return response.writeHead(process.env.CONTROL ? 503 : 404).end("no route");
  const answer = await handle(new Request(`http://app.test${request.url}`));
  pipeline(Readable.fromWeb(answer.body), response.writeHead(answer.status, Object.fromEntries(answer.headers)), () => {});
}).listen(8001, "127.0.0.1");
const chat = new Conversation("http://127.0.0.1:8001/chat/42", () => {}, { onError() {} });
async function shows(count) {
  for (let tries = 0; tries < 150 && chat.turns.length < count; tries++) await sleep(100);
}
await turns.send("42", "before");
await shows(1);
if (chat.connection !== "connected") throw new Error("the page did not connect");
isAway = true;
proxy.closeAllConnections();
await sleep(2000);
isAway = false;
await turns.send("42", "after");
await shows(2);
console.log(chat.turns.length, chat.connection);
process.exit();
"""

require(DIST.exists(), "Build clients/typescript, or set TS_CLIENT.")
command = ["node", "--input-type=module", "-e", SCRIPT, DIST.as_uri(), Cluster(3, shards=1).servers]
ran = subprocess.run(command, capture_output=True, text=True, timeout=120)
require(ran.returncode == 0, f"The script failed: {ran.stderr[-400:]}")
count, connection = ran.stdout.split()
judge(count == "2", f"The page shows {count} of 2 turns, and is {connection}.")
