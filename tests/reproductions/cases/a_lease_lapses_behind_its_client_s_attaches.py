"""A server polls its leases of 3 s twice a second, and meanwhile attaches to many dormant channels on a disk whose reads take 10 ms.

Its calls come in time, so the leases must last. With CONTROL=1 another client makes the attaches.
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

CHANNELS, BURST, slow = int(os.environ.get("CHANNELS", 150_000)), int(os.environ.get("BURST", 6_000)), Knob()
logging.disable(logging.WARNING)
cluster = Cluster(1, shards=1, env=lambda node: shim(SHIM_READ=slow) | {"RUNNEL_CACHE_BYTES": "32MiB"})


def name(number: int) -> str:
    """Long names make the index outgrow its cache with few channels."""
    return hashlib.shake_128(b"%d" % number).hexdigest(120)


async def main() -> None:
    async with runnel.Client(cluster.servers, timeout=60) as client:
        for start in range(0, CHANNELS, 5_000):
            await asyncio.gather(*[client.send(name(it), "hello") for it in range(start, start + 5_000)])
    await asyncio.sleep(12)
    cluster.kill(1)
    cluster.start(1)
    require(cluster.comes_to_rest(), "The node did not come back.")
    server, other = runnel.Client(cluster.servers, timeout=30), runnel.Client(cluster.servers, timeout=30)
    lost, longest = [], [0.0]

    async def poll(lease: runnel.Lease) -> None:
        while True:
            began = time.monotonic()
            try:
                await lease.follow(wait=0.5)
            except runnel.Error as error:
                if error.code.name != "OVERLOADED":
                    return lost.append(error.code.name)
            finally:
                longest[0] = max(longest[0], time.monotonic() - began)

    polls = [asyncio.ensure_future(poll(await server.lease(f"live{number}", 3))) for number in range(5)]
    await asyncio.sleep(2)
    slow.set(int(os.environ.get("READ_MICROS", 10_000)))
    began, attacher = time.monotonic(), other if os.environ.get("CONTROL") else server
    results = await asyncio.gather(
        *[attacher.attach(name(it)) for it in range(BURST)], return_exceptions=True
    )
    outcomes = collections.Counter(it.code.name if isinstance(it, Exception) else "ok" for it in results)
    say(f"The attaches ended as {dict(outcomes)} after {time.monotonic() - began:.1f} s.")
    await asyncio.sleep(2)
    judge(
        not lost,
        f"{len(lost)} of {len(polls)} leases were lost: {set(lost)}. The slowest follow took {longest[0]:.1f} s.",
    )


asyncio.run(main())
