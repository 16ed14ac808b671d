"""One message kills each server that takes it, among few or many turns, on one server or three. It must back off.

docs/build/turns.md: no innocent turn is delayed by a minute. Each scene has its own topic and servers.
"""

import asyncio

from cluster import Cluster
from poisoned import Scene, play
from verdict import judge, say

import runnel

SCENES = [
    Scene(servers, fuse, running, 90, has_arrivals=running > 1)
    for servers in (1, 3)
    for fuse in ((0.3, 0.3), (15, 15))
    for running in (1, 40)
] + [Scene(1, (1, 7), 20, 20, has_arrivals=True), Scene(3, (1, 7), 20, 90, has_arrivals=True)]


async def main() -> None:
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        plays = [play(client, cluster.servers, f"turns{n}", scene, 220) for n, scene in enumerate(SCENES)]
        results = await asyncio.gather(*plays)
    for scene, result in zip(SCENES, results, strict=True):
        say(scene, result)
    longest, statuses = max(it.longest_delay for it in results), {it.poison_status for it in results}
    judge(
        longest < 60 and statuses == {"postponed"},
        f"An innocent turn was delayed by {longest} s, and the poison messages are {statuses}.",
    )


asyncio.run(main())
