"""Each of two workers has a job that waits for a child job. That child has lost three workers, and is never lent again.

Both workers have room, but neither can drain, since their jobs wait for the child. docs/build/pools.md: a channel with unread messages
"is lent to a member with room". CONTROL=1 leaves out the third death.
"""

import asyncio
import os
import subprocess
import sys
import time
from pathlib import Path

import runnel


async def work(servers, *topics):
    async def handle(loan):
        async for message in loan:
            Path(f"begun-{loan.channel}").touch()
            while not Path("done-child" if loan.topic == "parents" else "may-end").exists():
                await loan.extend()
                await asyncio.sleep(0.5)
            await loan.commit(message)
            Path(f"done-{loan.channel}").touch()

    async with runnel.Client(servers) as client:
        if topics:
            _parents = asyncio.create_task(client.join(topic="parents", prefix=topics[0]).run(handle))
            while not Path(f"begun-{topics[0]}").exists():
                await asyncio.sleep(0.1)
        await client.join(topic="children").run(handle)


async def main():
    from cluster import Cluster
    from probes import connect
    from turn_servers import until
    from verdict import judge, require, say

    cluster = Cluster(3, shards=1)
    client, _ = await connect(cluster)
    for topic in ("parents", "children"):
        await client.admin.create_topic(topic, max_attempts=3)
    hire = lambda *words: subprocess.Popen([sys.executable, __file__, cluster.servers, *words])
    await client.send("child", "job", topic="children")
    for _ in range(2 if os.environ.get("CONTROL") else 3):
        worker = hire()
        require(await until(Path("begun-child").exists, 40), "A worker did not get the child.")
        worker.kill()
        worker.wait()
        Path("begun-child").unlink()
    Path("may-end").touch()
    for name in ("a", "b"):
        await client.send(name, "job", topic="parents")
        hire(name)
    start = time.time()
    is_done = await until(Path("done-child").exists, 130)
    say((await client.inspect("child", topic="children")).groups["default"])
    judge(
        is_done,
        f"After {time.time() - start:.0f} s beside two workers with room, the child is {'done' if is_done else 'not lent'}.",
    )


asyncio.run(work(*sys.argv[1:]) if sys.argv[1:] else main())
