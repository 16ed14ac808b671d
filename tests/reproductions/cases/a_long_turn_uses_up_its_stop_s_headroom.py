"""A runaway agent has made 4,200 steps in a topic with `max_unread_messages` of 10. Its user, on another server, stops it.

T5, and the changelog: "A running turn can be stopped at a limit on what is unread". CONTROL=1 stops it after 4,000 steps.
"""

import asyncio
import os

from cluster import Cluster
from turn_servers import comes_to
from verdict import judge

import runnel
from runnel.turns import Turns


async def main() -> None:
    cluster, has_stepped = Cluster(1, shards=1), asyncio.Event()

    async def answer(turn):
        for number in range(4_000 if os.environ.get("CONTROL") else 4_200):
            await turn.step(f"tool-{number}", lambda: 1)
        has_stepped.set()
        await asyncio.sleep(1_000)
        yield ""

    server, user = [await Turns.open(await runnel.Client(cluster.servers)) for _ in range(2)]
    cluster.cli("topic", "set", "turns", "--max-unread-messages", 10, check=True)
    _serving = asyncio.create_task(server.serve(answer))
    await user.send("c", "go", id="t")
    await has_stepped.wait()
    [refusal] = await asyncio.gather(user.stop("c", "t"), return_exceptions=True)
    judge(await comes_to(user, "c", ["stopped"], 10), f"The stop got: {refusal or 'ok'}")


asyncio.run(main())
