"""Two of a shard's three replicas are lost under load, or all three in a large cluster, and the cluster is salvaged.

A survivor is cut off first, so that acknowledged messages really are lost.
"""

import asyncio
import shutil

from .members import REFUSED, Members
from .record import now

BEHIND = 3
# How far a healthy follower is taken to be behind at most.
LAG = 1
FIRST_NEW_ID = 1001


class Disaster(Members):
    # Any founder may be the only survivor, and must then admit the newcomers.
    KEEP_PEERS = 0

    def plan(self):
        return [self.salvage, self.disturb, self.heal_or_wipe, self.kill_all]

    async def heal_or_wipe(self):
        await (self.heal_empty() if len(self.nodes) > 3 else self.wipe(self.random.choice(self.nodes)))

    async def ask(self, what, wanted, lost, *flags):
        ids = ",".join(str(node.id) for node in lost)
        return await self.command(what, wanted, "cluster", "salvage", "--lost", ids, *flags, promise="salvage")

    async def salvage(self):
        await self.rest()
        shards, accept = self.view["shards"][1:], ("--accept-data-loss", f"{self.view['id']:016x}")
        doomed = self.random.choice(shards)["nodes"]
        lost = self.by_ids(self.random.sample(doomed, 3 if len(self.nodes) >= 7 else 2))
        left = {shard["id"]: set(shard["nodes"]) - {node.id for node in lost} for shard in shards}
        lone = sorted(id for nodes in left.values() if len(nodes) == 1 for id in nodes)
        await self.ask("a salvage is refused if a named node answers", REFUSED, lost, *accept)

        await asyncio.sleep(3)
        safe = now() - LAG
        behind = self.by_ids([self.random.choice(lone)] if lone else [])
        self.separate(behind, self.others(*behind))
        await asyncio.sleep(BEHIND)
        for node in lost:
            node.stop()
        self.drop([])
        await asyncio.sleep(2)
        await self.ask("a salvage is refused if an unnamed node is silent", REFUSED, lost[:1], *accept)
        await self.ask("a salvage needs the operator's word", REFUSED, lost)
        start = now()
        status, _ = await self.ask("a salvage succeeds", 0, lost, *accept, "--ignore-backups")
        salvaged = [id for id, nodes in left.items() if len(nodes) < 2]
        emptied = [id for id, nodes in left.items() if not nodes]
        self.record.write("salvage", safe=safe, start=start, shards=salvaged, emptied=emptied)
        self.nodes = [node for node in self.nodes if node not in lost]
        if status:
            raise TimeoutError("a salvage succeeds")

        marked = [shard["id"] for shard in (await self.learn())["shards"][1:] if shard.get("salvaged_version")]
        self.record.expect("salvage", "just the shards without a majority are salvaged", salvaged, marked)
        # Together they have the majorities that they had.
        for node in lost:
            node.start()
        for node in lost:
            await self.ends_as_removed(node, "a lost node that returns ends with status 5", "salvage")
            shutil.rmtree(node.data)
        added = await self.add(len(lost))
        self.record.expect("salvage", "new ids start at 1001", FIRST_NEW_ID, min(node.id for node in added))
