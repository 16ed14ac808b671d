"""A user has an older and a newer conversation. The older one gets no message, but one of these things happens to it:

- repeated: its message is sent again with its id, as by a page that has lost a receipt, or by every AG-UI client that attaches again.
- late: its first turn starts only after the newer one's message, because the server was busy.

docs/build/turns-history.md: `list` has "the latest message first", and `updated_at` is the time of that message.
"""

# CONTROL=1 repeats nothing, and gives the server room.
import asyncio
import os

from cluster import Cluster
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns

IS_CONTROL = bool(os.environ.get("CONTROL"))


async def answer(turn):
    await asyncio.sleep(turn.content)
    yield "ok"


async def main():
    cluster, wrong = Cluster(3, shards=1), []
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _serving = asyncio.create_task(turns.serve(answer, concurrency=8 if IS_CONTROL else 1))
        for case in ("repeated", "late"):
            await turns.send(f"{case}/newer", 0)
            require(await comes_to(turns, f"{case}/newer", ["completed"], 20), "A turn did not end.")
            if case == "late":
                await turns.send("somebody/else", 4)
                require(await comes_to(turns, "somebody/else", ["running"], 20), "A turn did not start.")
            await turns.send(f"{case}/older", 0, id="a")
            await asyncio.sleep(1)
            await turns.send(f"{case}/newer", 0)
            require(await comes_to(turns, f"{case}/newer", 2 * ["completed"], 20), "A turn did not end.")
            if case == "repeated" and not IS_CONTROL:
                await turns.send(f"{case}/older", 0, id="a")
            await asyncio.sleep(1)
            [turn], listed = await turns.read(f"{case}/older"), await turns.list(f"{case}/")
            if listed[0]["name"].endswith("older"):
                wrong.append(
                    f"{case} (its `updated_at` is {listed[0]['updated_at'] - turn['created_at']} ms after its only message)"
                )
        judge(
            not wrong,
            f"The conversation with the older message is listed first in: {', '.join(wrong) or 'no case'}.",
        )


asyncio.run(main())
