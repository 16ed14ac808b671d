"""Two servers have the tutorial's check for poison messages, and are restarted. One poison message comes among twenty answers of 20 s.

docs/build/turns.md: one poison message neither parks nor fails an innocent turn. It fails itself, or is parked if it shared its third server.
"""

# CONTROL=1 has only one innocent turn.
import asyncio
import collections
import logging
import os
import sys

import runnel
from runnel.turns import Turns

INNOCENT = [f"innocent-{number}" for number in range(1 if os.environ.get("CONTROL") else 20)]


async def answer(turn):
    if turn.failures >= 3:
        raise RuntimeError("this message has killed three servers")
    if turn.content == "crash":
        await asyncio.sleep(0.5)
        os._exit(139)
    for number in range(len(turn.resume().split()), 200):
        await asyncio.sleep(0.1)
        yield f"{number} "


async def serve(servers):
    logging.disable(logging.CRITICAL)
    async with runnel.Client(servers) as client:
        await (await Turns.open(client)).serve(answer)


async def supervise(servers):
    while True:
        await (await asyncio.create_subprocess_exec(sys.executable, __file__, servers)).wait()


async def main():
    from cluster import Cluster
    from turn_servers import statuses, until
    from verdict import judge, require

    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _supervisors = [asyncio.create_task(supervise(cluster.servers)) for _ in range(2)]
        await asyncio.sleep(3)
        for name in INNOCENT:
            await turns.send(name, "hello")
        await asyncio.sleep(1)
        await turns.send("poison", "crash")

        async def ends():
            found = [(await statuses(turns, name))[0] for name in ("poison", *INNOCENT)]
            return (
                found
                if found[0] in ("failed", "postponed") and set(found[1:]) <= {"failed", "parked", "completed"}
                else None
            )

        found = await until(ends, 120)
        require(found and found[0] != "completed", "The turns did not end.")
        judge(
            set(found[1:]) == {"completed"},
            f"The poison message is {found[0]}, and the innocent turns are {dict(collections.Counter(found[1:]))}.",
        )


asyncio.run(serve(sys.argv[1]) if sys.argv[1:] else main())
