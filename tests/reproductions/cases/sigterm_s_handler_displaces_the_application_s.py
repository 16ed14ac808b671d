"""Workers that a6452b6b let end as their authors meant them to. Each gets one SIGTERM during a job.

CONTROL=1 takes the library's handler away.
"""

import asyncio
import os
import pathlib
import subprocess
import sys

from cluster import Cluster
from verdict import judge, require, say

import runnel

LIBRARY = pathlib.Path(runnel.__file__).parents[3] / "typescript/dist/index.js"
PYTHON = """
import asyncio, hashlib, os, signal, sys, runnel
if os.environ.get("CONTROL"):
    sys.modules["runnel._sigterm"].catch_sigterm = lambda: None

async def main():
    async with runnel.Client() as client, client.join(topic=sys.argv[1]) as pool:
        if sys.argv[1] == "python-if-unhandled":
            if signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
                signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
            print(flush=True)
            await asyncio.sleep(60)

asyncio.run(main())
print(flush=True)
hashlib.pbkdf2_hmac("sha256", b"", b"", 10**9)
"""
NODE = """
const [library, topic] = process.argv.slice(1), prepend = process.prependOnceListener.bind(process);
if (process.env.CONTROL) process.prependOnceListener = () => {};
const pool = (await (await import(library)).connect()).join({ topic });
const finish = () => setTimeout(() => process.exit(0), 500);
if (topic === "node-prepended") prepend("SIGTERM", finish);
if (topic === "node-if-unhandled" && !process.listenerCount("SIGTERM")) process.once("SIGTERM", finish);
await pool.run(async () => {
  console.log();
  if (topic !== "node-busy-then-exit") await new Promise(() => {});
  for (const end = Date.now() + 1500; Date.now() < end; );
  process.exit(0);
});
"""
STATUSES = {
    "python-if-unhandled": 0,
    "python-in-c-after-its-close": -15,
    "node-prepended": 0,
    "node-if-unhandled": 0,
    "node-busy-then-exit": -15,
}


async def main() -> None:
    cluster, ends = Cluster(1, shards=1), {}
    env = {**os.environ, "RUNNEL_SERVERS": cluster.servers}
    async with runnel.Client(cluster.servers) as client:
        for topic in STATUSES:
            await client.admin.create_topic(topic)
            await client.send("c", "job", topic=topic)
            node = ["node", "--input-type=module", "-e", NODE, str(LIBRARY)]
            command = node if topic.startswith("node") else [sys.executable, "-c", PYTHON]
            worker = await asyncio.create_subprocess_exec(*command, topic, env=env, stdout=subprocess.PIPE)
            require(worker.stdout and await worker.stdout.readline(), "The worker did not begin.")
            await asyncio.sleep(0.3)
            worker.terminate()
            await asyncio.wait([asyncio.create_task(worker.wait())], timeout=5)
            ends[topic] = worker.returncode
            say(topic, "has the status", worker.returncode, "and should have", STATUSES[topic])
    judge(ends == STATUSES, f"{ends}")


asyncio.run(main())
