"""The shard of a user's list is down for 15 s. She writes in a conversation that waits for an approval. The server stays up.

docs/build/turns-history.md: `list` gives "the latest message first", and "If a folder's shard is out of reach, messages are still stored and
answered, and their servers list them when it is back."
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
    if turn.content == "refund":
        await turn.wait("approval", "Refund?")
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
        names = [
            name for name in (f"ada/{number}" for number in range(40)) if not down <= holders("turns", name)
        ]
        waiting, other = names[:2]
        for name, content, status in (waiting, "refund", "waiting"), (other, "hello", "completed"):
            await turns.send(name, content)
            require(await comes_to(turns, name, [status], 20), "A turn did not run.")
        await asyncio.sleep(2)
        cluster.kill(*numbers)
        await turns.send(waiting, "Any news?")
        await asyncio.sleep(15)
        for number in numbers:
            cluster.start(number)
        require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not come to rest.")
        await asyncio.sleep(20)
        listed = {each["name"]: each["updated_at"] for each in await turns.list("ada/")}
        lag = (await turns.read(waiting))[-1]["created_at"] - listed[waiting]
        judge(
            next(iter(listed)) == waiting,
            f"The latest message is in {waiting}, whose `updated_at` is {lag} ms before it. The list is {list(listed)}.",
        )


asyncio.run(main())
