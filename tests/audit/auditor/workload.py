"""The load: senders, holders and operators on one clock, then settling, draining and reading back.

Holders commit only what they were delivered, so by the end every acknowledged message must have been delivered to
every group. Nothing here judges; it only provokes and records.
"""

import asyncio
import itertools

from . import wire
from .client import Client
from .cluster import PATIENCE, become_whole, describe
from .record import digest, now

TOPICS = {
    "kept": {"idle": wire.NEVER, "history": wire.NEVER, "add_groups": ["default", "second"]},
    "brief": {"idle": 3000, "history": 60_000, "add_groups": ["default"]},
    "aging": {"idle": wire.NEVER, "history": 2000, "add_groups": ["default"], "max_unread_messages": 150},
    "jobs": {
        **{"idle": wire.NEVER, "history": wire.NEVER, "add_groups": ["default"]},
        **{"max_attempts": 3, "backoff": 600, "max_backoff": 2000},
    },
}
# A name, its topic, how many channels, and sends a second among them.
CLASSES = [
    ("hot", "kept", 6, 150),
    ("chat", "kept", 80, 200),
    ("steady", "kept", 30, 60),
    ("slow", "aging", 6, 60),
    ("frozen", "aging", 12, 8),
    ("abandoned", "aging", 10, 30),
    ("flickering", "brief", 100, 30),
    ("job", "jobs", 20, 20),
]
FREEZE = 8
LONGEST_SUSPENSION = 6
# An idle time, the 10 s allowed after it, and a margin.
DEAD_AFTER = 14.5


