"""A topic of turns takes messages of 4 KiB at most, and its server has `keep`. One conversation gets 450 turns of a few bytes.

docs/build/turns-history.md: `keep` trims "after each turn", and trimmed turns "leave every read" and "are erased like deleted ones".
docs/build/turns-agents.md allows for a lower `max_message_bytes`. So only the newest turn may be left.
"""

# CONTROL=1 sets a limit of 16 KiB.
import asyncio
import logging
import os

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def answer(turn):
    yield "ok"


async def main():
    logging.disable(logging.CRITICAL)
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        cluster.cli(
            "topic",
            "set",
            "turns",
            "--max-message-bytes",
            "16KiB" if os.environ.get("CONTROL") else "4KiB",
            check=True,
        )
        _server = asyncio.create_task(turns.serve(answer, keep=1))

        async def has_ended():
            return (await turns.read("c", last=1))[0]["ended_at"]

        for number in range(451):
            await asyncio.sleep(3 if number == 450 else 0)
            await turns.send("c", "hello")
            require(await until(has_ended, 20), "A turn did not end.")
        await asyncio.sleep(3)
        left = len(await turns.read("c"))
        try:
            by_hand = f"took {await turns.trim('c', 1)}"
        except runnel.Refused as error:
            by_hand = f"got {error.code.name}"
        judge(left == 1, f"{left - 1} turns that are older than `keep` are left. A trim by hand {by_hand}.")


asyncio.run(main())
