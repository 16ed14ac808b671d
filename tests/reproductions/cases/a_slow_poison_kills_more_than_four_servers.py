"""A message kills the only turn server 15 s into its answer, and a supervisor restarts that. Others send a short turn each 3 s.

docs/build/turns.md: "A poison message kills four servers before Runnel stops it". CONTROL=1 leaves out the others' turns.
"""

import asyncio
import itertools
import os
import subprocess
import sys

from cluster import Cluster
from turn_servers import Fleet
from verdict import judge

import runnel
from runnel.turns import Turns


async def serve(servers):
    async def answer(turn):
        if turn.content == "poison":
            await asyncio.sleep(15)
            os._exit(139)
        yield "ok"

    async with runnel.Client(servers) as client:
        await (await Turns.open(client)).serve(answer)


class Servers(Fleet):
    def start(self):
        return subprocess.Popen([sys.executable, __file__, self.servers])


async def main():
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns, fleet = await Turns.open(client), Servers(cluster, 1)
        _supervisor = asyncio.create_task(fleet.supervise())
        await turns.send("bad", "poison")
        for n in itertools.count():
            await asyncio.sleep(3)
            paused = (await client.inspect("bad", topic="turns")).groups["default"].paused
            if paused.parked or n == 80:
                break
            if not os.environ.get("CONTROL"):
                await turns.send(f"other{n}", "hello")
        judge(fleet.deaths <= 4, f"The message killed {fleet.deaths} servers. {paused}")


asyncio.run(serve(sys.argv[1]) if sys.argv[1:] else main())
