"""One HTTP/2 connection carries many users' reads, as a proxy's does. While the node stalls for half a second, 25 readers come and leave.

That is a tenth of the 256 requests that the node allows on a connection. Another user's live read on it must go on.
"""

# CONTROL=1 has 10 readers come and leave.
import os
import subprocess

from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require

SCRIPT = """
import { readFileSync } from "node:fs";
import { connect } from "node:http2";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
const [url, node] = [process.argv[1], Number(process.argv[2])];
const session = connect(url, { ca: readFileSync(process.env.RUNNEL_TLS_CA) }).on("error", () => {});
let goaway = "none";
session.on("goaway", (code, _, why) => (goaway = `${code} ${why}`));
const ask = (query, headers) =>
  session.request({ ":path": `/v1/stream/a${query}`, authorization: `Bearer ${process.env.RUNNEL_TOKEN}`, ...headers }).on("error", () => {});
await once(ask("", { ":method": "PUT", "content-type": "text/plain" }).end("a").resume(), "close");
const bystander = ask("?offset=-1&live=sse");
await once(bystander, "data");
process.kill(node, "SIGSTOP");
const readers = Array.from({ length: process.env.CONTROL ? 10 : 25 }, () => ask("?offset=-1&live=sse"));
await sleep(250);
for (const reader of readers) reader.close(8);
await sleep(250);
process.kill(node, "SIGCONT");
await sleep(2000);
console.log(bystander.destroyed ? "cut" : "open", goaway);
process.exit();
"""

cluster = Cluster(1, shards=1, secure=True)
command = [
    "node",
    "--input-type=module",
    "-e",
    SCRIPT,
    f"https://{ip(1)}:{HTTP_PORT}",
    str(cluster.processes[1].pid),
]
ran = subprocess.run(command, capture_output=True, text=True, timeout=60, env=os.environ | cluster.access)
require(ran.returncode == 0, f"The script failed: {ran.stderr[-400:]}")
state, goaway = ran.stdout.strip().split(" ", 1)
judge(state == "open", f"The other user's read is {state}. GOAWAY: {goaway}.")
