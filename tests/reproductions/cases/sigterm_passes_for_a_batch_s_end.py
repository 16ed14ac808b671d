"""A batch worker closes its pool after its last job, and then reports success. It has no handler of SIGTERM, and gets one after its first job.

The signal must end it, as it always has. `run` must not return as if the application had closed the pool. CONTROL=1 sends SIGKILL.
"""

import asyncio
import os
import pathlib
import signal
import subprocess
import sys

from cluster import Cluster
from verdict import judge, require

import runnel

LIBRARY = pathlib.Path(runnel.__file__).parents[3] / "typescript/dist/index.js"
PYTHON = """
import asyncio, runnel

async def main():
    async with runnel.Client() as client:
        pool = client.join(topic="python")

        async def handle(loan):
            async for message in loan:
                await loan.commit(message)
                print(message.text, flush=True)
                if message.text == "last":
                    pool.close()

        await pool.run(handle)
        print("The whole batch is done.", flush=True)

asyncio.run(main())
"""
TYPESCRIPT = """
const client = await (await import(process.argv[1])).connect();
const pool = client.join({ topic: "typescript" });
await pool.run(async (loan) => {
  for await (const message of loan) {
    await loan.commit(message);
    console.log(message.text);
    if (message.text === "last") pool.close();
  }
});
console.log("The whole batch is done.");
process.exit(0);
"""
WORKERS = {
    "python": [sys.executable, "-c", PYTHON],
    "typescript": ["node", "--input-type=module", "-e", TYPESCRIPT, str(LIBRARY)],
}


async def main() -> None:
    cluster, ends = Cluster(1, shards=1), {}
    number = signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGTERM
    env = {**os.environ, "RUNNEL_SERVERS": cluster.servers}
    async with runnel.Client(cluster.servers) as client:
        for topic, command in WORKERS.items():
            await client.admin.create_topic(topic)
            await client.send("c", "first", topic=topic)
            worker = await asyncio.create_subprocess_exec(*command, env=env, stdout=subprocess.PIPE)
            require(worker.stdout and await worker.stdout.readline(), "The worker got no job.")
            await asyncio.sleep(0.3)
            worker.send_signal(number)
            ends[topic] = (await worker.communicate())[0], worker.returncode
    judge(set(ends.values()) == {(b"", -number)}, f"What each then printed, and its status: {ends}")


asyncio.run(main())
