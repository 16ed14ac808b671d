"""A few jobs wait for a busy worker while their shard fails over."""
# FAILOVER=0 is the control.
import asyncio, os

from cluster import Cluster
from probes import connect
from verdict import judge, say

OLD, NEW = ["job/c", "job/b", "job/a"], ["job/z", "job/y", "job/x"]


async def main():
    cluster = Cluster(3, shards=1)
    client, _ = await connect(cluster)
    pool = client.join(prefix="job/", concurrency=1, deadline=60)
    await client.send("job/first", b"job")
    busy = await anext(pool)
    for name in OLD:
        await client.send(name, b"job")
    # A checkpoint comes within 10 s.
    await asyncio.sleep(11)
    for name in NEW:
        await client.send(name, b"job")
    if os.environ.get("FAILOVER") != "0":
        cluster.kill((await client.inspect("job/first")).location.leader)
        await asyncio.sleep(3)
    async with busy:
        await busy.commit(await busy.next())
    order = []
    while len(order) < len(OLD + NEW):
        async with await anext(pool) as loan:
            order.append(loan.channel)
            await loan.commit(await loan.next())
    judge(order == OLD + NEW, f"The jobs were sent in the order {OLD + NEW}, and lent in the order {order}.")

asyncio.run(main())
