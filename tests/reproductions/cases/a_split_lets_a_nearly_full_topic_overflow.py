"""1,500 tenants' topics all have `max_channels` and are in use. One has 290 of its 300 channels when the shard is split.

C41: the limit is passed by at most two seconds' traffic, which is 20 channels here. CONTROL=1 leaves the split out.
MODE=lift fills that topic instead, deletes all its channels after the split, and times its first new one.
"""

import asyncio
import os
import time

from cluster import Cluster
from probes import connect
from verdict import judge, require, say

import runnel

TOPICS, LIFT = int(os.environ.get("TOPICS", 1500)), os.environ.get("MODE") == "lift"


async def main() -> None:
    cluster = Cluster(3, shards=1)
    client, _ = await connect(cluster)
    tenants = [f"tenant{n}" for n in range(TOPICS)]

    async def use_all() -> None:
        for name in "abcd":
            await asyncio.gather(*(client.send(name, b"hello", topic=it, timeout=60) for it in tenants))

    async def is_taken(channel: str) -> bool:
        try:
            await client.send(channel, b"hello", topic="last", timeout=30)
        except runnel.Refused as error:
            require(error.code.name == "TOO_MANY_CHANNELS", f"A send got {error}.")
            return False
        return True

    for first in range(0, TOPICS, 250):
        some = tenants[first : first + 250]
        await asyncio.gather(*(client.admin.create_topic(it, max_channels=300, timeout=60) for it in some))
    await client.admin.create_topic("last", max_channels=300)
    await use_all()
    old = [f"old{n}" for n in range(300 if LIFT else 290)]
    await asyncio.gather(*map(is_taken, old))
    await asyncio.sleep(4)
    if not os.environ.get("CONTROL"):
        say((await asyncio.to_thread(cluster.cli, "cluster", "split", 1, check=True)).stdout.strip())
    if LIFT:
        await asyncio.gather(*(client.delete(it, topic="last", force=True) for it in old))
        began = time.time()
        while not await is_taken("new") and time.time() < began + 150:
            await asyncio.sleep(0.2)
        judge(time.time() < began + 5, f"The empty topic refused a channel for {time.time() - began:.0f} s.")
    await use_all()
    began, n, last = time.time(), 0, 0.0
    while (now := time.time() - began) < 30:
        n += 1
        last = now if await is_taken(f"new{n}") else last
        await asyncio.sleep(0.1)
    listed = len([it async for it in client.channels(topic="last")])
    judge(
        listed <= 340, f"The topic with max_channels=300 lists {listed}, and took channels for {last:.0f} s."
    )


asyncio.run(main())
