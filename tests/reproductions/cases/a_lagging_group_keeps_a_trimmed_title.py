"""A topic of turns has a second group, as for an audit, which is behind. A conversation's first turn is trimmed.

docs/build/turns-history.md: the title is that of "the oldest message that is not trimmed", and "one from a trimmed message goes with it".
"""

# CONTROL=1 adds no group.
import asyncio
import os

from cluster import Cluster
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def answer(turn):
    yield "ok"


async def main():
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        if not os.environ.get("CONTROL"):
            cluster.cli("topic", "set", "turns", "--add-group", "audit", check=True)
        _server = asyncio.create_task(turns.serve(answer, keep=2))
        for content in ("My diagnosis is ...", "hello"):
            await turns.send("ada/1", content)
            await asyncio.sleep(4)
        require(await comes_to(turns, "ada/1", ["completed"], 10), "The first turn was not trimmed.")
        title = (await turns.list("ada/"))[0]["title"]
        judge(title == "hello", f"The only turn is 'hello', and the list gives the title {title!r}.")


asyncio.run(main())
