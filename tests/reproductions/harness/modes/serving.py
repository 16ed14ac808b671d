"""What the modes share whose faults leave every shard a majority: pulses through each shard, and the rules for promises 11 and 12."""
import asyncio

from callers import client_at
from modes import Base, Rule, now
from pulses import Pulses

COMES_TO_REST = Rule("D29 the cluster comes to rest after each fault", "rest", lambda it: it.is_at_rest, lambda it: {"is_at_rest": False})
RULES = [
    Rule("C31 D19 D20 D21 a shard with a majority serves within 10 s", "wait", lambda it: it.seconds < 10, lambda it: {"seconds": 10}),
    Rule("C33 D28 status names each shard that has stopped", "status", lambda it: not it.left_out, lambda it: {"left_out": [1]}),
    COMES_TO_REST,
]


class Serving(Base):
    async def prepare(self):
        self.pulses = Pulses(self.cluster, client_at(6, self.cluster.servers), self.channel_of_shard)
        await self.pulses.prepare()

    async def watch(self, words, fault):
        """Pulses while the fault runs, and until each pulse has had 10 s. Then it waits for the cluster to come to rest."""
        began, pulses = now(), self.pulses
        pulses.reports.clear()
        watchers = [pulses.spawn(pulses.run(600)), pulses.spawn(pulses.watch_status(600))]
        await fault
        watchers[0].cancel()
        for _ in range(105):
            if any(it["done"] > now() for it in pulses.pulses):
                await asyncio.sleep(0.1)
        watchers[1].cancel()
        for shard, seconds in pulses.longest_waits(began, now()).items():
            slowest = max((it for it in pulses.pulses if it["shard"] == shard and it["began"] >= began), key=lambda it: it["done"] - it["began"])
            self.note("wait", fault=words, shard=shard, seconds=round(seconds, 1), slowest=dict(slowest))
        self.note("status", fault=words, left_out=[(round(report["began"], 1), shards) for report, shards in pulses.untruths()])
        return self.note("rest", fault=words, is_at_rest=await asyncio.to_thread(self.cluster.comes_to_rest)).is_at_rest
