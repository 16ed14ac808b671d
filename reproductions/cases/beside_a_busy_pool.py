"""Vanish sweep."""
import asyncio, os, logging, random
from callers import client_at
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from verdict import judge, say
N, RTT, BUSY, DL = (float(os.environ.get(k, d)) for k, d in [("N", 3), ("RTT", 0), ("BUSY", 0), ("DL", 5)])
async def main():
    links, cluster = Links(), Cluster(int(N), shards=1 if BUSY else 3)
    client, _ = await connect(cluster)
    nodes = [host(n) for n in cluster.ids]
    if RTT: links.slow_down(cluster.ids, int(RTT)); await asyncio.sleep(4)
    if BUSY:
        await asyncio.gather(*[client.send(f"busy/{i}", "x") for i in range(int(BUSY))])
        async def work(l):
            await l.next()
            while True:
                await asyncio.sleep(0.3); await l.extend()
        bt = asyncio.create_task(client_at(4, cluster.servers).join(prefix="busy/", concurrency=int(BUSY), deadline=1).run(work))
        await asyncio.sleep(2)
    async def trial(i):
        await asyncio.sleep(i * 0.17)
        n = f"j{i}/x"; await client.send(n, "p")
        w = client_at(30 + i, cluster.servers)
        p = w.join(prefix=f"j{i}/", deadline=DL); l = await anext(p); await l.next()
        await asyncio.sleep(0.3)
        links.cut(both_ways([30 + i], nodes)); w.abort()
        await asyncio.sleep(DL + 3)
        return (await client.inspect(n)).groups["default"].paused.attempts
    r = await asyncio.gather(*map(trial, range(30)))
    judge(all(r), f"N={N} RTT={RTT} BUSY={BUSY} DL={DL}: {sum(r)} of 30 counted")
asyncio.run(main())
