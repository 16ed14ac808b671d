"""The load of conversations, with intruders that aim at its channels, and with topics that are kept at their limits.

An intruder knows all that a victim knows but its access token: client ids, call numbers and the tokens of holds. Its
calls are recorded apart, so if one has an effect, the rules for that channel find something that nobody did.
"""

import bisect
import itertools

from . import credentials, wire
from .caller import Caller, code
from .record import digest, now
from .rights import CLUSTER_CALLS, HOLD_CALLS, READ_CALLS, is_granted
from .workload import TOPICS, Workload

FOR_EVER = {"idle": wire.NEVER, "history": wire.NEVER, "add_groups": ["default"]}
LIMITED = {
    "capped": {**FOR_EVER, "max_unread_bytes": 10_000},
    "crowded": {**FOR_EVER, "max_channels": 25},
    "full": {**FOR_EVER, "max_topic_unread_bytes": 25_000},
}
LIMITED_BODY = 1000
# Where callers with the right to it show that their calls are well formed. It is not judged as a channel.
GUESTS = "guests"
VISITS = 12


def grant(action, topic, **scope):
    return {"action": action, "topic": topic, **(scope or {"prefix": ""})}


# Each just misses the channel.
NEAR_MISSES = {
    "useless": lambda topic, name: credentials.NOTHING,
    "longer prefix": lambda topic, name: [
        grant("admin", topic, starts_with=name + "0"),
        grant("admin", topic, prefix=name + "/"),
    ],
    "other prefix": lambda topic, name: [grant("admin", topic, starts_with=name[1:])],
    "other channel": lambda topic, name: [grant("admin", topic, channel=name[:-1])],
    "other topic": lambda topic, name: [grant("admin", topic[:-1]), grant("admin", topic + "0")],
    "crossed": lambda topic, name: [grant("admin", GUESTS, starts_with=name), grant("admin", topic, prefix="guest/")],
    "send only": lambda topic, name: [grant("send", "*")],
    "consume only": lambda topic, name: [grant("consume", "*")],
}
# Each may read the channel, and must not hold it.
READERS = {
    "read only": [grant("read", "*")],
    "other group": [{**grant("consume", "*"), "group": "second"}],
}


def calls(topic, position):
    """Every call, by a name for it: its operation and its argument."""
    return {
        "send": ("send", {"body": credentials.CANARY}),
        "attach": ("attach", {}),
        "borrow": ("attach", {"loan": {"member": 1}}),
        "commit": ("commit", wire.from_position(position)),
        "extend": ("extend", 1000),
        "suspend": ("suspend", {"duration": 3_600_000}),
        "operator's suspend": ("suspend", {"duration": 3_600_000}),
        "operator's resume": ("resume", {}),
        **{name: (name, {}) for name in ("reattach", "resume", "fail", "detach", "read", "inspect", "list")},
        "lease": ("lease", 60_000),
        "follow": ("follow", {}),
        "holder's follow": ("follow", {}),
        "join": ("join", {"member": 1, "room": 8}),
        "delete": ("delete", {"force": True}),
        "create_topic": ("admin", {"create_topic": {"name": topic}}),
        "set_topic": ("admin", {"set_topic": {"name": topic, "history": 1000, "idle": 1000}}),
        "delete_topic": ("admin", {"delete_topic": topic}),
        **{name: ("admin", {name: 1}) for name in ("drain_node", "undrain_node", "remove_node")},
        "heal_after": ("admin", {"heal_after": 5000}),
    }


