"""A server holds five channels, and attaches to 4,000 dormant ones on slow disks. It commits on its holds, and the leader dies.

The server stays connected, so its holds must come back, and no pool may get their channels.
With CONTROL=1 the server makes no commit. LOANS=1 gives it loans in place of holds.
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

CHANNELS, BURST, slow = 120_000, int(os.environ.get("BURST", 4_000)), Knob()
logging.disable(logging.WARNING)
cluster = Cluster(3, shards=1, env=lambda node: shim(SHIM_READ=slow) | {"RUNNEL_CACHE_BYTES": "32MiB"})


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
    server, worker = runnel.Client(cluster.servers, timeout=60), runnel.Client(cluster.servers, timeout=60)
    for number in range(5):
        await asyncio.gather(*[worker.send(f"live{number}", it, topic="jobs") for it in ("first", "second")])
    if os.environ.get("LOANS"):
        pool = server.join(topic="jobs", concurrency=5, deadline=120)
        holds = [await anext(pool) for _ in range(5)]
    else:
        holds = [await server.attach(f"live{number}", topic="jobs") for number in range(5)]
    messages, lent = [await it.next() for it in holds], []

    async def work() -> None:
        async for loan in worker.join(topic="jobs"):
            lent.append((loan, (await loan.next()).text))

    working = asyncio.ensure_future(work())
    await asyncio.sleep(5)
    require(not lent, "A channel was lent before the fault.")
    slow.set(10_000)
    began, attaches = time.monotonic(), [server.attach(name(it)) for it in range(BURST)]
    commits = (
        []
        if os.environ.get("CONTROL")
        else [hold.commit(it) for hold, it in zip(holds, messages, strict=True)]
    )
    await asyncio.sleep(float(os.environ.get("DELAY", 0.5)))
    cluster.kill(server.locate(name(0)).leader)
    outcome = lambda results: dict(
        collections.Counter(it.code.name if isinstance(it, Exception) else "ok" for it in results)
    )
    say(
        "The attaches:",
        outcome(await asyncio.gather(*attaches, return_exceptions=True)),
        f"after {time.monotonic() - began:.1f} s.",
    )
    committed = outcome(await asyncio.gather(*commits, return_exceptions=True))
    await asyncio.sleep(1)
    working.cancel()
    judge(
        not lent,
        f"The pool's other worker was given {[text for _, text in lent]}. The holder's commits ended as {committed}.",
    )


asyncio.run(main())
