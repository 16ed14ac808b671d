"""A shard is split in a cluster with 1,500 tenants' topics, of which one is at `max_channels` and one at `max_topic_unread_bytes`.

The guarantees let those limits be passed by at most two seconds' traffic, and docs/operate/splits.md says that they go by an estimate
after a split. Both topics have refused sends for some seconds before the split, and nothing is read or deleted.
`CONTROL=1` leaves the split out.
"""

import asyncio
import os
import time

from cluster import Cluster
from probes import connect
from verdict import judge, require, say

import runnel

TOPICS, SECONDS, BODY = int(os.environ.get("TOPICS", 1500)), 20, bytes(1000)
# So many channels with one message fill either topic.
FULL = 300


async def main():
    cluster = Cluster(3, shards=1)
    client, _ = await connect(cluster)
    for first in range(0, TOPICS, 250):
        tenants = [f"tenant{n}" for n in range(first, min(TOPICS, first + 250))]
        await asyncio.gather(*(client.admin.create_topic(topic, timeout=60) for topic in tenants))
        await asyncio.gather(*(client.send("chat", b"hello", topic=topic, timeout=60) for topic in tenants))
    await client.admin.create_topic("channels", max_channels=FULL)
    await client.admin.create_topic("bytes", max_topic_unread_bytes=FULL * len(BODY))

    async def is_taken(topic, channel):
        try:
            await client.send(channel, BODY, topic=topic, timeout=30)
            return True
        except runnel.Refused as error:
            require(error.code.name in ("TOO_MANY_CHANNELS", "TOPIC_FULL"), f"A send got {error}.")
            return False

    async def trickle(topic, prefix, seconds):
        """Sends to ten new channels a second, and gives the times at which one was taken."""
        began, taken, n = time.time(), [], 0
        while (now := time.time() - began) < seconds:
            n += 1
            if await is_taken(topic, f"{prefix}{n}"):
                taken.append(now)
            await asyncio.sleep(0.1)
        return taken

    topics = ["channels", "bytes"]
    await asyncio.gather(*(is_taken(topic, f"old{n}") for topic in topics for n in range(FULL)))
    await asyncio.sleep(3)
    require(
        not any(await asyncio.gather(*(trickle(topic, "early", 3) for topic in topics))),
        "The topics were not full.",
    )
    if not os.environ.get("CONTROL"):
        say((await asyncio.to_thread(cluster.cli, "cluster", "split", 1, check=True)).stdout.strip())
    taken = await asyncio.gather(*(trickle(topic, "new", SECONDS) for topic in topics))
    spans = [times[-1] - times[0] if times else 0 for times in taken]
    listed = len([it async for it in client.channels(topic="channels")])
    judge(
        max(spans) <= 4,
        f"The topic at max_channels={FULL} took {len(taken[0])} new channels over {spans[0]:.0f} s, and lists {listed}. "
        f"The one at max_topic_unread_bytes took {len(taken[1])} more kB over {spans[1]:.0f} s.",
    )


asyncio.run(main())
