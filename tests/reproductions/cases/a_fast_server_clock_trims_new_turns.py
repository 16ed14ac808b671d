"""One agent server's wall clock leaps two days ahead for a few seconds. It serves with `keep` of one day. All nodes' clocks are right.

docs/build/turns-history.md: `keep` removes only the turns that "ended more than" so long ago. docs/operate/clocks.md: a leap of any wall clock
that lasts under ten minutes changes no time. No document asks anything of a server's clock.
"""

# CONTROL=1 leaves the clock alone.
import asyncio
import os
import subprocess
import sys

from cluster import Cluster, Knob, shim
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

SERVER = """
import asyncio, sys, runnel
from runnel.turns import Turns

async def answer(turn):
    yield f"You said {turn.content}"

async def main():
    async with runnel.Client(sys.argv[1]) as client:
        await (await Turns.open(client)).serve(answer, keep=86_400)

asyncio.run(main())
"""


async def main():
    cluster, clock = Cluster(3, shards=1), Knob()
    subprocess.Popen([sys.executable, "-c", SERVER, cluster.servers], env=os.environ | shim(SHIM_CLOCK=clock))
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)

        async def is_quiet():
            return all(turn["status"] == "completed" for turn in await turns.read("ada/42"))

        for number in range(6):
            if number == 5 and not os.environ.get("CONTROL"):
                clock.set(2 * 86_400)
            await turns.send("ada/42", f"message {number}")
            require(await until(is_quiet, 20), "A turn was not answered.")
        await asyncio.sleep(2)
        clock.set(0)
        left = len(await turns.read("ada/42"))
        judge(
            left == 6,
            f"{left} of 6 turns are left, all of which ended in the last minute, with `keep` of a day.",
        )


asyncio.run(main())
