"""A topic is at 75% of `max_topic_unread_bytes`, most of it in one backlog, beside many small channels. Its shard is then split.

No send may be refused with TOPIC_FULL (docs/reference/limits.md: during a recount a topic "goes by its last count with the changes since").
EVEN=1 spreads the backlog over 500 channels, and is the control.
"""

import asyncio
import logging
import os
import time

from cluster import Cluster
from verdict import judge, require

import runnel

CHANNELS, BACKLOGS = int(os.environ.get("CHANNELS", 200_000)), 500 if os.environ.get("EVEN") else 1


async def main() -> None:
    cluster = Cluster(3, shards=1)
    client = await runnel.Client(cluster.servers, timeout=60)
    await client.admin.create_topic("chat", max_topic_unread_bytes=200_000_000)
    for first in range(0, CHANNELS, 5_000):
        await asyncio.gather(*[client.send(f"u{n}", "x", topic="chat") for n in range(first, first + 5_000)])
    for first in range(0, 1_450, 50):
        names = [f"a{n % BACKLOGS}" for n in range(first, first + 50)]
        await asyncio.gather(*[client.send(name, bytes(100_000), topic="chat") for name in names])

    async def refusals(seconds: float) -> list[float]:
        times, end = [], time.time() + seconds
        while time.time() < end:
            try:
                await client.send("probe", "x", topic="chat")
            except runnel.Refused as error:
                require(error.code.name == "TOPIC_FULL", str(error))
                times.append(time.time())
            await asyncio.sleep(0.1)
        return times

    require(not await refusals(4), "The topic was full before the split.")
    cluster.cli("cluster", "split", 1, check=True)
    times = await refusals(25)
    span = times[-1] - times[0] if times else 0
    judge(not times, f"After the split, {len(times)} sends over {span:.1f} s were refused with TOPIC_FULL.")


logging.disable(logging.ERROR)
asyncio.run(main())
