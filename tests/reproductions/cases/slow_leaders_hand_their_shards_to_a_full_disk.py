"""One of three disks is nearly full, and the syncs of the two others, which have much room, take 150 ms. All nodes run.

The promise (guarantee 11): a shard accepts messages while two of its replicas have room and sync in under 500 ms.
Channels are deleted meanwhile. FULL=0, and SYNC=0 with BYTES=20000, are controls. FREE is the MiB that the full disk has left.
"""

import asyncio
import collections
import os
import time

from cluster import Cluster, Knob, sh, shim
from probes import connect, failing, probe, require_service, tally
from verdict import judge, say

SYNC, FREE = int(os.environ.get("SYNC", 150)), int(os.environ.get("FREE", 60))


async def main() -> None:
    sync = Knob()
    cluster = Cluster(
        3,
        shards=6,
        disk_mib=1000,
        env=lambda node: shim(SHIM_SYNC=sync) if node != 3 or os.environ.get("ALL") else {},
    )
    client, channels = await connect(cluster)
    await asyncio.gather(*[client.send(f"old{n}", "x") for n in range(2000)])
    if os.environ.get("FULL") != "0":
        sh(f"fallocate -l {1000 - FREE - cluster.used_mib()[3]}M {cluster.disk(3)}/junk")
    await asyncio.sleep(8)
    await require_service(client, channels, "beside the full disk")
    sync.set(SYNC)

    async def delete_old_channels() -> None:
        for n in range(2000):
            asyncio.ensure_future(client.delete(f"old{n}", force=True)).add_done_callback(
                lambda it: it.cancelled() or it.exception()
            )
            await asyncio.sleep(0.05)

    deleting, began = asyncio.ensure_future(delete_old_channels()), time.monotonic()
    served, longest, outcomes, shown = dict.fromkeys(channels, began), 0.0, collections.Counter(), began
    body = os.urandom(int(os.environ.get("BYTES", 1_000_000)))
    while (now := time.monotonic()) < began + 40:
        await asyncio.gather(*[client.send(f"load{n}", body) for n in range(6)], return_exceptions=True)
        round_ = await probe(client, channels)
        outcomes.update(round_.values())
        longest = max(longest, now - min(served.values()))
        served |= {shard: now for shard in channels if shard not in failing(round_)}
        if now > shown + 4:
            shown = now
            say(
                tally(round_),
                "Leaders:",
                [it["leader"] for it in cluster.status()["shards"]],
                cluster.used_mib(),
            )
        await asyncio.sleep(0.02)
    deleting.cancel()
    cluster.show_status()
    judge(longest < 10, f"A shard took no send for {longest:.0f} s of 40. The sends: {dict(outcomes)}")


asyncio.run(main())
