"""A message kills the only server 1 to 7 s into its answer, at random. Forty answers of 200 s run beside it."""

import asyncio

from cluster import Cluster
from poisoned import Scene, play
from verdict import judge

import runnel


async def main() -> None:
    cluster = Cluster(1, shards=1)
    async with runnel.Client(cluster.servers) as client:
        result = await play(client, cluster.servers, "turns", Scene(1, (1, 7), 40, 200), 270)
    judge(result.longest_delay < 60, f"An innocent turn was delayed by at least {result.longest_delay} s.")


asyncio.run(main())
