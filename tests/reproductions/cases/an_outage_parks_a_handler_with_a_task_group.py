"""The cluster is away for 15 s while Python handlers of a pool have several sends on their way.

The promise (`Pool.run`): "An error that comes from an outage of the cluster counts as no attempt". With a `max_attempts` of 1, a job that
is counted is parked. The handlers use `asyncio.TaskGroup`, or await only the last of their pipelined sends. With CONTROL=1 they use `gather`.
"""

import asyncio
import logging
import os

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel

JOBS = {
    f"{kind}-{number}": kind
    for kind in (["gather"] if os.environ.get("CONTROL") else ["group", "last"])
    for number in range(3)
}
logging.disable()


async def main():
    cluster = Cluster(3, shards=3)
    client, begun, is_away = await runnel.Client(cluster.servers), set(), asyncio.Event()
    await client.admin.create_topic("jobs", max_attempts=1)

    async def send(channel):
        await client.send(channel, "Hello")

    async def handle(loan):
        async for job in loan:
            begun.add(loan.channel)
            await is_away.wait()
            if job.text == "group":
                async with asyncio.TaskGroup() as group:
                    group.create_task(send(f"{loan.channel}/a")), group.create_task(send(f"{loan.channel}/b"))
            elif job.text == "last":
                await [client.send(loan.channel, word) for word in ("Hello", "there")][-1]
            else:
                await asyncio.gather(send(f"{loan.channel}/a"), send(f"{loan.channel}/b"))
            await loan.commit(job)

    asyncio.create_task(client.join(topic="jobs").run(handle))
    await asyncio.gather(*(client.send(name, kind, topic="jobs") for name, kind in JOBS.items()))
    require(await until(lambda: len(begun) == len(JOBS), 20), "The jobs did not begin.")
    cluster.kill(2, 3)
    await asyncio.sleep(2)
    is_away.set()
    await asyncio.sleep(13)
    cluster.start(2), cluster.start(3)
    require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not return.")

    async def left():
        groups = {name: (await client.inspect(name, topic="jobs")).groups["default"] for name in JOBS}
        return {name: group for name, group in groups.items() if group.unread}

    async def has_settled():
        return all(it.paused.parked for it in (await left()).values())

    require(await until(has_settled, 60), "The jobs were neither done nor parked.")
    parked = await left()
    judge(
        not parked,
        f"{len(parked)} of {len(JOBS)} jobs are parked: { {name: it.failure_reason[:60] for name, it in parked.items()} }",
    )


asyncio.run(main())
