"""Users are purged and erased among streaming answers while faults overlap. They must leave every file, and nothing else may."""
# SEED, NODES, SECONDS_OF_FAULTS, GAP and KEEP are as in overlapping_faults.py.
# With UPGRADE_FROM=PATH that earlier build takes the load first, and is then killed on all nodes.
import asyncio, collections, hashlib, itertools, logging, math, os, random, shutil, time

import cluster as harness
import runnel
from callers import client_at
from links import Links
from machine import Machine
from nemesis import USUAL, PowerNemesis
from probes import connect
from replicas import end_and_compare
from searching import contents
from verdict import judge, require, say
from volatile_disk import VolatileDisk

SEED, NODES, SECONDS = (int(os.environ.get(name, value)) for name, value in [("SEED", 1), ("NODES", 3), ("SECONDS_OF_FAULTS", 80)])
FAULTS = {name: USUAL[name] for name in ("kill", "terminate", "freeze", "kill_all", "isolate", "cut_one_link", "hang_syncs")}
FAULTS |= {"lose_disk": 1, "lose_unsynced": 5, "kill_in_a_sync": 2}
HISTORIES = {"kept": math.inf, "brief": 2}
# Longer than all faults together, so that every call has a known outcome.
TIMEOUT = SECONDS + 90
counts: collections.Counter[str] = collections.Counter()
violations: list[str] = []
is_over = asyncio.Event()


def check(rule: str, holds: bool, evidence: object) -> None:
    counts[rule] += 1
    if not holds:
        violations.append(rule)
        if violations.count(rule) <= 3:
            say(f"VIOLATED: {rule}: {evidence}")


class Stream:
    """A channel with one sender and one holder, so that each position has one right body."""

    def __init__(self, topic: str, name: str, sender: runnel.Client, holder: runnel.Client) -> None:
        self.topic, self.name, self.sender, self.holder = topic, name, sender, holder
        self.acknowledged = self.delivered = self.committed = 0

    def body(self, seq: int) -> bytes:
        label = f"{self.topic}-body {self.name} {seq}".encode()
        return (label + hashlib.shake_128(label).digest(20 + seq % 200)) * (100 if seq % 25 == 0 else 1)

    async def send(self) -> None:
        while not is_over.is_set():
            seqs = range(self.acknowledged + 1, self.acknowledged + random.randint(2, 40))
            sends = [self.sender.send(self.name, self.body(seq), topic=self.topic, timeout=TIMEOUT) for seq in seqs]
            for seq, outcome in zip(seqs, await asyncio.gather(*sends, return_exceptions=True)):
                if not isinstance(outcome, runnel.Refused):
                    check("B3 the nth send has position n", getattr(outcome, "seq", None) == seq, (self.name, seq, outcome))
                    self.acknowledged = seq
            await asyncio.sleep(random.uniform(0, 0.4))

    async def hold(self) -> None:
        async with self.holder.attach(self.name, topic=self.topic, timeout=TIMEOUT) as hold:
            async for message in hold:
                seq = message.position.seq
                is_right = self.committed < seq <= self.delivered + 1 and message.body == self.body(seq)
                check("B4 a delivery is right, and skips nothing", is_right, (self.name, self.committed, self.delivered, seq))
                self.delivered = max(self.delivered, seq)
                commit = hold.commit(message, timeout=TIMEOUT)
                if seq % 100 == 0:
                    await commit
                    self.committed = seq

    async def replay(self, client: runnel.Client) -> None:
        owed, bodies, start = self.acknowledged, [], None
        while len(bodies) < owed:
            page = await client.read(self.name, start, topic=self.topic, timeout=TIMEOUT)
            bodies += [message.body for message in page.messages]
            if (start := page.next_start) is None:
                break
        is_whole = len(bodies) >= owed and all(body == self.body(seq) for seq, body in enumerate(bodies, 1))
        check("B2 a replay has every acknowledged message", is_whole, (self.name, owed, len(bodies)))

    async def inspect(self, client: runnel.Client) -> None:
        info = await client.inspect(self.name, topic=self.topic, timeout=TIMEOUT)
        ends = {self.acknowledged, self.delivered, info.last.seq, info.groups["default"].committed.seq}
        check("all is delivered and committed", len(ends) == 1, (self.acknowledged, self.delivered, info))


