"""A client read a channel to its end before a salvage. Afterwards it is refused a read from a position that it has just been given.

NOT_HELD says that messages are gone, and docs/operate/disasters.md asks only that a position comes with its generation.
CONTROL=1 leaves the earlier replay out.
"""

import asyncio
import logging
import os

from cluster import Cluster
from operator_steps import salvage
from verdict import judge, require

import runnel


async def main() -> None:
    cluster = Cluster(3, shards=1)
    client = await runnel.Client(cluster.servers, timeout=30)
    await client.append("chat", [f"kept {n}" for n in range(990)])
    await asyncio.sleep(1)
    cluster.kill(3)
    await client.append("chat", [f"old {n}" for n in range(100)])
    if not os.environ.get("CONTROL"):
        require(len([it async for it in client.replay("chat")]) == 1090, "The replay was short.")
    await asyncio.sleep(1)
    cluster.kill(1, 2)
    cluster.start(3)
    await asyncio.sleep(5)
    result = await asyncio.to_thread(salvage, cluster, 1, 2)
    require(not result.returncode, f"The salvage failed: {result.stderr}")
    other, refusals = await runnel.Client(cluster.servers, timeout=30), []

    async def replay(position: runnel.Position, generation: int, text: str) -> None:
        try:
            messages = client.replay("chat", start=position, generation=generation)
            require([it.text async for it in messages] == [text], "?")
        except runnel.Refused as error:
            refusals.append(f"{position}: {error}")

    for n in range(100):
        position = await other.send("chat", f"new {n}")
        # No other call comes between the send and the first read, which only the library's own memory can refuse.
        await replay(position, runnel.ANY_GENERATION, f"new {n}")
        await replay(position, (await other.read("chat", last=1)).generation, f"new {n}")
    judge(not refusals, f"{len(refusals)} reads of held messages were refused. {refusals[:1]}")


logging.disable(logging.ERROR)
asyncio.run(main())
