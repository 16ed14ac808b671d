"""One of four nodes dies while the disks are too well used for its replicas to be rebuilt. It returns, and then another dies."""
import asyncio, os, shutil, signal

from cluster import sh
from modes import Rule, serving
from verdict import say

BACKLOG_MIB, FREE_MIB = 400, 330


class Mode(serving.Serving):
    NODES, DISK_MIB = 4, 1400
    RULES = serving.RULES + [
        Rule("C32 repair that lacks room refuses no send", "repair", lambda it: not it.refusals, lambda it: {"refusals": ["DISK_FULL"]}),
        Rule("B2 D32 repair that lacks room loses nothing", "backlog", lambda it: it.count == it.sent, lambda it: {"count": it.sent - 1}),
    ]

    async def prepare(self):
        await super().prepare()
        await self.client.admin.set_heal_after(5)
        self.names, body = [f"backlog{n}" for n in range(BACKLOG_MIB)], os.urandom(256 << 10)
        for at in range(0, BACKLOG_MIB, 10):
            await asyncio.gather(*[self.client.send(name, body, timeout=60) for name in self.names[at:at + 10] for _ in range(4)])

    async def harm(self):
        """Each survivor would have to take a third of a dead node's 300 MiB, and has room for only some of that."""
        await asyncio.sleep(10)
        for node in self.cluster.ids:
            disk = self.cluster.disk(node)
            sh(f"fallocate -l {(shutil.disk_usage(disk).free >> 20) - FREE_MIB}M {disk}/junk")
        for node in self.random.sample(self.cluster.ids, 2):
            if not await self.watch(f"node {node} dies", self.die(node)):
                return

    async def die(self, node):
        pulses = len(self.pulses.pulses)
        dead = asyncio.create_task(self.stop(node, 45, signal.SIGKILL, "kill"))
        await asyncio.sleep(42)
        await asyncio.to_thread(self.cluster.show_status)
        say("MiB used:", self.cluster.used_mib())
        await dead
        self.note("repair", node=node, refusals=[it["error"] for it in self.pulses.pulses[pulses:] if "error" in it][:5])

    async def finish(self):
        for name in self.names:
            self.note("backlog", name=name, sent=4, count=len(await self.bodies_in("default", name)))
