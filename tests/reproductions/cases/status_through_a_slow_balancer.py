"""The command line reaches a sound cluster only through a load balancer, whose round trips to the nodes take a second."""
import asyncio
from callers import BALANCER, start_balancer
from cluster import PORT, Cluster, drop_packets, ip
from links import Links, both_ways, host
from probes import connect
from verdict import judge, require

ROUND_TRIP, TRIES = 1000, 3


async def main():
    links, cluster = Links(), Cluster(3, shards=6)
    await connect(cluster)
    node_ips = [ip(node) for node in cluster.ids]
    await start_balancer(node_ips)
    drop_packets(f"ip saddr 127.0.0.1 ip daddr {{ {', '.join(node_ips)} }}")
    links.harm(both_ways([BALANCER], [host(node) for node in cluster.ids]), ROUND_TRIP // 2)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, "--servers", f"127.0.0.{BALANCER}:{PORT}")
    sent = await run("send", "chat", "hello")
    require(sent.returncode == 0, f"No send gets through the balancer either: {sent.stderr}")
    results = [await run("cluster", "status") for _ in range(TRIES)]
    wrong = [(it.stdout + it.stderr)[:60] for it in results if "is healthy" not in it.stdout]
    judge(not wrong, f"A send got through, and {len(wrong)} of {TRIES} reports did not call the cluster healthy: {wrong[:1]}")

asyncio.run(main())
