"""A pool's worker reaches its job's leader only through a relay, and then its machine vanishes. That must count as an attempt."""
import asyncio
from callers import client_at
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from verdict import judge

WORKER = 2


async def main():
    links, cluster = Links(), Cluster(3, shards=3)
    client, _ = await connect(cluster)
    await client.send("jobs/1", "takes the machine down")
    links.cut(both_ways([WORKER], [host(client.locate("jobs/1").leader)]))
    worker = client_at(WORKER, cluster.servers)
    first_pool = worker.join(prefix="jobs/", deadline=10)
    first = await anext(first_pool)
    await first.next()
    links.cut(both_ways([WORKER], [host(node) for node in cluster.ids]))
    worker.abort()
    second_pool = client.join(prefix="jobs/")
    second = await asyncio.wait_for(anext(second_pool), 60)
    judge(second.attempt == 2, f"After its first worker had vanished, the job was lent as attempt {second.attempt}.")

asyncio.run(main())
