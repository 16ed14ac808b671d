"""A cut-off leader logs a send and then a split, and confirms neither. Its successor gives that position to another message.

The successor's side is lost, and the shard is salvaged. docs/operate/disasters.md: a `tail` "gets `NOT_HELD` if what it had read was undone".
"""

# CONTROL=1 leaves the split out.
import asyncio
import collections
import logging
import os

from cluster import Cluster
from links import Links, both_ways, host
from operator_steps import salvage
from verdict import judge, require, say

import runnel

CONTROL = os.environ.get("CONTROL") == "1"


async def tail(client: runnel.Client, name: str, got: list[str]) -> None:
    try:
        async for message in client.tail(name):
            got.append(message.text)
    except runnel.Error as error:
        got.append(error.code.name)


async def main() -> None:
    links = Links()
    cluster = Cluster(5, shards=10)
    client = await runnel.Client(cluster.servers, timeout=90)
    doomed = await runnel.Client(cluster.servers)
    control, *shards = cluster.status()["shards"]
    shard = next(it for it in shards if control["leader"] not in set(it["nodes"]) - {it["leader"]})
    leader, lost = shard["leader"], [it for it in shard["nodes"] if it != shard["leader"]]
    names = [name for n in range(999) if client.locate(name := f"chat-{n}").shard == shard["shard"]][:12]
    await asyncio.gather(*[doomed.send(name, "first") for name in names])
    await asyncio.sleep(1)

    links.cut(both_ways([host(leader)], [host(it) for it in lost]))
    ghosts = asyncio.gather(*[doomed.send(name, "unconfirmed") for name in names], return_exceptions=True)
    await asyncio.sleep(0.01)
    doomed.abort()
    await ghosts
    if not CONTROL:
        await asyncio.to_thread(cluster.cli, "cluster", "split", shard["shard"], check=True)
        require(
            "splitting" in cluster.log(leader, 100),
            "The old leader had resigned before it heard of the split.",
        )
    await asyncio.sleep(3)
    await asyncio.gather(*[client.send(name, "lost") for name in names])
    got: dict[str, list[str]] = {name: [] for name in names}
    tails = asyncio.gather(*[tail(client, name, got[name]) for name in names])
    await asyncio.sleep(1)
    require(all(it == ["first", "lost"] for it in got.values()), f"The readers got {got}.")

    cluster.kill(*lost)
    await asyncio.sleep(5)
    result = await asyncio.to_thread(salvage, cluster, *lost)
    require(not result.returncode, f"The salvage failed: {result.stderr}")
    await asyncio.gather(*[client.send(name, "last") for name in names])
    await asyncio.sleep(3)
    tails.cancel()
    outcomes: collections.Counter[str] = collections.Counter()
    for name in names:
        stored = [it.text async for it in client.replay(name)]
        outcomes[f"shard {client.locate(name).shard} has {stored}, and its reader got {got[name]}"] += 1
    say(*(f"\n{count}x {it}" for it, count in outcomes.items()))
    untold = [name for name in names if got[name][-1] != "NOT_HELD"]
    judge(
        not untold, f"{len(untold)} of {len(names)} readers were not told that what they had read was undone."
    )


logging.disable(logging.ERROR)
asyncio.run(main())
