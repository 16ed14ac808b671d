"""Over round trips of 500 ms, a node starts with an empty disk while another restarts. All shards get leaders, but it goes on waiting for them."""
# ROUND_TRIP_MS=20 is the control.
import asyncio, os, time

from cluster import Cluster, addr
from links import Links, host, one_way
from operator_steps import empty
from probes import connect, require_service
from verdict import judge, require, say

ROUND_TRIP_MS, BYTES_PER_S = int(os.environ.get("ROUND_TRIP_MS", 500)), int(os.environ.get("BYTES_PER_S", 0))
ALLOWED, PATIENCE = 5, 60


def waits_for_a_leader(cluster):
    return "has no leader to rebuild it from" in cluster.cli("node", "status", addr(3)).stdout


async def main():
    links, cluster = Links(), Cluster(3, shards=12)
    client, channels = await connect(cluster)
    hosts = [host(node) for node in cluster.ids]
    links.harm(one_way(hosts, hosts), ROUND_TRIP_MS // 2, bytes_per_s=BYTES_PER_S)
    await asyncio.sleep(3)
    cluster.kill(2, 3)
    empty(cluster, 3)
    cluster.start(3)
    await asyncio.sleep(3)
    cluster.start(2)
    await require_service(client, channels, "after the restarts")
    led_at = time.time()
    while waits_for_a_leader(cluster) and time.time() < led_at + PATIENCE:
        await asyncio.sleep(0.5)
    waited = time.time() - led_at
    cluster.show_status()
    await require_service(client, channels, "at the end")
    judge(waited < ALLOWED, f"After every shard had taken a send, the empty node said for {waited:.0f} s{' and more' * (waited > PATIENCE)} that one had no leader.")

asyncio.run(main())
