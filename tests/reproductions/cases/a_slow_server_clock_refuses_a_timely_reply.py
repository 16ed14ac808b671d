"""One agent server's wall clock is 90 s behind. Its handler waits 60 s for an approval, which comes at once. All nodes' clocks are right.

docs/build/turns-agents.md: `wait` "gives the reply, or `None` after the timeout", and "The first reply counts".
No document asks anything of a server's clock.
"""

# CONTROL=1 leaves the clock alone.
import asyncio
import os
import subprocess
import sys
import time

from cluster import Cluster, Knob, shim
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import NotWaiting, Turns

SERVER = """
import asyncio, sys, runnel
from runnel.turns import Turns

async def answer(turn):
    yield "approved" if await turn.wait("approval", timeout=60) else "timed out"

async def main():
    async with runnel.Client(sys.argv[1]) as client:
        await (await Turns.open(client)).serve(answer)

asyncio.run(main())
"""


async def main():
    cluster, clock = Cluster(3, shards=1), Knob()
    clock.set(0 if os.environ.get("CONTROL") else -90)
    subprocess.Popen([sys.executable, "-c", SERVER, cluster.servers], env=os.environ | shim(SHIM_CLOCK=clock))
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        began, id = time.time(), await turns.send("ada/42", "refund it")
        require(await comes_to(turns, "ada/42", ["waiting"], 20), "The turn did not wait.")
        try:
            await turns.reply("ada/42", id, True, name="approval")
            outcome = "accepted"
        except NotWaiting:
            outcome = "refused"
        require(await comes_to(turns, "ada/42", ["completed"], 20), "The turn did not end.")
        [turn] = await turns.read("ada/42")
        judge(
            turn["text"] == "approved",
            f"{time.time() - began:.1f} s into a wait of 60 s, the reply was {outcome}, and the handler said {turn['text']!r}.",
        )


asyncio.run(main())
