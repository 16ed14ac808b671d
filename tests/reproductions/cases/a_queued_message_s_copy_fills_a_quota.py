"""A document of 60 kB is accepted under a quota of 100 KiB while another turn runs. Its `start` repeats it, and never fits.

docs/build/turns.md: an accepted message is answered. All messages and answers together take less than two thirds of the quota.
CONTROL=1 sends it after the first turn has ended.
"""

import asyncio
import os

from cluster import BIN, Cluster, sh
from turn_servers import comes_to, statuses
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def main():
    cluster, may_end = Cluster(1, shards=1, secure=True), asyncio.Event()

    async def answer(turn):
        await may_end.wait()
        yield "ok"

    os.environ.update(cluster.access)
    token = sh(
        f"cd {cluster.root} && '{BIN}' token create agents --admin --topic turns --topic turns.output"
    ).strip()
    async with runnel.Client(cluster.servers, token=token) as client:
        turns = await Turns.open(client)
        cluster.cli("topic", "set", "turns", "--quota-stored-bytes", "100KiB", check=True)
        _server = asyncio.create_task(turns.serve(answer))
        await turns.send("c", "hello")
        require(await comes_to(turns, "c", ["running"], 30), "The first turn did not start.")
        if os.environ.get("CONTROL"):
            may_end.set()
            require(await comes_to(turns, "c", ["completed"], 30), "The first turn did not end.")
        await turns.send("c", "x" * 60_000)
        await asyncio.sleep(3)
        may_end.set()
        is_answered = await comes_to(turns, "c", ["completed"] * 2, 60)
        judge(is_answered, f"The turns are {await statuses(turns, 'c')}.")


asyncio.run(main())
