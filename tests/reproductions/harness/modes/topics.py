"""Topics, groups and low limits change while cuts leave some shards a majority on each side, and nodes fail and are rebuilt."""
import asyncio, itertools, math, random

from links import both_ways, host
from modes import Base, Rule, insist, now, outcome, usual

NAMES, LIMIT = [f"c{n}" for n in range(24)], 3


class Mode(Base):
    NODES, GAP = 6, 5
    FAULTS = usual("kill", "freeze", "cut_one_link", "lose_disk", "terminate")
    RULES = [
        Rule("B2 a send to a topic that was created again is kept", "created again", lambda it: it.body in it.stored, lambda it: {"stored": []}),
        Rule("B12 C15 a new group misses nothing that was sent after it", "new group", lambda it: it.body in it.stored and it.unread > 0,
             lambda it: {"unread": 0}),
        Rule("C25 D12 a longer idle and history hold once they are answered", "kept longer", lambda it: it.body in it.stored, lambda it: {"stored": []}),
        Rule("B2 C27 a limit drops nothing, and what it refuses is never stored", "limited",
             lambda it: set(it.acknowledged) <= set(it.stored) and not set(it.refused) & set(it.stored), lambda it: {"stored": it.stored[1:]}),
        Rule("C27 D14 a limit is in force once it is answered", "limit set", lambda it: it.codes.count("ok") <= LIMIT,
             lambda it: {"codes": ["ok"] * (LIMIT + 1)}),
        Rule("D8 D14 a limit that was lifted refuses nothing", "limit lifted", lambda it: it.code != "LIMIT_REACHED", lambda it: {"code": "LIMIT_REACHED"}),
    ]

    async def harm(self):
        await asyncio.gather(super().harm(), self.keep_splitting())

    async def keep_splitting(self):
        end = now() + self.seconds
        while now() < end:
            side = self.random.sample(self.cluster.ids, len(self.cluster.ids) // 2)
            if self.random.random() < 0.6:
                # A cut around the control group's nodes leaves the most shards to serve without it.
                code, description = await outcome(self.client.admin.describe(timeout=2))
                side = list(description.shards[0].nodes)[:3] if code == "ok" else side
            pairs = both_ways([host(it) for it in side], [host(it) for it in self.cluster.ids if it not in side])
            await self.last(f"cut {side} off from the others", self.random.uniform(8, 22), self.links.cut(pairs))
            await asyncio.sleep(self.random.uniform(1, 4))

    async def prepare(self):
        """Each trial has a topic of its own, which every shard knows before the first fault."""
        settings = {self.create_again: {}, self.add_group: {"history": 1}, self.keep_longer: {"groups": [], "idle": 2, "history": 1},
                    self.limit: {"groups": ["default", "slow"]}}
        self.plans = [(trial, f"{trial.__name__}{n}") for n in range(12) for trial in settings]
        for trial, topic in self.plans:
            await self.client.admin.create_topic(topic, **settings[trial])

    def trials(self):
        async def later(trial, topic):
            await asyncio.sleep(4 + random.uniform(0, self.seconds))
            await trial(topic)
        return list(itertools.starmap(later, self.plans))

    async def change(self, topic, **settings):
        return (await insist(lambda: self.client.admin.set_topic(topic, timeout=random.choice([1, 5]), **settings)))[0] == "ok"

    async def send_to_all(self, kind, topic, then=None):
        async def send(name, body):
            code, position = await outcome(self.client.send(name, body, topic=topic, timeout=4))
            if code == "ok":
                self.note(kind, topic=topic, name=name, body=body)
                await (then(name, position) if then else asyncio.sleep(0))
        await asyncio.gather(*[send(name, random.randbytes(6).hex().encode()) for name in NAMES])

    async def create_again(self, topic):
        """The sends do not wait for the creation's answer. Whichever is acknowledged has gone to the new topic."""
        if (await insist(lambda: self.client.admin.delete_topic(topic, timeout=5)))[0] in ("ok", "UNKNOWN_TOPIC"):
            creating = asyncio.create_task(insist(lambda: self.client.admin.create_topic(topic, timeout=5)))
            while not creating.done():
                await asyncio.gather(self.send_to_all("created again", topic), asyncio.sleep(1))
            await self.send_to_all("created again", topic)

    async def add_group(self, topic):
        async def commit(name, position):
            code, lease = await outcome(self.client.lease(name, 5, topic=topic, timeout=4))
            if code == "ok":
                await outcome(lease.commit(position, timeout=4))
        if await self.change(topic, add_groups=["late"]):
            await self.send_to_all("new group", topic, commit)

    async def keep_longer(self, topic):
        if await self.change(topic, idle=math.inf, history=math.inf):
            await self.send_to_all("kept longer", topic)

    async def limit(self, topic):
        facts = {name: self.note("limited", topic=topic, name=name, acknowledged=[], refused=[]) for name in NAMES}

        async def send(name):
            body = random.randbytes(random.choice([6, 60, 600])).hex().encode()
            code, _ = await outcome(self.client.send(name, body, topic=topic, timeout=2))
            if code not in ("DEADLINE", "SESSION_FORGOTTEN"):
                facts[name]["acknowledged" if code == "ok" else "refused"].append(body)
            return code

        async def fill(name, kind):
            self.note(kind, topic=topic, name=name, codes=[await send(name) for _ in range(LIMIT + 2)])

        async def send_one_more(name):
            self.note("limit lifted", topic=topic, name=name, code=await send(name))

        if await self.change(topic, max_unread_messages=LIMIT):
            await asyncio.gather(*[fill(name, "limit set") for name in NAMES])
        if await self.change(topic, max_unread_messages=1000):
            await asyncio.gather(*map(send_one_more, NAMES))
        if await self.change(topic, remove_groups=["slow"], max_unread_bytes=3000):
            await asyncio.gather(*[fill(name, "bytes limited") for name in NAMES])

    async def finish(self):
        async def read_back(fact):
            fact.stored = await self.bodies_in(fact.topic, fact.name)
            if fact.kind == "new group":
                fact.unread = (await self.client.inspect(fact.name, topic=fact.topic, timeout=30)).groups["late"].unread
        await asyncio.sleep(3)
        await asyncio.gather(*[read_back(it) for it in self.facts if it.body or it.kind == "limited"])
