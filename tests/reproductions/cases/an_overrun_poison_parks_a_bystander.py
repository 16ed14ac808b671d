"""One message hangs its handler for longer than the loan's deadline, and then kills the worker, as a runaway allocation does.

Its loan has overrun by then, so the client passes for empty and begins another channel's last attempt beside that handler.
docs/build/pools.md: "a channel is never parked for another's message". CONTROL=1 has a deadline that outlasts the hang.
"""

import asyncio
import logging
import os
import subprocess
import sys
import time

import runnel

CRASH, FUSE, DEADLINE = 139, 5, 30 if os.environ.get("CONTROL") else 3


async def work(servers):
    async def handle(loan):
        async for message in loan:
            print(f"         worker {os.getpid()} begins {loan.channel}, attempt {loan.attempt}", flush=True)
            if message.text == "poison":
                await asyncio.sleep(FUSE)
                os._exit(CRASH)
            await loan.extend(60)
            await asyncio.sleep(12)
            await loan.commit(message)

    logging.disable(logging.ERROR)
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
    names = ["job0", "job1"]
    for name in names:
        await client.send(name, "harmless", topic="jobs")
    hire = lambda: subprocess.Popen([sys.executable, __file__, cluster.servers])
    worker, deaths, end = hire(), 0, time.time() + 150
    while time.time() < end:
        await asyncio.sleep(0.2)
        if worker.poll() is not None:
            require(worker.returncode == CRASH, "A worker ended for another reason than the message.")
            worker, deaths = hire(), deaths + 1
        groups = {it: (await client.inspect(it, topic="jobs")).groups["default"] for it in [*names, "bad"]}
        if all(it.paused.parked or not it.unread for it in groups.values()):
            break
    parked = [name for name, it in groups.items() if it.paused.parked]
    judge(
        not set(parked) & set(names),
        f"One message killed {deaths} workers with max_attempts=3. Parked: {parked}.",
    )


asyncio.run(work(sys.argv[1]) if sys.argv[1:] else main())
