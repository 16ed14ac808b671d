"""Two machines vanish together, each with 300 jobs of one shard. Each job must have an attempt counted."""
import asyncio
from callers import client_at
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from verdict import judge

JOBS, DEADLINE, WORKERS = 300, 10, [2, 3]


async def main():
    links, cluster = Links(), Cluster(3, shards=1)
    client, _ = await connect(cluster)
    names = {worker: [f"{worker}/{job}" for job in range(JOBS)] for worker in WORKERS}
    await asyncio.gather(*(client.send(name, "job") for each in names.values() for name in each))
    clients, kept = [client_at(worker, cluster.servers) for worker in WORKERS], []
    for worker, its_client in zip(WORKERS, clients):
        pool = its_client.join(prefix=f"{worker}/", concurrency=JOBS, deadline=DEADLINE)
        kept += [pool, *[await anext(pool) for _ in range(JOBS)]]
    links.cut(both_ways(WORKERS, [host(node) for node in cluster.ids]))
    for its_client in clients:
        its_client.abort()
    await asyncio.sleep(DEADLINE + 3)
    counted = [sum([(await client.inspect(name)).groups["default"].paused.attempts for name in names[worker]]) for worker in WORKERS]
    judge(counted == [JOBS] * 2, f"Of each machine's {JOBS} jobs, {counted} had an attempt counted.")

asyncio.run(main())
