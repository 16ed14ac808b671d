"""Every 22 s, the packets of one of three nodes are held up for 400 ms, while its process goes on.

The promise: once a leader that had only stalled was replaced, the cluster sits such stalls out until none has recurred for 45 s.
With CONTROL=1 the process is paused instead.
"""

import asyncio
import json
import os
import signal
import time

from cluster import Cluster, addr
from links import Links, both_ways, host
from probes import connect, probe
from verdict import judge, require, say

STALL, PERIOD, STALLS = 0.4, 22, 7
links = Links()
cluster = Cluster(3, shards=6)


def terms() -> int:
    statuses = [json.loads(cluster.cli("node", "status", addr(it), "--json").stdout) for it in cluster.ids]
    return max(sum(replica["term"] for replica in status["replicas"]) for status in statuses)


def causes_election(node: int) -> bool:
    end, before = time.time() + PERIOD, terms()
    if os.environ.get("CONTROL"):
        cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(STALL)
        cluster.processes[node].send_signal(signal.SIGCONT)
    else:
        # Packets keep their order, so the later ones wait behind these.
        mend = links.harm(both_ways([host(node)], list(map(host, cluster.ids))), delay_ms=int(1e3 * STALL))
        time.sleep(0.12)
        mend()
    time.sleep(1)
    elections = terms() - before
    say(f"A stall of node {node} was followed by {elections} elections.")
    time.sleep(max(0, end - time.time()))
    return elections > 0


async def main() -> None:
    client, channels = await connect(cluster)

    async def keep_sending() -> None:
        while True:
            await probe(client, channels)
            await asyncio.sleep(0.3)

    asyncio.create_task(keep_sending())
    await asyncio.sleep(12)
    elected = [await asyncio.to_thread(causes_election, 1 + (1 + count) % 3) for count in range(STALLS)]
    require(any(elected), "No stall was taken for a failure.")
    judge(sum(elected) == 1, f"{sum(elected)} of {STALLS} stalls had leaders replaced.")


asyncio.run(main())
