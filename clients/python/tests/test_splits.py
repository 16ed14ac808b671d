"""Listings while shards split."""

from __future__ import annotations

import asyncio
import subprocess
from pathlib import Path

from cluster import PATIENCE, PROGRAM, Cluster

from runnel.adapters._records import list_channels

LISTERS = 32


async def test_the_adapters_list_each_channel_once_while_shards_split(tmp_path: Path) -> None:
    names = sorted(f"c{number}" for number in range(60))
    with Cluster(tmp_path, shards=1) as cluster:

        def split() -> None:
            for shard in [1, 1, 2, 1, 2, 3, 4, 1, 2, 3, 4, 5]:
                command = [PROGRAM, "cluster", "split", str(shard)]
                subprocess.run(command, env=cluster.environment(), check=True, timeout=PATIENCE)

        async with cluster.client("lister") as client:
            await asyncio.gather(*[client.send(name, "") for name in names])
            splitting = asyncio.create_task(asyncio.to_thread(split))

            async def keep_listing() -> None:
                while not splitting.done():
                    assert sorted(each.name for each in await list_channels(client, "default", "")) == names

            await asyncio.gather(splitting, *[keep_listing() for _ in range(LISTERS)])
