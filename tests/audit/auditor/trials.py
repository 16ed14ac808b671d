"""Trials: short stories on a channel of their own, which run again and again while nodes fail.

A trial is recorded as one event, with its calls and with what its channel holds once the cluster has healed. Nothing
here judges. The rules are in trial_rules.py.
"""

import asyncio
import itertools
import os

from . import wire
from .client import Client
from .cluster import PATIENCE, become_whole, describe
from .record import Record, digest, now

KEEPS_ALL = {"idle": wire.NEVER, "history": wire.NEVER, "add_groups": ["default"]}
TOPIC = "trials"
MAX_MESSAGE_BYTES = 32_768
MAX_UNREAD_MESSAGES = 1000
SETTINGS = KEEPS_ALL | {"max_message_bytes": MAX_MESSAGE_BYTES, "max_unread_messages": MAX_UNREAD_MESSAGES}


class Deliveries:
    """Stands in for a client's record, and keeps only the deliveries of the channels that are being watched."""

    def __init__(self):
        self.watched = {}

    def write(self, kind, **fields):
        if kind == "delivery" and fields["channel"] in self.watched:
            self.watched[fields["channel"]].append({"at": now(), **fields})

    def watch(self, place):
        return self.watched.setdefault(place[1], [])


class Twin(Client):
    """A client that may be copied. It gives up its id when docs/reference/protocol.md, "Copies of a client", says so."""

    told = None

    def copy(self):
        """What a snapshot of the machine would restore: the same id and call numbers, and no connection."""
        twin = Twin(self.name, self.cluster, self.record)
        twin.id = self.id
        for shard, session in self.sessions.items():
            for field in ("id", "term", "opened_term", "attempt", "number"):
                setattr(twin.sessions[shard], field, getattr(session, field))
        return twin

    def handle(self, link, kind, event):
        if kind == "fatal" and wire.CODES[event.get("code", 0)] == "CLIENT_COPIED":
            self.told = "CLIENT_COPIED"
        # Every call counts as sent, as if into the connection that the snapshot had. Only the hash can then tell.
        elif kind == "opened" and event.get("last_call", 0) > self.sessions[event.get("shard", 0)].number:
            self.told = "last_call"
        else:
            return super().handle(link, kind, event)
        self.die()


