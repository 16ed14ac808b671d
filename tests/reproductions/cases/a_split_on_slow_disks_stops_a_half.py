"""Every sync takes 490 ms, no node fails, and shards are split, three in a row, under a light load.

G11: a shard accepts and delivers within 10 s while a majority's syncs take under 500 ms, also while shards split.
"""

# CONTROL=1 leaves the splits out. SYNC_MS sets the time of a sync.
import asyncio
import logging
import os
import time

from cluster import Cluster, Knob, shim
from verdict import judge, say

import runnel

CONTROL, SYNC_MS = os.environ.get("CONTROL") == "1", int(os.environ.get("SYNC_MS", 490))


async def probe(client: runnel.Client, name: str, waits: list[float]) -> None:
    while True:
        began = time.monotonic()
        await client.send(name, "hello")
        waits.append(time.monotonic() - began)
        await asyncio.sleep(0.1)


async def main() -> None:
    sync = Knob()
    cluster = Cluster(3, shards=9, env=lambda _: shim(SHIM_SYNC=sync))
    client = await runnel.Client(cluster.servers, timeout=60)
    waits: list[float] = []
    probes = asyncio.gather(*[probe(client, f"chat-{n}", waits) for n in range(150)])
    await asyncio.sleep(2)
    sync.set(SYNC_MS)
    await asyncio.sleep(10)
    longest = []
    for first in 1, 4, 7:
        waits.clear()
        for shard in [] if CONTROL else range(first, first + 3):
            await asyncio.to_thread(cluster.cli, "cluster", "split", shard, "--deadline", "60s", check=True)
        await asyncio.sleep(18)
        longest.append(round(max(waits), 1))
        say("The longest send took", longest[-1], "s.")
    judge(
        max(longest) < 10 and not probes.done(), f"In the three rounds, the longest sends took {longest} s."
    )


logging.disable(logging.ERROR)
asyncio.run(main())
