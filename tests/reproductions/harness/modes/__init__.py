"""What the modes of aimed_faults.py share. A mode adds faults, and trials that note facts. Its rules judge each fact by itself."""
import asyncio, collections, os, time

import runnel
from checker import Event
from cluster import HTTP_PORT, Cluster, ip
from links import Links
from machine import Machine
from nemesis import USUAL, Nemesis
from probes import connect

now = time.monotonic
# `holds` judges one fact of that kind. `plant` gives fields which turn a fact into a violation that `holds` must notice.
Rule = collections.namedtuple("Rule", "name kind holds plant")
# These codes say that a call may do better if it is made again.
PASSING = {"UNAVAILABLE", "DEADLINE", "OVERLOADED", "DISK_FULL"}


def usual(*names):
    return {name: USUAL[name] for name in names}


async def outcome(call):
    """Gives "ok" and the answer, or the error's code and the error."""
    try:
        return "ok", await call
    except runnel.Error as error:
        return error.code.name, error


async def insist(make, seconds=150):
    """Repeats a call until its outcome is final, or the time is over."""
    end = now() + seconds
    while (result := await outcome(make()))[0] in PASSING and now() < end:
        await asyncio.sleep(0.1)
    return result


class Base(Nemesis):
    NODES, SECONDS, GAP, DISK_MIB, IS_SECURE, FAULTS, RULES = 3, 80, 2.5, 1100, False, USUAL, []

    def __init__(self, seed):
        self.seed, self.facts, self.is_loading = seed, [], True
        self.seconds = int(os.environ.get("SECONDS_OF_FAULTS", self.SECONDS))

    async def found(self):
        nodes = int(os.environ.get("NODES", self.NODES))
        links, machines = Links(), {node: Machine() for node in range(1, nodes + 1)}
        cluster = Cluster(nodes, shards=12, disk_mib=self.DISK_MIB, secure=self.IS_SECURE, start=False, env=lambda node: machines[node].env | {
            "RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}", "RUNNEL_CACHE_BYTES": "32KiB"})
        super().__init__(cluster, links, machines, self.seed, self.FAULTS)
        cluster.found()
        os.environ.update(cluster.access)
        self.client, self.channel_of_shard = await connect(cluster)
        return cluster

    async def prepare(self):
        """Runs before the load begins."""

    def trials(self):
        """Gives coroutines that run beside the load, and end by themselves once `is_loading` is false."""
        return []

    async def harm(self):
        await self.run(self.seconds, self.GAP)

    async def finish(self):
        """Runs when the cluster has come to rest and the trials have ended."""

    def note(self, kind, **fields):
        self.facts.append(fact := Event(kind=kind, at=round(now(), 2), **fields))
        return fact

    async def bodies_in(self, topic, name):
        async def replay():
            return [message.body async for message in self.client.replay(name, topic=topic)]
        code, bodies = await insist(replay, 30)
        return bodies if code == "ok" else []

    def judge(self, counts):
        checks = [(rule, fact) for rule in self.RULES for fact in self.facts if fact.kind == rule.kind]
        counts.update(rule.name for rule, _ in checks)
        return [(rule.name, str(fact)[:1500]) for rule, fact in checks if not rule.holds(fact)]

    def unnoticed_plants(self):
        return [rule.name for rule in self.RULES if not any(
            rule.holds(fact) and not rule.holds(Event(fact, **rule.plant(fact))) for fact in self.facts if fact.kind == rule.kind)]
