"""The command line reaches three nodes only through a load balancer, and one of them is frozen."""
import asyncio, os, signal
from callers import BALANCER, start_balancer
from cluster import PORT, Cluster, drop_packets, ip
from verdict import judge

TRIES = 40


async def main():
    cluster = Cluster(3, shards=6)
    node_ips = [ip(node) for node in cluster.ids]
    await start_balancer(node_ips)
    drop_packets(f"ip saddr 127.0.0.1 ip daddr {{ {', '.join(node_ips)} }}")
    if not os.environ.get("CONTROL"):
        cluster.processes[3].send_signal(signal.SIGSTOP)
    await asyncio.sleep(10)
    run = lambda: asyncio.to_thread(cluster.cli, "cluster", "status", "--servers", f"127.0.0.{BALANCER}:{PORT}")
    results = await asyncio.gather(*[run() for _ in range(TRIES)])
    wrong = [(it.stdout + it.stderr)[:140] for it in results if "every shard serves" not in it.stdout and "is healthy" not in it.stdout]
    judge(not wrong, f"{len(wrong)} of {TRIES} reports did not say that every shard serves: {wrong[:2]}")

asyncio.run(main())
