"""A server answers a user while the shard of her list is down, and is later shut down in an orderly way. Another server goes on.
Once the cluster is whole, her turns are trimmed, and the cluster erases.

docs/build/turns-history.md: "Trimmed turns leave every read and every handler's `history` ... and are erased like deleted ones."
"""

# CONTROL=1 stops only one of the two nodes.
import asyncio
import os

from cluster import Cluster
from descriptions import Description
from searching import contents
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns

SECRET = "the biopsy says: benign"


async def answer(turn):
    yield SECRET


async def main():
    cluster = Cluster(5, shards=10)
    async with runnel.Client(cluster.servers) as client, runnel.Client(cluster.servers) as leaving:
        turns = await Turns.open(client)
        stop = asyncio.Event()
        serving = [
            asyncio.create_task(Turns(leaving, "turns").serve(answer, stop=stop)),
            asyncio.create_task(turns.serve(answer)),
        ]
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
        await asyncio.sleep(10)
        stop.set()
        await serving[0]
        await leaving.close()
        for number in numbers:
            cluster.start(number)
        require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not come to rest.")
        for name in "ada/earlier", *names:
            require(await comes_to(turns, name, ["completed"], 20), "A turn did not end.")
        await asyncio.sleep(2)
        for name in "ada/earlier", *names:
            require(await turns.trim(name, 1) == 1, "A turn was not trimmed.")
        # The copies of the answers expire meanwhile.
        await asyncio.sleep(25)
        await asyncio.to_thread(cluster.cli, "cluster", "erase", check=True)
        copies = sum(
            content.count(SECRET.encode()) for _, content in contents(*map(cluster.disk, cluster.ids))
        )
        outputs = cluster.cli("channel", "list", "--topic", "turns.output").stdout.split()
        read = lambda name: cluster.cli("read", name, "--topic", "turns.output").stdout
        readable = [name for name in outputs if name.startswith("ada/") and SECRET in read(name)]
        judge(
            not copies and not readable,
            f"After the trims and an erase, the disks have {copies} copies of the answers, and `runnel read` prints those in {readable}.",
        )


asyncio.run(main())
