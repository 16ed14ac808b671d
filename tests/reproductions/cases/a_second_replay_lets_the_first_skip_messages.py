"""A `replay` is between two pages at a salvage, and the same client replays the channel afresh. The first then skips messages silently.

docs/operate/disasters.md: a `replay` "goes on, or gets `NOT_HELD` if what it had read was undone". CONTROL=1 leaves the second replay out.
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
    await client.append("chat", [f"kept {n}" for n in range(500)])
    await asyncio.sleep(1)
    cluster.kill(3)
    await client.append("chat", [f"old {n}" for n in range(1000)])
    # A replay asks one page ahead, so only its third comes after the salvage.
    await client.append("chat", [f"old {n}" for n in range(1000, 2000)])
    replay = client.replay("chat")
    got = [(await anext(replay)).text]
    await asyncio.sleep(1)
    cluster.kill(1, 2)
    cluster.start(3)
    await asyncio.sleep(5)
    result = await asyncio.to_thread(salvage, cluster, 1, 2)
    require(not result.returncode, f"The salvage failed: {result.stderr}")
    other = await runnel.Client(cluster.servers, timeout=30)
    await other.append("chat", [f"new {n}" for n in range(2000)])
    if not os.environ.get("CONTROL"):
        require(len([it async for it in client.replay("chat")]) == 2500, "The second replay was short.")
    try:
        got += [it.text async for it in replay]
    except runnel.Refused as error:
        judge(True, f"The replay was told: {error}")
    new = [it for it in got if it.startswith("new")]
    judge(
        new[:1] in ([], ["new 0"]),
        f"The replay ended without an error, with {len(new)} of 2000 new messages, from {new[:1]} on.",
    )


logging.disable(logging.ERROR)
asyncio.run(main())
