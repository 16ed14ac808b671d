"""A user clears a chat beside a feed, and writes again under its name, while the page watches.

The promises (T13, T28): the first token comes at once, and a watch hears of a deletion. CONTROL=1 has no feed.
"""

import asyncio
import contextlib
import json
import os
import time

from cluster import Cluster
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def answer(turn):
    yield f"Answer to {turn.content}"


async def main():
    turns = await Turns.open(await runnel.Client(Cluster(1, shards=2).servers))
    if not os.environ.get("CONTROL"):
        await turns.subscribe("billing")
    serving, delays = asyncio.create_task(turns.serve(answer)), []
    for name in (f"ada/{number}" for number in range(5)):
        await turns.send(name, "old")
        require(await comes_to(turns, name, ["completed"], 20), "A turn did not end.")
        async with contextlib.aclosing(turns.watch(name)) as events:
            await anext(events)
            await turns.delete(name)
            await turns.send(name, "new")
            require(await comes_to(turns, name, ["completed"], 20), "A turn did not end.")
            answered_at = time.time()
            async for event in events:
                if "Answer to new" in json.dumps(event):
                    break
            delays.append(round(time.time() - answered_at, 2))
    serving.cancel()
    judge(sorted(delays)[2] < 1, f"The watcher got the new answers {delays} s after they were complete.")


asyncio.run(main())
