"""One of three nodes misses 100 MB, and returns over links of 50 Mbit/s. Just then another dies, so the first is needed.

The promise: a majority serves once its replica has caught up, which the link allows within about 17 s.
With SHARDS=3 the same bytes cross the same link, and there is no defect.
"""

import asyncio
import os
import time

from cluster import Cluster
from links import Links, both_ways, host
from probes import connect, failing, probe, tally
from verdict import judge, say

MB, LINK = int(os.environ.get("MB", 100)), int(float(os.environ.get("MB_PER_S", 6.25)) * 1e6)
links = Links(mtu=9000)
cluster = Cluster(3, shards=int(os.environ.get("SHARDS", 60)))


async def main() -> None:
    client, channels = await connect(cluster)
    cluster.kill(3)
    body = os.urandom(20_000)
    for batch in range(MB):
        await asyncio.gather(*(client.send(f"c{batch}-{it}", body) for it in range(50)))
    links.harm(both_ways([host(3)], [host(1), host(2)]), bytes_per_s=LINK)
    cluster.start(3)
    while "serving" not in cluster.log(3, 20).rpartition("recovered")[2]:
        await asyncio.sleep(0.1)
    await asyncio.sleep(1.5)
    began, ideal = time.time(), MB * 1e6 / LINK
    cluster.kill(2)
    is_well = False
    while not is_well and time.time() < began + 3 * ideal + 20:
        outcomes = await probe(client, channels)
        say(tally(outcomes))
        is_well = not failing(outcomes)
    took, log = time.time() - began, cluster.log(1, 100_000)
    if not is_well:
        cluster.show_status()
    judge(
        is_well and took < ideal + 15,
        f"It {'took' if is_well else 'had not ended after'} {took:.0f} s, where the link needs {ideal:.0f}. "
        f"Leaders on node 1 stepped down {log.count('out of reach')} times.",
    )


asyncio.run(main())
