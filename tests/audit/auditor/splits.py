"""With `--splits`, an operator keeps splitting shards during an act's faults."""

import asyncio
import subprocess
from random import Random

from .cluster import Cluster, describe_newest


async def data_shards(cluster: Cluster) -> list[dict]:
    return (await describe_newest(cluster.addresses))["shards"][1:]


async def keep_splitting(cluster: Cluster) -> None:
    random = Random(cluster.options.seed)
    while True:
        await asyncio.sleep(random.uniform(0, 6))
        shard = random.choice(await data_shards(cluster))
        command = [cluster.runnel, "cluster", "split", str(shard["id"]), "--servers", ",".join(cluster.addresses)]
        await asyncio.to_thread(subprocess.run, [*command, "--deadline", "2s"], capture_output=True)


async def suffer_and_split(cluster: Cluster) -> None:
    before = len(await data_shards(cluster))
    splitting = asyncio.create_task(keep_splitting(cluster))
    await cluster.suffer()
    splitting.cancel()
    after = len(await data_shards(cluster))
    print(f"  {before} shards have become {after}", flush=True)
    cluster.record.expect("nodes", "shards are split among the faults", True, after > before)
