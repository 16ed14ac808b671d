"""A TypeScript job always fails with a library error that is its own doing, while its cluster is healthy. It must be parked after `max_attempts`.

One gives up waiting for a reply that never comes, and one names a wrong server. CONTROL=1 throws an ordinary error instead.
"""

import asyncio
import collections
import os
import pathlib
import subprocess

from cluster import Cluster
from verdict import judge, require

import runnel

LIBRARY = pathlib.Path(runnel.__file__).parents[3] / "typescript/dist/index.js"
WORKER = """
const { connect } = await import(process.argv[1]);
const client = await connect();
setTimeout(() => process.exit(), 10000);
await client.join({ topic: "jobs" }).run(async (loan) => {
  for await (const message of loan) {
    if (process.env.CONTROL) throw new Error("broken");
    if (loan.channel === "reply") {
      const after = await client.send("replies", "question");
      await client.follow("replies", { after, wait: Infinity, signal: AbortSignal.timeout(200) });
    } else await (await connect("127.0.0.1:17999", { timeout: 200 })).send("c", "copy");
    await loan.commit(message);
  }
}, { onError: (error, loan) => console.log(loan.channel, error.name, error.code) });
"""


async def main() -> None:
    cluster = Cluster(1, shards=1)
    async with runnel.Client(cluster.servers) as client:
        await client.admin.create_topic("jobs", max_attempts=2)
        for name in ("reply", "server"):
            await client.send(name, "job", topic="jobs")
    env = {**os.environ, "RUNNEL_SERVERS": cluster.servers}
    output = subprocess.check_output(
        ["node", "--input-type=module", "-e", WORKER, LIBRARY], env=env, text=True
    )
    runs = collections.Counter(output.splitlines())
    require(runs, "No job has failed.")
    judge(max(runs.values()) <= 2, f"With max_attempts=2, the failures were {dict(runs)}.")


asyncio.run(main())
