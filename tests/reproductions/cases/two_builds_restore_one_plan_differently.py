"""A cluster is restored halfway through an upgrade, each machine with the program that it has. The replicas differ, unseen.

The promises (guarantees 1 and 16): an acknowledged message is never lost, and all of it holds while nodes are upgraded or put back.
The trigger: an erasure has named conversation 42, and node 1 is restored by 38686322 (EARLIER), which also leaves out the feed's
channel 42. The plan is this build's. With CONTROL=1 this build restores all three.
"""

import asyncio
import os
import signal
from collections.abc import AsyncIterator

import cluster as harness
from operator_steps import back_up, empty
from turn_servers import comes_to
from verdict import judge, require, say

import runnel
from runnel.turns import Turn, Turns

LATEST, EARLIER = harness.BIN, os.environ.get("EARLIER")
NAMES = ["42", *map(str, range(1000, 1400))]
require(EARLIER, "Set EARLIER to the program of 38686322.")


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield "Noted."


async def converse() -> None:
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        await turns.subscribe("billing")
        serving = asyncio.create_task(turns.serve(answer))
        await asyncio.gather(*(turns.send(name, "Hello") for name in NAMES))
        for name in NAMES:
            require(await comes_to(turns, name, ["completed"], 30), "A turn was not answered.")
        await asyncio.sleep(3)
        serving.cancel()


def events() -> int:
    return cluster.cli("read", "42", "--topic", "turns.feed", "--json").stdout.count('"position"')


cluster = harness.Cluster(3, shards=3)
asyncio.run(converse())
archive, backup, before = f"{cluster.root}/archive", back_up(cluster), events()
require(before, "The feed's channel 42 has no event.")
cluster.cli("channel", "delete", "42", "--topic", "turns", check=True)
cluster.cli("cluster", "erase", "--archive", archive, "--channel", "42", check=True)
replaced = cluster.status()["cluster"]
cluster.kill(*cluster.ids)

words = [
    "--from",
    archive,
    "--backup",
    backup,
    "--undelete",
    "--replace",
    replaced,
    "--nodes",
    cluster.servers,
]
plan = cluster.cli("restore", "plan", *words, check=True).stdout.strip()
for node in cluster.ids:
    harness.BIN = EARLIER if node == 1 and not os.environ.get("CONTROL") else LATEST
    empty(cluster, node)
    restored = cluster.cli(
        "restore",
        "--from",
        archive,
        "--plan",
        plan,
        "--address",
        harness.addr(node),
        "--data",
        cluster.data(node),
    )
    if restored.returncode:
        judge(node == 1 and harness.BIN == EARLIER, f"The restore was refused: {restored.stderr}")
harness.BIN = LATEST
cluster.found()
say("Healthy:", cluster.status()["healthy"])

seen = [events()]
for node in cluster.ids:
    cluster.kill(node, sig=signal.SIGTERM)
    seen.append(events())
    cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
cluster.kill(*cluster.ids)
compared = cluster.cli("compare", *map(cluster.data, cluster.ids))
say(compared.stdout, compared.stderr)
judge(
    set(seen) == {before} and compared.returncode != 1,
    f"The backup has {before} unread events in that channel. As leaders changed, reads gave {seen}. `compare` ended with {compared.returncode}.",
)
