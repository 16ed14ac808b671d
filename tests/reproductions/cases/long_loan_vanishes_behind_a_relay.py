"""A worker behind a relay has a loan with a deadline of over a minute, and its machine vanishes. That must count as an attempt."""
import asyncio, os, time
from callers import client_at
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from verdict import judge

# The case passes with DEADLINE=30, and with RELAYED=0.
WORKER, DEADLINE, RELAYED = 2, float(os.environ.get("DEADLINE", 90)), int(os.environ.get("RELAYED", 1))


async def main():
    links, cluster = Links(), Cluster(3, shards=3)
    client, _ = await connect(cluster)
    await client.send("jobs/1", "takes the machine down")
    if RELAYED:
        links.cut(both_ways([WORKER], [host(client.locate("jobs/1").leader)]))
    worker = client_at(WORKER, cluster.servers)
    first_pool = worker.join(prefix="jobs/", deadline=DEADLINE)
    first = await anext(first_pool)
    await first.next()
    links.cut(both_ways([WORKER], [host(node) for node in cluster.ids]))
    worker.abort()
    began, second_pool = time.time(), client.join(prefix="jobs/")
    second = await asyncio.wait_for(anext(second_pool), DEADLINE + 60)
    judge(second.attempt == 2, f"{time.time() - began:.0f} s after its first worker had vanished, the job was lent as attempt {second.attempt}.")

asyncio.run(main())
