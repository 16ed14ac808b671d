"""Twelve workers with three long jobs are replaced one after another, each once, with SIGTERM. The order happens to follow the jobs.

No message is poisonous, so none should be parked. CONTROL=1 closes the clients at the signal.
ORDER=fixed JOBS=12 leaves the order to chance, and shows it in some runs.
"""

import asyncio
import os
import signal
import subprocess
import sys

import runnel

WORKERS, JOBS = int(os.environ.get("WORKERS", 12)), int(os.environ.get("JOBS", 3))


async def work(servers):
    async def handle(loan):
        async for message in loan:
            open(f"busy-{os.getpid()}", "w").close()
            await asyncio.sleep(200)
            await loan.commit(message)

    async with runnel.Client(servers) as client:
        running = asyncio.create_task(
            client.join(topic="jobs", concurrency=int(os.environ.get("ROOM", 16)), deadline=240).run(handle)
        )
        if os.environ.get("CONTROL"):
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, running.cancel)
        await asyncio.sleep(0.7)
        print(flush=True)
        await asyncio.wait([running])


async def main():
    from cluster import Cluster
    from probes import connect
    from verdict import judge, require, say

    cluster = Cluster(3, shards=6)
    client, _ = await connect(cluster)
    await client.admin.create_topic("jobs", max_attempts=int(os.environ.get("MAX_ATTEMPTS", 2)))

    async def hire():
        worker = subprocess.Popen([sys.executable, __file__, cluster.servers], stdout=subprocess.PIPE)
        await asyncio.to_thread(worker.stdout.readline)
        return worker

    groups = lambda: (it.groups["default"] async for it in client.channels(topic="jobs"))
    workers = [await hire() for _ in range(WORKERS)]
    for n in range(JOBS):
        await client.send(f"job{n}", b"a long job", topic="jobs")
    await asyncio.sleep(2)
    require(all([it.holder async for it in groups()]), "Not every job has been lent.")
    while workers:
        if os.environ.get("ORDER") != "fixed":
            workers.sort(key=lambda it: not os.path.exists(f"busy-{it.pid}"))
        workers.pop(0).terminate()
        await asyncio.sleep(2)
        await hire()
        await asyncio.sleep(1)
    say("Attempts:", [it.paused.attempts async for it in groups()])
    parked = sum([it.paused.parked async for it in groups()])
    judge(
        not parked,
        f"After each of {WORKERS} workers had been replaced once, {parked} of {JOBS} harmless jobs were parked.",
    )


asyncio.run(work(sys.argv[1]) if sys.argv[1:] else main())
