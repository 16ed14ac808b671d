"""Four harmless jobs have lost three workers each. Six workers, a tenth full of jobs of 3 s, then run them only one at a time.

docs/build/pools.md at a6452b6b: "Last attempts wait for each other if there are more of them than workers." Now: "one client drains".
The client that runs a last attempt stays the one that is asked to drain, so no other does. CONTROL=1 leaves out the third death.
"""

import asyncio
import itertools
import os
import subprocess
import sys
import time
from pathlib import Path

import runnel

JOBS, WORKERS = 4, 6


async def work(servers):
    async def handle(loan):
        async for message in loan:
            if message.text == "long":
                Path(f"begun-{loan.channel}").touch()
            await asyncio.sleep(100 if message.text == "long" else 3)
            await loan.commit(message)

    async with runnel.Client(servers) as client:
        print(flush=True)
        await asyncio.to_thread(sys.stdin.read)
        await client.join(topic="jobs", concurrency=100, deadline=200).run(handle)


async def main():
    from cluster import Cluster
    from probes import connect
    from turn_servers import until
    from verdict import judge, require

    cluster = Cluster(3, shards=2)
    client, _ = await connect(cluster)
    await client.admin.create_topic("jobs", max_attempts=3)
    hire = lambda: subprocess.Popen(
        [sys.executable, __file__, cluster.servers], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    begun = lambda: list(Path().glob("begun-*"))
    workers = [hire() for _ in range(WORKERS)]
    for n in range(JOBS):
        await client.send(f"job{n}", "long", topic="jobs")
    for _ in range(2 if os.environ.get("CONTROL") else 3):
        (worker := hire()).stdin.close()
        require(await until(lambda: len(begun()) == JOBS, 40), "A worker did not get all jobs.")
        worker.kill()
        worker.wait()
        for file in begun():
            file.unlink()
    for worker in workers:
        worker.stdin.close()

    async def traffic():
        for n in itertools.count():
            await asyncio.gather(*(client.send(f"short{n}-{m}", "short", topic="jobs") for m in range(4)))
            await asyncio.sleep(0.2)

    _traffic, start = asyncio.create_task(traffic()), time.time()
    await until(lambda: len(begun()) == JOBS, int(os.environ.get("WAIT", 55)))
    times = sorted(round(it.stat().st_mtime - start) for it in begun())
    judge(
        len(times) == JOBS,
        f"After {time.time() - start:.0f} s, {WORKERS} workers had begun {len(times)} of {JOBS} jobs, at {times} s.",
    )


asyncio.run(work(sys.argv[1]) if sys.argv[1:] else main())
