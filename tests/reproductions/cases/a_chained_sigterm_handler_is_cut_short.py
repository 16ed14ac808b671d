"""A Python worker handles SIGTERM by closing its pool, and calls the handler that it replaced, as many libraries do. Its running job must finish.

docs/build/pools.md: the library acts only "if you do not handle SIGTERM". CONTROL=1 does not call the earlier handler.
"""

import asyncio
import os
import subprocess
import sys

from cluster import Cluster
from verdict import judge, require

import runnel

WORKER = """
import asyncio, os, signal, runnel

async def handle(loan):
    async for message in loan:
        print("begun", flush=True)
        await asyncio.sleep(1)
        await loan.commit(message)

async def main():
    async with runnel.Client() as client:
        pool, loop = client.join(), asyncio.get_running_loop()

        def stop(number, frame):
            loop.call_soon_threadsafe(pool.close)
            if callable(earlier) and not os.environ.get("CONTROL"):
                earlier(number, frame)

        earlier = signal.signal(signal.SIGTERM, stop)
        await pool.run(handle)

asyncio.run(main())
"""


async def main() -> None:
    cluster = Cluster(1, shards=1)
    async with runnel.Client(cluster.servers) as client:
        await client.send("c", "job")
        env = {**os.environ, "RUNNEL_SERVERS": cluster.servers}
        worker = await asyncio.create_subprocess_exec(
            sys.executable, "-c", WORKER, env=env, stdout=subprocess.PIPE
        )
        require(worker.stdout and await worker.stdout.readline(), "The worker got no job.")
        worker.terminate()
        status, unread = await worker.wait(), (await client.inspect("c")).groups["default"].unread
        judge((status, unread) == (0, 0), f"The worker ended with {status}, and left {unread} unread.")


asyncio.run(main())
