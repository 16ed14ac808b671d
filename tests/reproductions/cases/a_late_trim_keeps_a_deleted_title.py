"""A distant server trims a renamed conversation. Meanwhile that is deleted, and another begins under its name.

The deleted title must be nowhere. CONTROL=1 lets the trim end before the deletion.
"""

import asyncio
import os

from callers import client_at
from cluster import Cluster
from links import Links, host, one_way
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns

SERVER, COUNT = 30, 40


async def main() -> None:
    links = Links()
    cluster = Cluster(3, shards=3)
    client = await runnel.Client(cluster.servers)
    near, far = await Turns.open(client), await Turns.open(client_at(SERVER, cluster.servers))
    links.harm(one_way([SERVER], [host(node) for node in cluster.ids]), 100)

    async def leaks(number: int) -> bool:
        name = f"chat-{number}"
        await near.send(name, "hello")
        await near.rename(name, "My diagnosis")
        await near.stop(name)
        require(await comes_to(near, name, ["stopped"], 10), "A turn did not end.")
        await far.read(name)
        trim = asyncio.ensure_future(far.trim(name, 0))
        await (trim if os.environ.get("CONTROL") else asyncio.sleep(number * 0.025))
        await near.delete(name)
        await near.send(name, "a new chat")
        await asyncio.gather(trim, return_exceptions=True)
        return any([b"My diagnosis" in message.body async for message in client.replay(name, topic="turns")])

    count = sum(await asyncio.gather(*map(leaks, range(COUNT))))
    judge(count == 0, f"{count} of {COUNT} new conversations hold the deleted one's title.")


asyncio.run(main())