class Trials:
    """Starts trials until the load ends, and then reads their channels back."""

    def __init__(self, addresses, prefix, record, random):
        self.addresses, self.prefix, self.record, self.random = addresses, prefix, record, random
        self.serials, self.deliveries, self.finished = itertools.count(), Deliveries(), []

    async def prepare(self):
        self.record.write("trials")
        self.cluster = await describe(self.addresses)
        self.clients = [self.client(name, stubborn=name == "stubborn") for name in ("first", "second", "stubborn")]
        self.operator = self.client("operator")
        await self.operator.call("admin", ("", "", ""), {"create_topic": {"name": TOPIC, **SETTINGS}}, shard=0)
        # Settings may take a second to reach every shard.
        await asyncio.sleep(1.2)

    def client(self, name, **options):
        return Client(f"{self.prefix}-{name}", self.cluster, self.deliveries, **options)

    def place(self, name):
        return TOPIC, f"{self.prefix}/{name}-{next(self.serials)}", "default"

    def place_in(self, shard, name):
        while self.operator.shard_of(*(place := self.place(name))[:2]) != shard:
            pass
        return place

    def message(self):
        return {"body": f"{self.prefix}:{next(self.serials)}".encode()}

    def send(self, client, place, message=None, **options):
        message = message or self.message()
        return client.call("send", (*place[:2], ""), message, digest=digest(message), **options)

    def finish(self, story, place, **fields):
        self.finished.append({"story": story, "channel": place[1], **fields})

    async def run(self, stop, rates):
        """`rates` has the trials, and how many of each to start a second."""

        async def repeat(trial, rate):
            while not stop.done():
                tasks.create_task(trial())
                await asyncio.sleep(self.random.expovariate(rate))

        async with asyncio.TaskGroup() as tasks:
            for trial, rate in rates:
                tasks.create_task(repeat(trial, rate))

    async def read_back(self, channel):
        """The position and digest of each of the channel's messages, or None if it could not be read."""
        stored, start = [], {}
        while True:
            page = await self.operator.call("read", (TOPIC, channel, ""), start)
            if page["outcome"] != "ok":
                return [] if page.get("code") == "NO_SUCH_CHANNEL" else None
            stored += page["messages"]
            if not page["messages"] or (last := stored[-1][0]) >= page["last"]:
                return stored
            start = {"from": wire.from_position((last[0], last[1] + 1))}

    async def settle(self):
        self.record.expect("nodes", "a healed cluster becomes whole unaided", "", await become_whole(self.addresses))
        for trial in self.finished:
            self.record.write("trial", **trial, stored=await self.read_back(trial["channel"]))
        self.record.write("end")

    # ---- The trials that need only the protocol ----

    async def copy_a_client(self):
        """Both copies use the same call numbers, for different messages or for equal ones with different salts."""
        place, original = self.place("copy"), Twin(f"{self.prefix}-twin", self.cluster, Record(os.devnull))
        first = await self.send(original, place)
        twins, shared = [original, original.copy()], self.message() if self.random.random() < 0.5 else None

        async def go_on(twin):
            # A fault often falls between the two, so that a new leader has to tell their calls apart.
            await asyncio.sleep(self.random.choice((0, self.random.uniform(0, 3))))
            count = self.random.randint(1, 4)
            sends = [self.send(twin, place, shared, salt=self.random.getrandbits(32)) for _ in range(count)]
            return await asyncio.gather(*sends)

        ours, theirs = await asyncio.gather(*map(go_on, twins))
        self.finish("copy", place, sends=[first, *ours, *theirs], told=[twin.told for twin in twins])
        for twin in twins:
            twin.die()

    def append(self, client, place, expected, **options):
        messages = [self.message() for _ in range(self.random.randint(1, 3))]
        argument = {"messages": messages, "expected_last": wire.from_position(expected)}
        notes = {"expected": expected, "digests": [digest(message) for message in messages]}
        return client.call("append", (*place[:2], ""), argument, **notes, **options)

    async def race_appends(self):
        """Three clients each append after the last position that they know. Some give up before a failover ends."""
        place, appends = self.place("race"), []

        async def race(client):
            last = (0, 0)
            for _ in range(15):
                append = await self.append(client, place, last, deadline=self.random.choice((0.2, PATIENCE)))
                appends.append(append)
                last = append.get("last", last)
                await asyncio.sleep(self.random.choice((0, 0, 0.1)))

        await asyncio.gather(*map(race, self.clients))
        self.finish("race", place, appends=appends)

    async def append_across_lives(self):
        """The name's second life reaches the `seq` at which the first one ended."""
        place = self.place("lives")
        old = await self.send(self.operator, place)
        deletion = await self.operator.call("delete", place, {"force": 1})
        if old["outcome"] == deletion["outcome"] == "ok":
            appends = [await self.append(self.random.choice(self.clients), place, old["position"])]
            await self.send(self.operator, place)
            appends += [await self.append(self.random.choice(self.clients), place, old["position"])]
            appends += [await self.append(self.random.choice(self.clients), place, (0, 0))]
            self.finish("lives", place, appends=appends)

    async def outrank(self):
        """Holders, and holders of leases, try to get out of an operator's suspension. Then one waits for its end."""
        place, duration, attempts = self.place("outrank"), self.random.uniform(3, 7), []
        deliveries = self.deliveries.watch(place)
        hold = await self.random.choice(self.clients).attach(place, 0)
        suspend = await self.operator.call("suspend", place, {"duration": int(duration * 1000)}, duration=duration)
        send = await self.send(self.operator, place)
        while hold and now() < suspend["start"] + duration:
            operation, argument = self.random.choice(
                [("resume", {}), ("resume", {}), ("suspend", {"duration": 50}), ("suspend", {"until": 1})]
            )
            client, choice = self.random.choice(self.clients), self.random.random()
            if choice < 0.2:
                lease = await client.call("lease", place, 60_000)
                attempts.append(await client.call(operation, place, argument, token=lease.get("token", wire.NEVER)))
            else:
                attempts.append(await hold.call(operation, argument))
                hold.restart()
            if choice < 0.4:
                hold = await client.attach(place, 0)
            await asyncio.sleep(self.random.uniform(0, 0.6))
        deadline = now() + PATIENCE
        while not deliveries and now() < deadline:
            await asyncio.sleep(0.1)
        afterwards = hold and await hold.call("resume")
        fields = {"attempts": attempts, "deliveries": deliveries, "afterwards": afterwards}
        self.finish("outrank", place, suspend=suspend, send=send, **fields)
        if hold:
            hold.end()