class Workload:
    topics, kinds, notes = TOPICS, CLASSES, {}

    def __init__(self, addresses, prefix, record, random):
        self.addresses, self.prefix, self.record, self.random = addresses, prefix, record, random
        self.running, self.tasks, self.serials = True, set(), itertools.count()
        self.holds, self.used, self.thawed = {}, set(), asyncio.Event()
        self.classes = {
            name: [(topic, f"{prefix}/{name}-{number}") for number in range(count)]
            for name, topic, count, _ in self.kinds
        }

    def spawn(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def connect(self):
        cluster = await describe(self.addresses)
        self.agents = [Client(f"{self.prefix}-{n}", cluster, self.record, stubborn=n < 2) for n in range(5)]
        self.steady, self.freezer = (Client(f"{self.prefix}-{n}", cluster, self.record) for n in ("steady", "frozen"))
        for name, settings in self.topics.items():
            await self.steady.call("admin", ("", "", ""), {"create_topic": {"name": name, **settings}}, shard=0)
            self.record.write("topic", name=name, **settings, **self.notes)
        # Settings may take a second to reach every shard.
        await asyncio.sleep(1.2)

    async def prepare(self):
        await self.connect()
        held = [place for name in self.classes if name != "abandoned" for place in self.places(name)]
        await asyncio.gather(*map(self.hold, held))

    def places(self, name):
        return [(*channel, group) for channel in self.classes[name] for group in self.groups(channel)]

    def groups(self, channel):
        return self.topics[channel[0]]["add_groups"]

    def pick(self, *names):
        topic, channel = self.random.choice(self.classes[self.random.choice(names)])
        return topic, channel, self.random.choice(self.topics[topic]["add_groups"])

    def agent(self):
        return self.random.choice(self.agents)

    async def run(self, stop):
        for name, _, _, rate in CLASSES:
            self.spawn(self.repeat(rate, lambda name=name: self.burst(name)))
        restless = ("hot", "chat", "chat", "flickering", "job", "slow")
        for rate, action in [
            (15, lambda: self.hold(self.pick(*restless))),
            (3, lambda: self.move(self.pick(*restless))),
            (6, lambda: self.suspend(self.pick("chat", "chat", "flickering", "job"), LONGEST_SUSPENSION)),
            (1, lambda: self.suspend(self.pick("hot"), 2)),
            (2, lambda: self.ask("resume", self.pick("chat", "job"))),
            (2, lambda: self.ask("delete", self.pick("flickering"))),
            (60, lambda: self.ask("inspect", self.pick(*self.classes))),
            (10, lambda: self.read(self.pick("hot", "chat", "abandoned", "slow"))),
            (5, self.converse),
            (0.7, self.reconnect),
        ]:
            self.spawn(self.repeat(rate, action))
        self.spawn(self.freeze_repeatedly())
        await stop

    async def repeat(self, rate, action):
        due = now()
        while self.running:
            self.spawn(action())
            due = max(due, now() - 0.2) + self.random.expovariate(rate)
            await asyncio.sleep(due - now())

    def send(self, client, place, size, **options):
        serial = f"{self.prefix}:{next(self.serials)}".encode()
        message = {"body": self.random.randbytes(size), "headers": [{"name": b"serial", "value": serial}]}
        self.used.add(place[:2])
        return client.call("send", (*place[:2], ""), message, digest=digest(message), **options)

    async def burst(self, name):
        """Pipelined sends. A few have so short a deadline that a fault leaves their outcome unknown."""
        place, client = self.pick(name), self.steady if name == "steady" else self.agent()
        options = {"deadline": 0.3} if name in ("hot", "chat") and self.random.random() < 0.1 else {}
        size = 60_000 if name == "frozen" else int(self.random.lognormvariate(5.5, 0.9))
        count = self.random.choice((1, 1, 1, 5)) if name in ("hot", "chat") else 1
        await asyncio.gather(*(self.send(client, place, size, **options) for _ in range(count)))

    async def ask(self, operation, place):
        await self.agent().call(operation, place)

    async def read(self, place):
        seen = await self.agent().call("inspect", place)
        life, last = seen.get("last", (0, 0))
        if last and self.random.random() < 0.7:
            first = (life, self.random.randint(1, last))
            await self.agent().call("read", place, {"from": wire.from_position(first), "limit": 20}, first=first)
        else:
            await self.agent().call("read", place, {"last": 5}, newest=5)

    async def reconnect(self):
        self.agent().drop_connections()

    async def hold(self, place, client=None):
        name = place[1].split("/")[1].split("-")[0]
        client = client or {"steady": self.steady, "frozen": self.freezer}.get(name) or self.agent()
        if hold := await client.attach(place, {"slow": 2000, "frozen": 16 << 20}.get(name, 65536)):
            old = self.holds.get(place)
            if not old or old.token < hold.token:
                self.holds[place] = hold
                if old and not old.ended and self.running:
                    self.haunt(old)
            hold.consumer = asyncio.create_task(self.consume(hold, name))
        return hold

    def haunt(self, hold):
        """A displaced holder carries on as if it had not been told."""
        choice = self.random.randrange(5)
        if choice == 0:
            hold.call("commit", wire.from_position(hold.taken), position=hold.taken)
        elif choice == 1:
            hold.call("suspend", {"duration": 3_600_000}, duration=3600)
        elif choice == 2:
            (hold.reattach if hold.ended else hold.restart)()
        else:
            hold.call("detach" if choice == 3 else "fail")

    async def consume(self, hold, name):
        while position := await hold.take():
            if name == "job" and self.running and self.random.random() < 0.3:
                hold.call("fail")
                hold.restart()
                continue
            if not hold.buffer or self.random.random() < 0.5:
                hold.call("commit", wire.from_position(position), position=position)
            if name == "slow" and self.running:
                await asyncio.sleep(self.random.uniform(0, 0.25))
        if self.running and self.holds[hold.place] is not hold:
            self.haunt(hold)
        elif self.running and hold.forgotten:
            self.spawn(self.hold(hold.place))

    async def move(self, place):
        if hold := self.holds.get(place):
            hold.end()
            await hold.call("detach")
        await asyncio.sleep(self.random.uniform(0, 1.5))
        await self.hold(place)

    async def suspend(self, place, longest):
        milliseconds = self.random.randint(800, longest * 1000)
        argument, duration = {"duration": milliseconds}, milliseconds / 1000
        if self.random.random() < 0.3:
            argument = {"until": int(now() * 1000) + milliseconds + 1}
        hold = self.holds.get(place)
        if hold and self.random.random() < 0.5:
            answer = hold.call("suspend", argument, duration=duration)
            hold.restart()
            await answer
        else:
            await self.agent().call("suspend", place, argument, duration=duration)
        await self.send(self.agent(), place, 50)

    async def converse(self):
        """A short life, whose last message may stay unread, and a look at it well after it should have gone."""
        place = ("brief", f"{self.prefix}/passing-{next(self.serials)}", "default")
        hold = await self.hold(place)
        await self.send(self.agent(), place, 100)
        await asyncio.sleep(self.random.uniform(2.9, 3.1))
        if hold and self.random.random() < 0.3:
            hold.end()
            await hold.call("detach")
        await self.send(self.agent(), place, 100)
        for pause in (2, 1, DEAD_AFTER - 3):
            await self.rest(pause)
            await self.ask("inspect", place)

    async def freeze_repeatedly(self):
        """An agent stops reading its sockets, with more on the way than they hold. The first time, before any fault."""
        while self.running:
            start = now()
            self.freezer.freeze(True)
            for _ in range(24):
                self.send(self.agents[-1], self.pick("frozen"), 500_000)
            await asyncio.sleep(FREEZE)
            self.freezer.freeze(False)
            self.record.write("freeze", start=start)
            self.thawed.set()
            await self.rest(30)

    async def rest(self, seconds):
        """Sleeps, but not past the end of the load."""
        deadline = now() + seconds
        while self.running and now() < deadline:
            await asyncio.sleep(min(0.5, deadline - now()))

    async def settle(self, companion):
        """Stops the load and lets the holds finish unprompted. Then attaches to the rest, and reads everything."""
        self.running = False
        amiss = await become_whole(self.steady.addresses())
        self.record.expect("nodes", "a healed cluster becomes whole unaided", "", amiss)
        self.record.write("healed")
        while self.tasks:
            await asyncio.wait(self.tasks)
        if amiss:
            return
        await self.finish_unprompted()
        places = [(*channel, group) for channel in sorted(self.used) for group in self.groups(channel)]
        await asyncio.gather(*(self.hold(place, self.steady) for place in places))
        await asyncio.gather(*map(self.await_read, places))
        for channel in sorted(self.used):
            if self.topics[channel[0]]["history"] == wire.NEVER:
                await self.read_back((*channel, ""))
        await companion
        self.record.write("end")

    async def finish_unprompted(self):
        # Only `resume` ends parking.
        await asyncio.gather(*(self.ask("resume", place) for place in self.places("job")))
        await asyncio.gather(*(self.await_read(place) for place, hold in self.holds.items() if not hold.ended))

    async def await_read(self, place):
        """Notes an `inspect` by the holder's own client, throughout which its hold was attached.

        It shows no holder between a reconnect or a handover and the `reattach`.
        """
        deadline, hold = now() + PATIENCE, self.holds[place]
        while True:
            stream = hold.stream
            seen = await hold.client.call("inspect", place)
            read = seen["outcome"] == "ok" and not seen["groups"][place[2]]["unread"]
            if read and stream and stream == hold.stream or now() > deadline:
                return self.record.write("call", **seen, settled=hold.client.name)
            await asyncio.sleep(0.5)

    async def read_back(self, place):
        page = await self.steady.call("read", place, final=True)
        while page.get("messages") and (last := page["messages"][-1][0]) < page["last"]:
            first = (last[0], last[1] + 1)
            page = await self.steady.call("read", place, {"from": wire.from_position(first)}, first=first, final=True)
