"""A cluster is restored from one archive, and then from another. A client of the first restore is still running.

docs/operate/disasters.md: "A client of the replaced cluster: It ends with WRONG_CLUSTER when it reaches a restored node."
With CONTROL=1 both restores are from one archive.
"""

import asyncio
import os
import time

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, say

import runnel


async def main() -> None:
    cluster = Cluster(3, shards=1)
    for archive in ("local", "offsite"):
        back_up(cluster, archive=archive)
    restore(cluster, archive="local")
    cluster.found()
    client = runnel.Client(cluster.servers)
    hold = await client.attach("chat")
    await client.send("other", "hello")

    async def consume() -> None:
        async for _ in hold:
            pass

    async def work() -> None:
        async for _ in client.join():
            pass

    async def tail() -> None:
        async for _ in client.tail("other"):
            pass

    tasks = {it.__name__: asyncio.create_task(it()) for it in (consume, work, tail)}
    await asyncio.sleep(1)
    await asyncio.to_thread(
        restore, cluster, archive="local" if os.environ.get("CONTROL") == "1" else "offsite"
    )
    await asyncio.to_thread(cluster.found)
    began = time.time()
    _, waiting = await asyncio.wait(tasks.values(), timeout=40)
    for name, task in tasks.items():
        say(name, repr(task.exception()) if task.done() else "still waits")
    try:
        await client.send("chat", "x")
    except runnel.Error as error:
        say("send", repr(error))
    judge(
        not waiting,
        f"After {time.time() - began:.0f} s, {len(waiting)} of the old client's 3 loops still wait.",
    )


asyncio.run(main())
