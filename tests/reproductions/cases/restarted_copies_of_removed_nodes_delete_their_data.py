"""As `rolled-back-seats-make-removed-copies-delete-their-data`, but the copies restart after their vouch.

C69: a node that is found old while it serves on a vouch stops and keeps its data, which may be the only copy.
CONTROL=1 leaves out the removal: the two are only drained.
"""

import asyncio
import logging
import os
import shutil
import time

from cluster import addr, sh
from operator_steps import founded_by_init
from verdict import judge, require, say

import runnel

WITNESS, REMOVED = 4, [5, 6]
OLD = [1, 2, 3, *REMOVED]


async def main() -> None:
    cluster = founded_by_init(6, shards=32)
    cluster.kill(*cluster.ids)
    for node in cluster.ids:
        sh(f"cp -a {cluster.data(node)} {cluster.root}/snapshot{node}")
        cluster.start(node)
        cluster.allow_exit(node, 5)
    require(cluster.comes_to_rest(), "The cluster did not restart.")
    for node in REMOVED:
        cluster.cli("node", "drain" if os.environ.get("CONTROL") else "remove", node, check=True)
    await asyncio.sleep(2)
    cluster.kill(*cluster.ids)
    for node in OLD:
        shutil.rmtree(cluster.data(node))
        shutil.move(f"{cluster.root}/snapshot{node}", cluster.data(node))
        cluster.start(node)
    await asyncio.sleep(5)
    say("Vouches:", [cluster.cli("node", "vouch", addr(node)).returncode for node in OLD])
    bodies = [f"ACKNOWLEDGED-{number}-HERE" for number in range(200)]
    async with runnel.Client([*map(addr, OLD)], timeout=40) as client:
        await asyncio.gather(*(client.send(f"chat-{number}", body) for number, body in enumerate(bodies)))

    def missing() -> int:
        return len(
            set(bodies)
            - set(sh(f"grep -rhaoE 'ACKNOWLEDGED-[0-9]+-HERE' {cluster.root}/d?", check=False).split())
        )

    require(missing() == 0, "The messages are not on the disks.")
    for node in REMOVED:
        cluster.kill(node)
        cluster.start(node)
        await asyncio.sleep(5)
    cluster.start(WITNESS)
    end = time.time() + 30
    while not set(REMOVED) <= set(cluster.down()) and time.time() < end:
        await asyncio.sleep(0.5)
    await asyncio.sleep(3)
    for node in cluster.ids:
        say(f"Node {node} has {sorted(os.listdir(cluster.data(node)))}, and logged: {cluster.log(node, 2)}")
    judge(
        missing() == 0,
        f"{missing()} of {len(bodies)} acknowledged messages are on no disk. Nodes {cluster.down()} have stopped.",
    )


logging.disable(logging.ERROR)
asyncio.run(main())
