"""A server appends to two streams every second, and meanwhile attaches to many dormant channels on a slow disk. Nothing fails.

One stream has `abandon_after` and the other a `ttl`, both of SPAN seconds. Neither may end. With CONTROL=1 another client attaches.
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

CHANNELS, SPAN, slow = 20_000, float(os.environ.get("SPAN", 15)), Knob()
logging.disable(logging.WARNING)
cluster = Cluster(1, shards=1, env=lambda node: shim(SHIM_READ=slow) | {"RUNNEL_CACHE_BYTES": "1MiB"})


def name(number: int) -> str:
    """Long names make the index outgrow its cache with few channels."""
    return hashlib.shake_128(b"%d" % number).hexdigest(120)


async def outcomes(calls: list) -> dict:
    results = await asyncio.gather(*calls, return_exceptions=True)
    return dict(collections.Counter(it.code.name if isinstance(it, Exception) else "ok" for it in results))


async def main() -> None:
    async with runnel.Client(cluster.servers, timeout=60) as client:
        for start in range(0, CHANNELS, 5_000):
            await asyncio.gather(*[client.send(name(it), "hello") for it in range(start, start + 5_000)])
    await asyncio.sleep(11)
    cluster.kill(1)
    cluster.start(1)
    require(cluster.comes_to_rest(), "The node did not come back.")
    server, other = runnel.Client(cluster.servers, timeout=60), runnel.Client(cluster.servers, timeout=60)
    await server.append("watched", "first", abandon_after=SPAN, topic="streams")
    await server.append("expiring", "first", expires=SPAN, topic="streams")
    slow.set(int(os.environ.get("READ_MICROS", 70_000)))
    began, attacher = time.monotonic(), other if os.environ.get("CONTROL") else server
    attaches = asyncio.ensure_future(
        outcomes([attacher.attach(name(it)) for it in range(int(os.environ.get("BURST", 7_000)))])
    )
    appends = {"watched": [], "expiring": []}
    while not attaches.done():
        for channel, calls in appends.items():
            calls.append(server.append(channel, "more", topic="streams"))
        await asyncio.sleep(1)
    say(f"The attaches ended as {attaches.result()} after {time.monotonic() - began:.0f} s.")
    watched, expiring = [await outcomes(it) for it in appends.values()]
    oldest = (await other.follow("expiring", topic="streams")).messages[0].text
    judge(
        set(watched) == {"ok"} and oldest == "first",
        f"With abandon_after, the appends ended as {watched}. With a ttl they ended as {expiring}, and that stream begins with {oldest!r}.",
    )


asyncio.run(main())
