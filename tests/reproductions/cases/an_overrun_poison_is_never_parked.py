"""One message hangs its handler for longer than the loan's deadline, and then kills the worker. A supervisor keeps three running.

docs/build/pools.md: "One message kills at most `max_attempts` + 1 workers". CONTROL=1 has a deadline that outlasts the hang.
"""

import asyncio
import os
import subprocess
import sys
import time

import runnel

CRASH, FUSE, DEADLINE = 139, 5, 30 if os.environ.get("CONTROL") else 3


async def work(servers):
    async def handle(loan):
        await loan.next()
        await asyncio.sleep(FUSE)
        os._exit(CRASH)

    async with runnel.Client(servers) as client:
        await client.join(topic="jobs", deadline=DEADLINE).run(handle)


async def main():
    from cluster import Cluster
    from probes import connect
    from verdict import judge, require

    cluster = Cluster(3, shards=1)
    client, _ = await connect(cluster)
    await client.admin.create_topic("jobs", max_attempts=3)
    await client.send("bad", "poison", topic="jobs")
    hire = lambda: subprocess.Popen([sys.executable, __file__, cluster.servers])
    workers, deaths, end = [hire() for _ in range(3)], 0, time.time() + 60
    while time.time() < end:
        await asyncio.sleep(0.2)
        for index, worker in enumerate(workers):
            if worker.poll() is not None:
                require(worker.returncode == CRASH, "A worker ended for another reason than the message.")
                workers[index], deaths = hire(), deaths + 1
    paused = (await client.inspect("bad", topic="jobs")).groups["default"].paused
    judge(deaths <= 4, f"One message killed {deaths} workers in 60 s with max_attempts=3. {paused}")


asyncio.run(work(sys.argv[1]) if sys.argv[1:] else main())
