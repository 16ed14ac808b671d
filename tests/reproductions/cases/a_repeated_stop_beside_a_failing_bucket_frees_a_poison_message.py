"""A stop with a key has ended one turn. The next is parked. The stop is repeated while the bucket answers 503.

T5, T18: the repeat changes nothing, so the poison message kills no more servers. CONTROL=1 leaves the bucket well.
"""

import asyncio
import os
import time

from cluster import Cluster
from parking import send_parked_poison
from s3 import Bucket
from turn_servers import Fleet, comes_to, until
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

bucket = Bucket()


async def main() -> None:
    cluster = Cluster(1, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns, fleet = await Turns.open(client), Fleet(cluster, 1)
        _supervising = asyncio.create_task(fleet.supervise())

        async def is_parked() -> bool:
            paused = (await client.inspect("c", topic="turns")).groups["default"].paused
            return bool(paused and paused.parked)

        await turns.send("c", "count 1")
        require(await comes_to(turns, "c", ["completed"], 40), "The first turn did not end.")
        await turns.send("c", "count 500")
        await comes_to(turns, "c", ["completed", "running"], 20)
        await turns.stop("c", key="k")
        await comes_to(turns, "c", ["completed", "stopped"], 20)
        await send_parked_poison(client, turns, "c")
        require(await until(is_parked, 90), "The turn was not parked.")
        # An erase takes a checkpoint, from which packs are made.
        for words in ("erase", "set --cold-after 100ms", "set --bucket s3://bucket/history"):
            await asyncio.to_thread(cluster.cli, "cluster", *words.split(), check=True)
        require(await until(bucket.packs, 60), "No pack was written.")
        await asyncio.to_thread(cluster.cli, "cluster", "erase", check=True)

        before = fleet.deaths
        if os.environ.get("SLOW"):
            bucket.interfere = lambda request: time.sleep(2.5)
        elif not os.environ.get("CONTROL"):
            bucket.failure = (503, b"")
        [refusal] = await asyncio.gather(turns.stop("c", key="k"), return_exceptions=True)
        bucket.failure, bucket.interfere = None, lambda request: False
        say("The stop got:", refusal or "ok")
        if refusal:
            await asyncio.sleep(5)
            await turns.stop("c", key="k")
        await asyncio.sleep(25)
        judge(fleet.deaths == before, f"The repeat has cost {fleet.deaths - before} more servers.")


asyncio.run(main())
