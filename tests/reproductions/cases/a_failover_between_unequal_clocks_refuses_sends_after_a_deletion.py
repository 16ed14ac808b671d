"""Users delete their conversations and then send with ids. The nodes' clocks are 100 ms apart, and each node in turn is killed.

The promise: a message to a deleted conversation begins a new one.
Each of these is made after its deletion has been answered. With CONTROL=1 the clocks agree.
"""

import asyncio
import os

from cluster import Cluster
from machine import Machine
from verdict import judge

import runnel
from runnel.turns import Turns

machines = {node: Machine() for node in (1, 2, 3)}
if not os.environ.get("CONTROL"):
    machines[1].set("clock_ms", 100)
    machines[2].set("clock_ms", -100)
cluster, failures = Cluster(3, shards=3, env=lambda node: machines[node].env), []


async def converse(turns: Turns, name: str) -> None:
    while True:
        await turns.delete(name)
        sends = [turns.send(name, number, id=str(number)) for number in range(3)]
        outcomes = await asyncio.gather(*sends, return_exceptions=True)
        failures.extend(str(it) for it in outcomes if isinstance(it, Exception))


async def main() -> None:
    turns = await Turns.open(await runnel.Client(cluster.servers))
    users = asyncio.gather(*(converse(turns, f"chat{number}") for number in range(40)))
    for node in [1, 2, 3] * 2:
        await asyncio.to_thread(cluster.comes_to_rest)
        await asyncio.sleep(1)
        await asyncio.to_thread(cluster.kill, node)
        await asyncio.sleep(2)
        await asyncio.to_thread(cluster.start, node)
    judge(not failures and not users.done(), f"{len(failures)} sends have failed: {set(failures)}")


asyncio.run(main())
