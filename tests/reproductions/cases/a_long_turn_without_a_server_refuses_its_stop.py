"""A runaway agent has made 4,200 steps in a topic with `max_unread_messages` of 10, and its server has died. Its user stops it.

T5, and the changelog: "A running turn can be stopped at a limit on what is unread". CONTROL=1 has 4,000 steps.
"""

import asyncio
import os
import subprocess
import sys

from cluster import Cluster
from turn_servers import statuses
from verdict import judge

import runnel
from runnel.turns import Turns


async def answer(turn):
    for number in range(4_000 if os.environ.get("CONTROL") else 4_200):
        await turn.step(f"tool-{number}", lambda: 1)
    os._exit(9)
    yield ""


async def serve(servers: str) -> None:
    await (await Turns.open(await runnel.Client(servers))).serve(answer)


async def main() -> None:
    cluster = Cluster(1, shards=1)
    user = await Turns.open(await runnel.Client(cluster.servers))
    cluster.cli("topic", "set", "turns", "--max-unread-messages", 10, check=True)
    await user.send("c", "go", id="t")
    await asyncio.to_thread(subprocess.run, [sys.executable, __file__, cluster.servers])
    await asyncio.sleep(3)
    [refusal] = await asyncio.gather(user.stop("c", "t"), return_exceptions=True)
    judge(refusal is None, f"The turn is {await statuses(user, 'c')}, and its stop got: {refusal or 'ok'}")


asyncio.run(serve(sys.argv[1]) if sys.argv[1:] else main())
