"""Two of five nodes are down for 20 s, and with them the shard of a user's list. The user begins conversations in other shards.

docs/build/turns-history.md: `list` "gives the conversations directly in that folder". These were accepted and answered, so they must be
listed once the cluster is whole again. That page has the caveat that they are not, but nothing tells the application to `reindex`.
"""

# CONTROL=1 stops only one of the two nodes.
import asyncio
import os

from cluster import Cluster
from descriptions import Description
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def answer(turn):
    yield "ok"


async def main():
    cluster = Cluster(5, shards=10)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _serving = asyncio.create_task(turns.serve(answer))
        await turns.send("ada/earlier", "hello")
        require(await comes_to(turns, "ada/earlier", ["completed"], 20), "The first turn did not end.")
        described = await client.admin.describe()
        layout = Description(described)
        holders = lambda topic, name: set(layout.nodes[layout.shard_of(topic.encode(), name.encode())])
        down = set(sorted(holders("turns", "ada/.conversations"))[:2])
        numbers = [
            number
            for number in cluster.ids
            for member in described.members
            if member.id in down and member.address == cluster.advertise(number)
        ]
        require(len(numbers) == 2, "The nodes were not found.")
        numbers = numbers[:1] if os.environ.get("CONTROL") else numbers
        cluster.kill(*numbers)
        names = [
            name for name in (f"ada/{number}" for number in range(40)) if not down <= holders("turns", name)
        ][:12]
        await asyncio.gather(*[turns.send(name, "hello") for name in names])
        await asyncio.sleep(20)
        for number in numbers:
            cluster.start(number)
        require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not come to rest.")
        for name in names:
            require(await comes_to(turns, name, ["completed"], 20), "A turn did not end.")
        await asyncio.sleep(10)
        missing = set(names) - {each["name"] for each in await turns.list("ada/")}
        judge(
            not missing,
            f"{len(missing)} of {len(names)} answered conversations are in no list, 10 s after the cluster came to rest.",
        )


asyncio.run(main())
