"""A client's follow of its lease must see that client's earlier send, also while its attaches to dormant channels wait on a slow disk.

With CONTROL=1 there are no attaches.
"""

import asyncio
import hashlib
import os

from cluster import Cluster, Knob, shim
from verdict import judge, require

import runnel

CHANNELS, slow = 20_000, Knob()
cluster = Cluster(1, shards=1, env=lambda node: shim(SHIM_READ=slow) | {"RUNNEL_CACHE_BYTES": "1MiB"})


def name(number: int) -> str:
    return hashlib.shake_128(b"%d" % number).hexdigest(120)


async def main() -> None:
    async with runnel.Client(cluster.servers, timeout=60) as client:
        for start in range(0, CHANNELS, 5_000):
            await asyncio.gather(*[client.send(name(it), "hello") for it in range(start, start + 5_000)])
    await asyncio.sleep(11)
    cluster.kill(1)
    cluster.start(1)
    require(cluster.comes_to_rest(), "The node did not come back.")
    client = runnel.Client(cluster.servers, timeout=30)
    await client.send("live", "first")
    lease = await client.lease("live", 60)
    slow.set(5_000)
    attaches = [client.attach(name(it)) for it in range(0 if os.environ.get("CONTROL") else 2_000)]
    change = (
        client.delete("live", force=True)
        if os.environ.get("CALL") == "delete"
        else client.send("live", "second")
    )
    followed, *_ = await asyncio.gather(lease.follow(), change, *attaches, return_exceptions=True)
    require(
        not change.exception() and not client.stats().retries, "The earlier call failed, or was repeated."
    )
    got = [it.text for it in followed.messages]
    judge(
        got == ([] if os.environ.get("CALL") == "delete" else ["first", "second"]), f"The follow gave {got}."
    )


asyncio.run(main())
