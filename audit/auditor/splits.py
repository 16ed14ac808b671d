"""The act `splits`: the usual faults, while an operator keeps splitting shards."""

import argparse
import asyncio
import subprocess
from pathlib import Path
from random import Random

from .cluster import Cluster, describe_newest
from .record import Record

FIRST_SHARDS = 5


class Splits(Cluster):
    def __init__(self, options: argparse.Namespace, folder: Path, record: Record, random: Random) -> None:
        shards = options.shards or str(FIRST_SHARDS)
        super().__init__(argparse.Namespace(**vars(options) | {"shards": shards}), folder, record, random)

    async def keep_splitting(self) -> None:
        random = Random(self.options.seed)
        while True:
            await asyncio.sleep(random.uniform(0, 6))
            shard = random.choice((await describe_newest(self.addresses))["shards"][1:])
            command = [self.runnel, "cluster", "split", str(shard["id"]), "--servers", ",".join(self.addresses)]
            await asyncio.to_thread(subprocess.run, [*command, "--deadline", "2s"], capture_output=True)

    async def suffer(self) -> None:
        splitting = asyncio.create_task(self.keep_splitting())
        await super().suffer()
        splitting.cancel()

    async def conclude(self) -> None:
        shards = (await describe_newest(self.addresses))["shards"][1:]
        print(f"  {len(self.shards)} shards have become {len(shards)}", flush=True)
        self.record.expect("nodes", "shards are split among the faults", True, len(shards) > len(self.shards))
        self.record.expect("nodes", "every split ends", [], [it["id"] for it in shards if it.get("is_pending")])
