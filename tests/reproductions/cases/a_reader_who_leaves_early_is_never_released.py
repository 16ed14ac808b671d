"""Readers of `fetchHandler`'s events leave while `authorize` runs, as after a quick reload or a click on the next chat.

Next.js 16 then aborts the request's signal, and drops the response without reading or cancelling its body. The script does
the same. docs/build/turns.md says that each stream ends within 50 s, so no watch may be left after a minute.
"""

# CONTROL=1 cancels each body, as Hono does.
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
import { setTimeout as sleep } from "node:timers/promises";
const load = (path) => import(`${process.argv[1]}/${path}.js`);
const [{ connect }, { Turns, fetchHandler }, { ENGINE }] = await Promise.all(["index", "turns/index", "engine"].map(load));
const client = await connect(process.argv[2]);
const turns = await Turns.open(client);
await turns.send("42", "x".repeat(50_000));
const handle = fetchHandler(turns, { prefix: "/chat", authorize: () => sleep(20, true) });
async function visit() {
  const reader = new AbortController();
  const answering = handle(new Request("http://app.test/chat/42/events", { signal: reader.signal }));
  await sleep(5);
  reader.abort();
  const response = await answering.catch(() => undefined);
  if (process.env.CONTROL) await response?.body?.cancel();
}
await Promise.all(Array.from({ length: 100 }, visit));
for (let second = 0; second < 60 && client[ENGINE].watchers.size; second++) await sleep(1000).then(gc);
console.log(client[ENGINE].watchers.size);
process.exit();
"""

require(DIST.exists(), "Build clients/typescript, or set TS_CLIENT.")
command = [
    "node",
    "--expose-gc",
    "--input-type=module",
    "-e",
    SCRIPT,
    DIST.as_uri(),
    Cluster(3, shards=1).servers,
]
ran = subprocess.run(command, capture_output=True, text=True, timeout=120)
require(ran.returncode == 0, f"The script failed: {ran.stderr[-400:]}")
judge(
    int(ran.stdout) == 0,
    f"Of 100 readers that have left, {int(ran.stdout)} still have a watch on the server.",
)
