"""A follow waits at a channel's end while its node is killed. Another client is back first, and sends.

docs/guarantees.md: a fault may cost time, but never a right answer. CONTROL=1 leaves the kill out.
"""

import asyncio
import logging
import os

from cluster import Cluster
from verdict import judge

import runnel


async def main() -> None:
    cluster = Cluster(1, shards=1)
    client = await runnel.Client(cluster.servers, timeout=30)
    await client.send("chat", "before")
    following = client.follow("chat", "end", wait=20)
    await asyncio.sleep(1)
    # These calls block the loop, so the follow is sent again only after them.
    if not os.environ.get("CONTROL"):
        cluster.kill(1)
        cluster.start(1)
    cluster.cli("send", "chat", "first", check=True)
    await asyncio.sleep(3)
    await client.send("chat", "second")
    got = [it.text for it in (await following).messages]
    judge(got[:1] == ["first"], f"The follow got {got}.")


logging.disable(logging.ERROR)
asyncio.run(main())
