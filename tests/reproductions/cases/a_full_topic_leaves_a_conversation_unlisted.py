"""A new user's first conversation takes a topic's last free channel, and is answered. The limit is then lifted, and a server starts.

docs/build/turns-history.md: `list` "gives the conversations directly in that folder". If the index cannot be written, "their servers
list them when it is back", or else "the next to start does it".
"""

# CONTROL=1 leaves room for the index.
import asyncio
import os

from cluster import Cluster
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def answer(turn):
    yield "ok"


async def main():
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        cluster.cli(
            "topic", "set", "turns", "--max-channels", 10 if os.environ.get("CONTROL") else 3, check=True
        )
        servers = [asyncio.create_task(turns.serve(answer))]
        for name in ("ada/1", "bo/1"):
            await turns.send(name, "hello")
            require(await comes_to(turns, name, ["completed"], 10), "A turn did not end.")
            await asyncio.sleep(3)
        cluster.cli("topic", "set", "turns", "--max-channels", 0, check=True)
        servers.append(asyncio.create_task(turns.serve(answer)))
        listed = await until(lambda: turns.list("bo/"), 20)
        judge(
            len(listed) == 1,
            f"20 s after the limit was lifted, the user's list has {len(listed)} of 1 conversations.",
        )


asyncio.run(main())
