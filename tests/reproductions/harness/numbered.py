"""Channels with one writer each, so that each position has one right body, and a tally of the rules that judge them."""
import asyncio, collections, hashlib, json, random

import runnel
from callers import events_of, request
from verdict import say

# Longer than all of a run's faults together, so that every call has a known outcome.
TIMEOUT = 240
counts: collections.Counter[str] = collections.Counter()
violations: collections.Counter[str] = collections.Counter()
is_over = asyncio.Event()


def check(rule: str, holds: bool, evidence: object) -> None:
    counts[rule] += 1
    if not holds:
        violations[rule] += 1
        if violations[rule] <= 3:
            say(f"VIOLATED: {rule}: {str(evidence)[:1500]}")


async def rest(seconds: float) -> None:
    """Sleeps, but no longer than the load lasts."""
    try:
        await asyncio.wait_for(is_over.wait(), seconds)
    except TimeoutError:
        pass


class Numbered:
    """`sent` and `commit_sent` count what has been asked for, and `acknowledged` and `committed` what has been answered."""

    def __init__(self, topic: str, name: str, sender: runnel.Client, holder: runnel.Client) -> None:
        self.topic, self.name, self.sender, self.holder = topic, name, sender, holder
        self.sent = self.acknowledged = self.delivered = self.commit_sent = self.committed = 0

    def __repr__(self) -> str:
        return f"{self.topic}/{self.name} (acknowledged {self.acknowledged}, delivered {self.delivered}, committed {self.committed})"

    def body(self, seq: int) -> bytes:
        label = f"{self.topic} {self.name} {seq}".encode()
        return (label + hashlib.shake_128(label).digest(20 + seq % 200)) * (30 if seq % 50 == 0 else 1)

    async def send(self, pause: float) -> None:
        """Pipelines sends and appends. After a refusal it sends the same bodies again."""
        while not is_over.is_set():
            calls, seq = {}, self.acknowledged
            for _ in range(random.randint(1, 30)):
                bodies = [self.body(seq + n) for n in range(1, random.choice([2] * 9 + [3, 12]))]
                seq += len(bodies)
                calls[seq] = (self.sender.append(self.name, bodies, topic=self.topic) if bodies[1:] else
                              self.sender.send(self.name, bodies[0], topic=self.topic))
            self.sent = max(self.sent, seq)
            for seq, call in calls.items():
                try:
                    answer = await call
                except runnel.Refused as error:
                    counts[f"sends refused with {error.code.name}"] += 1
                else:
                    check("B3 C8 C10 C13 the nth message has position n", getattr(answer, "end", answer).seq == seq, (self, seq, answer))
                    self.acknowledged = seq
            await rest(random.uniform(0, pause))

    async def take(self, hold: runnel.Hold, message: runnel.Message, awaits_commit: bool) -> None:
        seq = message.position.seq
        is_right = self.committed < seq <= self.delivered + 1 and message.body == self.body(seq)
        check("B4 C9 a delivery is right, and skips nothing", is_right, (self, seq))
        self.delivered = self.commit_sent = max(self.delivered, seq)
        commit = hold.commit(message)
        if awaits_commit:
            await commit
            self.committed = max(self.committed, seq)

    async def hold(self, until: int = 0) -> None:
        async with self.holder.attach(self.name, topic=self.topic) as hold:
            async for message in hold:
                await self.take(hold, message, message.position.seq == until or message.position.seq % 100 == 0)
                if message.position.seq == until:
                    return

    async def lag(self) -> None:
        """Reads a part of the backlog now and then, so that read and unread messages share their segments."""
        while not is_over.is_set():
            if self.acknowledged > self.committed:
                await self.hold(random.randint(self.committed + 1, self.acknowledged))
            await rest(random.uniform(2, 25))

    async def replay(self, client: runnel.Client, first: int, last: int, rule: str) -> None:
        seq = first
        try:
            life = (await client.inspect(self.name, topic=self.topic)).last.life if first <= last else 0
            while seq <= last:
                page = await client.read(self.name, runnel.Position(life, seq), topic=self.topic)
                right = [(n, self.body(n)) for n in range(seq, seq + max(1, len(page.messages)))]
                if [(it.position.seq, it.body) for it in page.messages] != right:
                    break
                seq += len(right)
            check(rule, seq > last, (self, first, seq, last))
        except runnel.Refused as error:
            check(rule, False, (self, first, seq, last, error))


class HttpStream:
    """A producer posts 1, 2, 3 through any node, and a reader of server-sent events must get just those."""

    def __init__(self, name: str, node_ips: list[str]) -> None:
        self.path, self.node_ips, self.written, self.read = f"/v1/stream/{name}", node_ips, 0, 0

    def route(self) -> tuple[int, str]:
        return random.choice([2, 3, 4]), random.choice(self.node_ips)

    async def insist(self, method: str, body: bytes, headers: dict[str, object]) -> None:
        while True:
            try:
                await request(*self.route(), method, self.path, body, {"Content-Type": "application/json"} | headers, 3)
                return
            except runnel.Error as error:
                if isinstance(error, runnel.Refused) and error.code.name not in ("UNAVAILABLE", "OVERLOADED"):
                    raise
                await asyncio.sleep(0.1)

    async def write(self) -> None:
        await self.insist("PUT", b"", {})
        while not is_over.is_set():
            await self.insist("POST", b"%d" % (self.written + 1), {"Producer-Id": "p", "Producer-Epoch": 0, "Producer-Seq": self.written})
            self.written += 1
            await rest(random.uniform(0, 0.3))

    async def follow(self) -> None:
        offset = "-1"
        while True:
            async for event in events_of(*self.route(), f"{self.path}?offset={offset}&live=sse&await_creation"):
                if event.get("event") == "data":
                    for number in json.loads(event["data"]):
                        check("an HTTP reader gets each message once and in order", number == self.read + 1, (self.path, self.read, number))
                        self.read = number
                    offset = event["id"]
            await asyncio.sleep(0.1)
