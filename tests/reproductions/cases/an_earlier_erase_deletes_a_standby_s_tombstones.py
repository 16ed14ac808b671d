"""`runnel cluster erase` of 38686322, as from a cron job that has yet to be upgraded, runs against an upgraded standby.

docs/reference/applications.md: a deletion's tombstone "keeps late lines out for the topic's `idle`". A follower's batch from before
the deletion is imported again afterwards. Set EARLIER to the program of 38686322. CONTROL=1 erases with this build.
"""

import asyncio
import os
import subprocess

from cluster import BIN, Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

require("EARLIER" in os.environ, "Set EARLIER.")


def standby_address(_):
    return "127.0.0.21:22000"


async def answer(turn):
    yield "Hello"


async def main():
    first = Cluster(1, shards=1)
    standby = Cluster(1, shards=1, listen=standby_address, advertise=standby_address)
    turns, there = [await Turns.open(await runnel.Client(it.servers)) for it in (first, standby)]
    await turns.subscribe("standby")
    batches = []

    async def give(lines):
        batches.append(lines)
        await there.import_(lines)

    async def has_gone():
        return not await there.read("ada/1")

    tasks = [asyncio.create_task(it) for it in (turns.serve(answer), turns.follow("standby", give))]
    await turns.send("ada/1", "A secret")
    require(await until(lambda: there.read("ada/1"), 20), "Nothing was copied.")
    await turns.delete("ada/1")
    require(await until(has_gone, 20), "The deletion was not copied.")
    program = BIN if os.environ.get("CONTROL") else os.environ["EARLIER"]
    erased = await asyncio.to_thread(
        subprocess.run, [program, "cluster", "erase", "--servers", standby.servers]
    )
    require(erased.returncode == 0, "The erasure failed.")
    await there.import_(batches[0])
    for task in tasks:
        task.cancel()
    judge(await has_gone(), f"After the late batch the standby has {len(await there.read('ada/1'))} turns.")


asyncio.run(main())
