"""A worker leases five channels for 3 s, attaches to 6,000 dormant ones on a slow disk, and at once commits on its leases. Nothing fails.

The commits reach the node within the leases' spans, so they must count. With CONTROL=1 another client attaches. LOANS=1 uses loans.
"""

import asyncio
import collections
import hashlib
import logging
import os
import time

from cluster import Cluster, Knob, shim
from verdict import judge, require, say

import runnel

CHANNELS, BURST, slow = 120_000, int(os.environ.get("BURST", 6_000)), Knob()
logging.disable(logging.WARNING)
cluster = Cluster(1, shards=1, env=lambda node: shim(SHIM_READ=slow) | {"RUNNEL_CACHE_BYTES": "32MiB"})


def name(number: int) -> str:
    """Long names make the index outgrow its cache with few channels."""
    return hashlib.shake_128(b"%d" % number).hexdigest(120)


async def main() -> None:
    async with runnel.Client(cluster.servers, timeout=60) as client:
        await client.admin.create_topic("jobs")
        for start in range(0, CHANNELS, 5_000):
            await asyncio.gather(*[client.send(name(it), "hello") for it in range(start, start + 5_000)])
    await asyncio.sleep(12)
    cluster.kill(*cluster.ids)
    for node in cluster.ids:
        cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not come back.")
    worker, other = runnel.Client(cluster.servers, timeout=60), runnel.Client(cluster.servers, timeout=60)
    positions = [await other.send(f"live{number}", "job", topic="jobs") for number in range(5)]
    if os.environ.get("LOANS"):
        pool = worker.join(topic="jobs", concurrency=5, deadline=3)
        holds = [await anext(pool) for _ in range(5)]
        positions = [await it.next() for it in holds]
    else:
        holds = [await worker.lease(f"live{number}", 3, topic="jobs") for number in range(5)]
    slow.set(10_000)
    attacher = other if os.environ.get("CONTROL") else worker
    began, attaches = time.monotonic(), [attacher.attach(name(it)) for it in range(BURST)]
    commits = [
        hold.commit(it, generation=runnel.ANY_GENERATION) for hold, it in zip(holds, positions, strict=True)
    ]
    await asyncio.gather(*attaches, return_exceptions=True)
    say(f"The attaches took {time.monotonic() - began:.1f} s.")
    results = await asyncio.gather(*commits, return_exceptions=True)
    outcomes = collections.Counter(it.code.name if isinstance(it, Exception) else "ok" for it in results)
    judge(outcomes["ok"] == 5, f"The commits ended as {dict(outcomes)}.")


asyncio.run(main())
