"""Twelve workers with long jobs are replaced one after another, each once, with SIGTERM. No message is poisonous.

The guarantees say that a harmless message can be parked if it keeps sharing a worker with a poisonous one. Here it only follows
the restart from worker to worker. With CONTROL=1 the workers close their clients at the signal.
"""

import asyncio
import os
import signal
import subprocess
import sys

import runnel

WORKERS, JOBS = 12, 120


async def work(servers):
    async def handle(loan):
        async for message in loan:
            await asyncio.sleep(100)
            await loan.commit(message)

    async with runnel.Client(servers) as client:
        running = asyncio.create_task(client.join(topic="jobs", concurrency=16, deadline=120).run(handle))
        if os.environ.get("CONTROL"):
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, running.cancel)
        await asyncio.wait([running])


async def main():
    from cluster import Cluster
    from probes import connect
    from verdict import judge, require

    cluster = Cluster(3, shards=6)
    client, _ = await connect(cluster)
    await client.admin.create_topic("jobs", max_attempts=int(os.environ.get("MAX_ATTEMPTS", 2)))
    hire = lambda: subprocess.Popen([sys.executable, __file__, cluster.servers])
    groups = lambda: (it.groups["default"] async for it in client.channels(topic="jobs"))
    workers = [hire() for _ in range(WORKERS)]
    await asyncio.sleep(4)
    for n in range(JOBS):
        await client.send(f"job{n}", b"a long job", topic="jobs")
    await asyncio.sleep(2)
    require(all([it.holder async for it in groups()]), "Not every job has been lent.")
    for worker in workers:
        worker.terminate()
        await asyncio.sleep(2)
        hire()
        await asyncio.sleep(2)
    parked = sum([it.paused.parked async for it in groups()])
    judge(
        not parked,
        f"After each of {WORKERS} workers had been replaced once, {parked} of {JOBS} harmless jobs were parked.",
    )


asyncio.run(work(sys.argv[1]) if sys.argv[1:] else main())