class Intruded(Workload):
    topics = TOPICS | LIMITED

    async def run(self, stop):
        await self.steady.call("admin", ("", "", ""), {"create_topic": {"name": GUESTS}}, shard=0)
        bad, misses = itertools.cycle(credentials.BAD_TOKENS), itertools.cycle(NEAR_MISSES)
        for action in (lambda: self.sneak(next(bad)), lambda: self.overreach(next(misses))):
            self.spawn(self.repeat(VISITS, action))
        for action in (self.impersonate, self.misuse_hold, self.behave, self.browse, self.watch):
            self.spawn(self.repeat(VISITS / 4, action))
        for topic, channels in (("capped", 3), ("crowded", 400), ("full", 20)):
            self.spawn(self.repeat(15, lambda topic=topic, channels=channels: self.press(topic, channels)))
        await super().run(stop)

    async def press(self, topic, channels):
        """Nobody reads these until the end."""
        place = (topic, f"{self.prefix}/limited-{self.random.randrange(channels):03}")
        message = {"body": (credentials.CANARY + self.random.randbytes(LIMITED_BODY))[:LIMITED_BODY]}
        self.used.add(place)
        await self.agents[-1].call("send", (*place, ""), message, digest=digest(message), size=LIMITED_BODY)

    def shard_of(self, topic, name):
        ranges = self.steady.ranges
        return ranges[bisect.bisect(ranges, (wire.channel_hash(topic, name), wire.NEVER)) - 1][1]

    def victim(self):
        return self.holds[self.pick("steady", "chat", "hot")]

    async def visit(self, how, token, place, names, hold=None, client=None, blind=False, prefix="", **notes):
        """Makes the named calls on a new connection to the leader. A `blind` one waits for no welcome first."""
        topic, channel = place[:2]
        known = calls(topic, hold.taken if hold else (1, 1))
        shard = 0 if known[names[0]][0] == "admin" else self.shard_of(topic, channel)
        session = self.steady.sessions[shard]
        node = session.link.node if session.is_open else self.random.choice(session.nodes)
        address = next(member["address"] for member in self.steady.cluster["members"] if member["id"] == node)
        # Far ahead of a victim's numbers, which would all count as old if its session took these.
        start, first, requests = now(), 1 << 30 if client else 1, []
        for index, name in enumerate(names):
            operation, argument = known[name]
            argument = {**argument, "prefix": prefix} if operation in ("list", "join") else argument
            call = {"shard": shard, "number": first + index, "awaited": index, operation: argument}
            call |= {"topic": topic, "channel": channel} if shard else {}
            requests.append({"call": call | ({"token": hold.token} if hold and name in HOLD_CALLS else {})})
        async with Caller() as caller:
            await caller.dial(address.decode())
            caller.greet(token, client)
            caller.send({"open": {"shard": shard, "attempt": 1}})
            if blind:
                caller.send({"status": {}}, {"cluster": {}}, *requests)
            await caller.until("opened", "closed")
            if caller.heard("opened"):
                caller.send(*requests)
                await caller.until("answer", count=len(names))
                await caller.until("fatal", patience=0.3)
        answers = {names[answer["number"] - first]: answer for answer in caller.heard("answer")}
        listed = [each["name"] for a in answers.values() for each in a.get("listing", {}).get("channels", ())]
        self.record.write(
            "visit",
            **{"how": how, "start": start, "place": (topic, channel), "prefix": prefix, **caller.summary(), **notes},
            answers={name: code(a["refused"]) if "refused" in a else "ok" for name, a in answers.items()},
            named=[name.decode() for name in listed + [offer["channel"] for offer in caller.heard("offer")]],
            session=next((opened["session"] for opened in caller.heard("opened")), None),
        )

    def denied(self, grants, place):
        """All calls for one of the two shards that these grants don't allow."""
        known, control = calls("", (0, 0)), self.random.random() < 0.3
        names = [name for name in known if (known[name][0] == "admin") == control]
        names = [name for name in names if not is_granted(grants, name, *place[:2], "")] or list(CLUSTER_CALLS)
        return self.random.sample(names, len(names))

    async def sneak(self, how):
        hold = self.victim()
        await self.visit(how, credentials.BAD_TOKENS[how](), hold.place, self.denied([], hold.place), hold, blind=True)

    async def overreach(self, how):
        hold = self.victim()
        grants = NEAR_MISSES[how](*hold.place[:2])
        names = self.denied(grants, hold.place)
        await self.visit(how, credentials.token("thief", grants), hold.place, names, hold, grants=grants)

    async def watch(self):
        """Makes every call that its right to read does not allow, and then those that it does."""
        hold, how = self.victim(), self.random.choice(list(READERS))
        token, notes = credentials.token("watcher", READERS[how]), {"grants": READERS[how]}
        await self.visit(how, token, hold.place, self.denied(READERS[how], hold.place), hold, **notes)
        await self.visit(how, token, hold.place, list(READ_CALLS), **notes)

    def neighbour(self, hold):
        """A channel of the intruder's own in the victim's shard and topic, and the right to it."""
        names = (f"guest/{number}" for number in itertools.count())
        name = next(name for name in names if self.shard_of(hold.place[0], name) == hold.session.shard)
        return (hold.place[0], name), [grant("consume", hold.place[0], prefix="guest/")]

    async def impersonate(self):
        hold = self.victim()
        place, grants = self.neighbour(hold)
        notes = {"grants": grants, "victim": hold.session.id}
        token, names = credentials.token("thief", grants), ["inspect", "reattach", "detach"]
        await self.visit("another's id", token, place, names, hold, hold.client.id, **notes)

    async def misuse_hold(self):
        """Names its own channel, with the token of another's hold."""
        hold = self.victim()
        place, grants = self.neighbour(hold)
        names = ["reattach", "commit", "suspend", "fail", "detach"]
        await self.visit("another's hold", credentials.token("thief", grants), place, names, hold, grants=grants)

    async def behave(self):
        name = f"guest/{next(self.serials)}"
        scope = self.random.choice(({"prefix": "guest/"}, {"channel": name}))
        grants = [grant(action, GUESTS, **scope) for action in self.random.choice((["send", "consume"], ["admin"]))]
        names = ["send", "read", "inspect", "attach", "operator's suspend", "operator's resume", "delete"]
        await self.visit("guest", credentials.token("guest", grants), (GUESTS, name), names, grants=grants)

    async def browse(self):
        """Lists and joins where much is unread and unheld, with the right to only some of it."""
        topic, name, _ = self.pick("abandoned")
        grants = [grant("consume", topic, **{self.random.choice(("starts_with", "channel")): name})]
        prefix, token = self.random.choice((name, name[:-1])), credentials.token("guest", grants)
        await self.visit("browser", token, (topic, name), ["list", "join"], prefix=prefix, grants=grants)