class Users:
    """Each user's id is in the names, the bodies and the headers of their channels."""

    def __init__(self, cluster: harness.Cluster, client: runnel.Client) -> None:
        self.cluster, self.client, self.numbers = cluster, client, itertools.count()
        self.purged: list[str] = []
        self.erased: list[str] = []

    def places(self, user: str) -> list[tuple[str, str]]:
        return [(topic, f"{user}/{number}") for topic in HISTORIES for number in range(3)]

    async def traces(self, users: list[str]) -> list[str]:
        files = contents(*map(self.cluster.data, self.cluster.ids))
        found = (f"{path}:{user}" for path, content in files for user in users if user.encode() in content)
        return await asyncio.to_thread(sorted, found)

    async def add(self) -> str:
        user = f"CANARY{next(self.numbers):05}"
        for _, (topic, name) in itertools.product(range(2), self.places(user)):
            try:
                await self.client.send(name, user * random.choice([1, 20, 900]), headers={"user": user}, topic=topic, timeout=TIMEOUT)
            except runnel.Refused:
                counts["refused sends"] += 1
        return user

    async def keep_purging(self) -> None:
        while not is_over.is_set():
            user = await self.add()
            await asyncio.sleep(random.choice([0, 2, 12]))
            while (await asyncio.to_thread(self.cluster.cli, "channel", "purge", f"{user}/", "--force")).returncode:
                await asyncio.sleep(0.3)
            for topic, name in self.places(user):
                info = await self.client.inspect(name, topic=topic, timeout=TIMEOUT)
                check("a purge leaves no channel", not info.exists, info)
            self.purged.append(user)

    async def erase(self) -> bool:
        users = list(self.purged)
        result = await asyncio.to_thread(self.cluster.cli, "cluster", "erase", "--timeout", "90s")
        say(f"Erasing {len(users)} users ended with {result.returncode}.", result.stderr[-300:] if result.returncode else "")
        if users and not result.returncode:
            self.erased, traces = users, await self.traces(users)
            check("an erased user is in no file", not traces, traces[:5])
        return not result.returncode

    async def keep_erasing(self) -> None:
        while not is_over.is_set():
            await self.erase()
            await asyncio.sleep(random.uniform(0.3, 4))


async def keep_replaying(streams: list[Stream], client: runnel.Client) -> None:
    while not is_over.is_set():
        await random.choice(streams).replay(client)
        await asyncio.sleep(0.2)


async def ballast(client: runnel.Client) -> None:
    """A flood makes nodes reclaim and recycle segments. In a lull so much of a segment survives that a pass zeroes it in place."""
    body = b"".join(b"ballast-body" + os.urandom(988) for _ in range(60))
    while not is_over.is_set():
        sends = [client.send(f"ballast{random.randrange(97)}", body, topic="ballast", timeout=2) for _ in range(8)]
        is_flood = time.monotonic() % 30 < 10
        await asyncio.gather(asyncio.sleep(0.05 if is_flood else 2), *sends, return_exceptions=True)


async def erase_on_schedule(users: Users, brief: Stream) -> None:
    await asyncio.to_thread(users.cluster.cli, "cluster", "set", "--erase-within", "20s", check=True)
    await brief.sender.send(brief.name, brief.body(brief.acknowledged + 1), topic=brief.topic)
    user = await users.add()
    await asyncio.to_thread(users.cluster.cli, "channel", "purge", f"{user}/", "--force", check=True)
    await asyncio.sleep(20 + 1.25 * HISTORIES[brief.topic])
    traces = await users.traces([user, f"{brief.topic}-body", "ballast-body"])
    check("what has died leaves within erase_within", not traces, traces[:5])


async def upgrade(cluster: harness.Cluster, users: Users, build: str) -> None:
    for _ in range(10):
        user = await users.add()
        await asyncio.sleep(2)
        for topic, name in users.places(user):
            await users.client.delete(name, topic=topic, force=True)
        users.purged.append(user)
    cluster.kill(*cluster.ids)
    harness.BIN = build
    await asyncio.to_thread(cluster.found)


