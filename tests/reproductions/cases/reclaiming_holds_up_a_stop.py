"""A node gets SIGTERM while it reclaims segments in which small messages are held among large ones. Its disk's reads take 10 ms.

On SIGTERM a node "always ends within 26 s" (docs/operate). With CONTROL=1 the large messages are held too, so nothing is reclaimed.
"""

import asyncio
import os
import signal
import time

from cluster import Cluster, Knob, addr, shim
from verdict import judge, require, say

import runnel

PROMISE_S, PATIENCE_S = 26, 45


async def is_reclaiming():
    """The scrub reads segments too, but counts what it has read."""
    before = (await runnel.node_status(addr(1))).counters
    await asyncio.sleep(1)
    after = (await runnel.node_status(addr(1))).counters
    return (
        after["segment_reads"] > before["segment_reads"] + 20
        and after["scrubbed_bytes"] == before["scrubbed_bytes"]
    )


async def main():
    slow, is_control = Knob(), os.environ.get("CONTROL")
    cluster = Cluster(3, shards=1, env=lambda node: shim(SHIM_READ=slow) if node == 1 else {})
    client = runnel.Client(cluster.servers)
    await client.admin.create_topic("jobs")
    await client.admin.create_topic("results", groups=[], history=3600 if is_control else 5)
    slow.set(10_000)
    for _ in range(90):
        await asyncio.gather(
            *[
                send
                for n in range(100)
                for send in (
                    client.send(f"job-{n}", "a prompt", topic="jobs"),
                    client.send(f"result-{n}", bytes(17_000), topic="results"),
                )
            ]
        )
    end = time.time() + 30
    while not await is_reclaiming() and time.time() < end:
        await client.send("result-0", "x", topic="results")
    require(is_control or time.time() < end, "The node did not begin to reclaim.")

    node, began = cluster.processes[1], time.time()
    node.send_signal(signal.SIGTERM)
    while node.poll() is None and time.time() < began + PATIENCE_S:
        await asyncio.sleep(0.1)
    took, has_ended = time.time() - began, node.poll() is not None
    say("Its log ends with:", cluster.log(1))
    judge(
        took < PROMISE_S,
        f"The node {'ended' if has_ended else 'was still running'} {took:.0f} s after SIGTERM.",
    )


asyncio.run(main())
