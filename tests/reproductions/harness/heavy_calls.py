"""Each kind of native call at its documented limits, as one subject makes it on channels of its own.

A kind is a function that makes one round of calls. docs/internals/memory.md lists the budget that counts each.
"""

import collections
import itertools
import random
from collections.abc import Callable

from wire import Native, frame

from runnel.wire import runnel_pb2 as pb

PREFIX = b"alice/"
# The first topic has one group, and the second 32. A third, `brief`, keeps nothing, so that the disks do not fill.
TOPICS = (b"chat", b"wide")
NAMES, BATCH = {b"chat": 600_000, b"wide": 30_000}, 4_000
NEVER = 2**64 - 1


def name(number: int) -> bytes:
    return PREFIX + b"%0249d" % (number * 0x9E3779B97F4A7C15**12 % 10**249)


class Caller:
    """One client, with a connection to each node and every shard open at its leader."""

    def __init__(self, access: str, chance: random.Random, outcomes: collections.Counter) -> None:
        self.access, self.chance, self.outcomes = access, chance, outcomes
        self.router = Native(1, access)
        self.nodes = {node: Native(node, access) for node in set(self.router.leaders.values())}
        self.shards = [shard for _, shard in self.router.ranges]
        for shard in self.shards:
            self.at(shard).open(shard)

    def at(self, shard: int) -> Native:
        return self.nodes[self.router.leaders[shard]]

    def on(self, topic: bytes, channel: bytes, **kind) -> pb.Call:
        return pb.Call(shard=self.router.shard_of(topic, channel), topic=topic, channel=channel, **kind)

    def on_many(self, count: int = BATCH, **kind) -> list[pb.Call]:
        topic = self.chance.choice(TOPICS)
        group = b"default" if topic == b"chat" else b"g%d" % self.chance.randrange(32)
        numbers = self.chance.sample(range(NAMES[topic]), count)
        return [self.on(topic, name(number), group=group, **kind) for number in numbers]

    def post(self, calls: list[pb.Call]) -> None:
        """Writes the calls to their nodes, which then work on them side by side."""
        requests = collections.defaultdict(list)
        for call in calls:
            client = self.at(call.shard)
            client.number += 1
            call.number, call.awaited = client.number, len(requests[client])
            requests[client].append(pb.Request(call=call))
        for client, them in requests.items():
            size = max(1, (3 << 20) // max(it.ByteSize() for it in them))
            client.socket.sendall(b"".join(frame(them[at : at + size]) for at in range(0, len(them), size)))

    def ask(self, calls: list[pb.Call]) -> list[pb.Answer]:
        self.post(calls)
        answers = {}
        for call in calls:
            client = self.at(call.shard)
            while (client, call.number) not in answers:
                answer = client.until("answer").answer
                answers[client, answer.number] = answer
                refusal = answer.HasField("refused") and pb.Code.Name(answer.refused.code)
                self.outcomes[refusal or answer.WhichOneof("kind")] += 1
        return [answers[self.at(call.shard), call.number] for call in calls]

    def then(self, calls: list[pb.Call], **kind) -> None:
        """Makes calls that give holds, and then another call for each hold."""
        holds = [(it, answer.held.token) for it, answer in zip(calls, self.ask(calls), strict=True)]
        self.ask([self.on(it.topic, it.channel, group=it.group, token=token, **kind) for it, token in holds])


def tiny_sends(caller: Caller) -> None:
    caller.ask(caller.on_many(send=pb.Send(body=b"hi")))


def large_sends(caller: Caller, topic: bytes = b"brief") -> None:
    headers = [pb.Header(name=f"h{number}", value=b"v" * 100) for number in range(64)]
    send = pb.Send(body=bytes((1 << 20) - 8_192), headers=headers)
    caller.ask([caller.on(topic, PREFIX + b"large/%d" % number, send=send) for number in range(16)])


def long_appends(caller: Caller) -> None:
    append = pb.Append(messages=[pb.Send(body=b"x" * 100)] * 10_000)
    caller.ask([caller.on(b"chat", PREFIX + b"long/%d" % number, append=append) for number in range(8)])


def many_producers(caller: Caller) -> None:
    channel = name(caller.chance.randrange(NAMES[b"chat"]))
    appends = (pb.Append(producer=pb.Producer(id=b"%0255d" % number)) for number in range(1_024))
    caller.ask([caller.on(b"chat", channel, append=append) for append in appends])


def holds(caller: Caller) -> None:
    caller.ask(caller.on_many(attach=pb.Attach(window=16 << 20)))


def backlogs(caller: Caller) -> None:
    """Attaches to the large and the long channels, and takes all that comes."""
    channels = [PREFIX + b"%s/%d" % it for it in itertools.product((b"large", b"long"), range(8))]
    caller.ask([caller.on(b"chat", channel, attach=pb.Attach(window=16 << 20)) for channel in channels])


def suspensions(caller: Caller) -> None:
    caller.then(caller.on_many(lease=3_600_000), suspend=pb.Suspend(until=NEVER))
    caller.ask(caller.on_many(resume=pb.Empty()))


def failures(caller: Caller) -> None:
    caller.then(caller.on_many(attach=pb.Attach(window=1)), fail=pb.Fail(reason=b"r" * 256))


def deletions(caller: Caller) -> None:
    caller.ask(caller.on_many(delete=pb.Delete(force=True)))


def follows(caller: Caller) -> None:
    follow = pb.Follow(at_end=pb.Empty(), wait=30_000, await_creation=True, window=16 << 20)
    caller.post(caller.on_many(follow=follow))
    caller.ask(caller.on_many(100, inspect=pb.Empty()))


def inspects(caller: Caller) -> None:
    caller.ask(caller.on_many(inspect=pb.Empty()))


def replays(caller: Caller) -> None:
    channels = [PREFIX + b"%s/%d" % it for it in itertools.product((b"large", b"long"), range(8))]
    caller.ask([caller.on(b"chat", channel, read=pb.Read(), timeout=10_000) for channel in channels * 16])


def small_reads(caller: Caller) -> None:
    caller.ask(caller.on_many(read=pb.Read(last=1), timeout=10_000))


def listings(caller: Caller) -> None:
    def listing(shard: int) -> pb.Call:
        after, unread = name(caller.chance.randrange(NAMES[b"chat"])), caller.chance.random() < 0.5
        page = pb.List(prefix=PREFIX, after=after, unread=unread)
        return pb.Call(shard=shard, topic=b"chat", list=page, timeout=10_000)

    caller.ask([listing(shard) for shard in caller.shards * 16])


def pools(caller: Caller) -> None:
    """Joins as many pools as a shard has, whose prefixes overlap, and answers no offer."""
    prefixes = [
        name(caller.chance.randrange(NAMES[b"chat"]))[: len(PREFIX) + number % 4] for number in range(256)
    ]
    joins = [pb.Join(member=number + 1, prefix=prefix, room=8) for number, prefix in enumerate(prefixes)]
    caller.ask([pb.Call(shard=shard, topic=b"chat", join=join) for shard in caller.shards for join in joins])


def sessions(caller: Caller) -> None:
    Caller(caller.access, caller.chance, caller.outcomes)
    caller.outcomes["clients"] += 1


KINDS: list[Callable[[Caller], None]] = [
    *(tiny_sends, large_sends, long_appends, many_producers),
    *(holds, backlogs, suspensions, failures, deletions, pools, sessions),
    *(follows, inspects, replays, small_reads, listings),
]