async def main() -> None:
    build, harness.BIN = harness.BIN, os.environ.get("UPGRADE_FROM", harness.BIN)
    links, machines = Links(), {node: Machine() for node in range(1, NODES + 1)}
    cluster = harness.Cluster(NODES, shards=6, disk_mib=4000, start=False)
    disks = {node: VolatileDisk(cluster.disk(node)) for node in cluster.ids}
    cluster.env = lambda node: disks[node].env(machines[node].env) | {"RUNNEL_CACHE_BYTES": "32KiB"}
    cluster.found()
    client, _ = await connect(cluster)
    for topic, history in HISTORIES.items():
        await client.admin.create_topic(topic, idle=math.inf, history=history)
    await client.admin.create_topic("ballast", groups=[], idle=5, history=1)
    await asyncio.sleep(1.2)
    clients, users = [client_at(host, cluster.servers) for host in (2, 3, 4)], Users(cluster, client)
    streams = [Stream(topic, f"answer{n}", *random.sample(clients, 2)) for topic in HISTORIES for n in range(10)]
    kept = [it for it in streams if it.topic == "kept"]
    require(await users.traces([await users.add()]), "A living user is in no file, so a search proves nothing.")
    holds = [asyncio.create_task(it.hold()) for it in streams]
    load = asyncio.gather(ballast(client), *[it.send() for it in streams])
    await (upgrade(cluster, users, build) if build != harness.BIN else asyncio.sleep(3))
    operations = asyncio.gather(keep_replaying(kept, client), users.keep_erasing(), *[users.keep_purging() for _ in range(6)])
    nemesis = PowerNemesis(cluster, links, machines, SEED, FAULTS)
    nemesis.volatile_disks = disks
    await nemesis.run(SECONDS, float(os.environ.get("GAP", 4)), scale=0.4)
    is_over.set()
    await asyncio.gather(load, operations)
    check("a healed cluster erases", await users.erase(), "")

    # An erasure must outlast a loss of power. Each node then stops in turn, so that other replicas have to answer.
    nemesis.supervisor.cancel()
    cluster.kill(*cluster.ids)
    await asyncio.gather(*[asyncio.to_thread(disk.lose_unsynced, False) for disk in disks.values()])
    traces = await users.traces(users.erased)
    check("a loss of power brings no erased user back", not traces, traces[:5])
    await asyncio.to_thread(cluster.found)
    for node in cluster.ids:
        cluster.kill(node)
        await asyncio.gather(*[it.replay(client) for it in kept], *[it.inspect(client) for it in streams])
        cluster.start(node)
        check("the cluster comes to rest", await asyncio.to_thread(cluster.comes_to_rest), cluster.log(node, 3))
        # A repair would hide from clients that a pass had overwritten living messages.
        damage = [line for line in cluster.log(node, 10**6).splitlines() if "damage" in line.lower()]
        check("no node finds damage", not damage, damage[:3])
    await erase_on_schedule(users, streams[-1])
    end_and_compare(cluster)
    for rule, count in counts.items():
        print(f"    {count:>7} {rule}")
    if violations or cluster.crashes:
        if keep := os.environ.get("KEEP"):
            shutil.copytree(cluster.root, f"{keep}/seed{SEED}", ignore=shutil.ignore_patterns("d[0-9]"), dirs_exist_ok=True)
        for began, span, words in nemesis.history:
            print(f"    {time.monotonic() - began:.1f} s ago, for {span:.1f} s: {words}")
    judge(not violations, f"Violated: {dict(collections.Counter(violations))}." if violations else
          f"{len(users.erased)} users left every file and {sum(it.acknowledged for it in streams)} messages were right, "
          f"through {len(nemesis.faults)} faults.")

logging.disable(logging.ERROR)
try:
    asyncio.run(main())
except runnel.Error as error:
    judge(False, f"A call failed: {error!r}. Violated before that: {dict(collections.Counter(violations))}.")
