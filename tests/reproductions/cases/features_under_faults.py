"""Splits, online backups, quotas, erasure and reclaiming all run beside streams and unread backlogs, while faults overlap."""
# SEED, NODES, SECONDS_OF_FAULTS, GAP and KEEP are as in overlapping_faults.py. SHARDS is how many there are in the end at most.
# BALLAST is how many large messages go out every 50 ms. With 30 a log is busy, so it writes no filler and merges take turns.
import asyncio, collections, dataclasses, itertools, logging, math, os, random, shutil, subprocess, time
from collections.abc import Callable

import runnel
from callers import client_at
from cluster import BIN, Cluster, ip, sh
from links import Links
from machine import Machine
from nemesis import USUAL, PowerNemesis
from numbered import TIMEOUT, HttpStream, Numbered, check, counts, is_over, rest, violations
from replicas import end_and_compare
from searching import files_with
from verdict import judge, require, say
from volatile_disk import VolatileDisk

SEED, NODES, SECONDS, SHARDS, BALLAST = (int(os.environ.get(name, value)) for name, value in [
    ("SEED", 1), ("NODES", 4), ("SECONDS_OF_FAULTS", 60), ("SHARDS", 24), ("BALLAST", 6)])
FAULTS = {name: USUAL[name] for name in ("kill", "terminate", "freeze", "kill_all", "isolate", "cut_one_link", "hide_from_clients",
                                         "lose_packets", "slow_syncs", "hang_syncs", "drain")}
FAULTS |= {"lose_disk": 1, "lose_unsynced": 3, "kill_in_a_sync": 1}
COPY = "127.0.0.1:22500"
QUOTA_BYTES, HOARDED_BYTES, BUSY_BYTES = 2 << 20, 16 << 10, 16 << 20


@dataclasses.dataclass
class Backup:
    """For each channel, the last message and the commit that had been answered before it, and asked for by its end."""

    name: str
    least: list[tuple[int, int]]
    most: list[tuple[int, int]]


class Run:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.archive = cluster, f"{cluster.root}/archive"
        self.operator = client_at(1, cluster.servers, timeout=TIMEOUT)
        agents = [self.client(host, f"agent{host}", "--quota-stored-bytes 10GiB") for host in (2, 3, 4)]
        self.hoarder = self.client(2, "hoarder", f"--quota-stored-bytes {QUOTA_BYTES}")
        limited = self.client(3, "limited", "--quota-messages-per-second 100")

        def some(topic: str, prefix: str, count: int) -> list[Numbered]:
            return [Numbered(topic, f"{prefix}{n}", *random.sample(agents, 2)) for n in range(count)]
        self.agents, self.chain, self.jobs = agents, some("kept", "chain", 16), some("brief", "job", 30)
        self.held = some("kept", "held", 5) + some("brief", "held", 10) + [Numbered("brief", f"limited{n}", limited, agents[0]) for n in range(4)]
        self.lagging, self.unread, self.regrouped = some("brief", "lagging", 12), some("brief", "unread", 60), some("regrouped", "held", 6)
        self.channels = self.chain + self.jobs + self.held + self.lagging + self.unread + self.regrouped
        self.streams = [HttpStream(f"web{n}", list(map(ip, cluster.ids))) for n in range(6)]
        self.backups: list[Backup] = []
        self.purged: list[str] = []
        self.hoarded = 0

    def client(self, host: int, subject: str, quota: str) -> runnel.Client:
        token = sh(f"cd {self.cluster.root} && '{BIN}' token create {subject} --send --consume --topic '*' {quota}").strip()
        return client_at(host, self.cluster.servers, token=token, timeout=TIMEOUT)

    async def cli(self, *words: object) -> subprocess.CompletedProcess[str]:
        return await asyncio.to_thread(self.cluster.cli, *words)

    async def send_chain(self) -> None:
        """Each message is sent only when the one before it, in another channel, has been acknowledged."""
        for link in itertools.takewhile(lambda _: not is_over.is_set(), itertools.cycle(self.chain)):
            link.sent += 1
            link.acknowledged = (await link.sender.send(link.name, link.body(link.sent), topic=link.topic)).seq
            check("B3 C8 C10 C13 the nth message has position n", link.acknowledged == link.sent, link)

    async def work(self, client: runnel.Client) -> None:
        jobs = {it.name: it for it in self.jobs}
        async with client.join(topic="brief", prefix="job", concurrency=1) as pool:
            async for loan in pool:
                try:
                    async with loan:
                        async for message in loan:
                            await jobs[loan.channel].take(loan, message, False)
                except runnel.HoldLost:
                    counts["loans lost"] += 1

    async def ballast(self) -> None:
        """Makes the nodes reclaim and recycle their segments."""
        body, bytes_by_second = os.urandom(60_000), collections.Counter()
        while not is_over.is_set():
            sends = [self.operator.send(f"ballast{random.randrange(97)}", body, topic="ballast", timeout=2) for _ in range(BALLAST)]
            answers = await asyncio.gather(asyncio.sleep(0.05), *sends, return_exceptions=True)
            bytes_by_second[int(time.monotonic())] += len(body) * sum(isinstance(it, runnel.Position) for it in answers)
        say(f"The ballast made {sum(it > BUSY_BYTES for it in bytes_by_second.values())} seconds busy.")

    async def keep_splitting(self) -> None:
        while not is_over.is_set() and len(shards := (await self.operator.admin.describe()).shards[1:]) < SHARDS:
            await self.cli("cluster", "split", random.choice(shards).id, "--deadline", "3s")
            await rest(random.choice([0, 1, 3]))

    async def keep_listing(self) -> None:
        while not is_over.is_set():
            await self.check_listings(self.operator, [it for it in self.unread if it.acknowledged])
            kept = random.choice(self.held[:5])
            await kept.replay(self.operator, max(1, kept.acknowledged - 2000), kept.acknowledged, "B2 a replay has every acknowledged message")
            await rest(0.5)

    async def check_listings(self, client: runnel.Client, owed: list[Numbered]) -> None:
        for unread in (False, True):
            names = collections.Counter([it.name async for it in client.channels("unread", topic="brief", unread=unread)])
            wrong = [(it.name, names[it.name]) for it in owed if names[it.name] != 1]
            check("a listing gives each channel once", not wrong, (unread, wrong))

    async def keep_regrouping(self) -> None:
        """What a new group finds retained is unread again, so it must outlast the history."""
        for group in itertools.takewhile(lambda _: not is_over.is_set(), (f"late{n}" for n in itertools.count())):
            await self.operator.admin.set_topic("regrouped", add_groups=[group])
            await asyncio.sleep(1)
            found = [await self.operator.inspect(it.name, topic=it.topic) for it in self.regrouped]
            await rest(10)
            for channel, info in zip(self.regrouped, found):
                if info.exists and group in info.groups:
                    await channel.replay(self.operator, info.groups[group].committed.seq + 1, info.last.seq, "C15 a new group's backlog stays")
            await self.operator.admin.set_topic("regrouped", remove_groups=[group])
            await rest(2.5)

    async def hoard(self) -> bool:
        try:
            await self.hoarder.send(f"hoard{random.randrange(50)}", bytes(HOARDED_BYTES), topic="brief")
        except runnel.Refused as error:
            check("D8 only its quota refuses the hoarder", error.code.name == "QUOTA_EXCEEDED", error)
            return False
        self.hoarded += HOARDED_BYTES
        return True

    async def hoard_most(self) -> None:
        while self.hoarded < 0.7 * QUOTA_BYTES and not is_over.is_set():
            await asyncio.gather(self.hoard(), asyncio.sleep(0.05))

    async def check_quota(self) -> None:
        for _ in range(120):
            await asyncio.gather(self.hoard(), asyncio.sleep(0.1))
        check("stored bytes count once after splits and failovers", 0.9 < self.hoarded / QUOTA_BYTES < 1.1, self.hoarded / QUOTA_BYTES)

    async def keep_erasing(self) -> None:
        for user in itertools.takewhile(lambda _: not is_over.is_set(), (f"CANARY{n:05}" for n in itertools.count())):
            await asyncio.gather(*[self.operator.send(f"{user}/{n % 8}", user * 20, topic="kept") for n in range(160)])
            await rest(4)
            while (await self.cli("channel", "purge", f"{user}/", "--force")).returncode:
                await asyncio.sleep(0.3)
            left = [it.name async for it in self.operator.channels(user, topic="kept")]
            check("a purge leaves no channel", not left, left)
            if not (await self.cli("cluster", "erase", "--prefix", f"{user}/", "--archive", self.archive, "--timeout", "90s")).returncode:
                files = await asyncio.to_thread(files_with, user, *map(self.cluster.data, self.cluster.ids))
                check("an erased user is in no file", not files, (user, files))
                self.purged.append(user)

    async def back_up(self) -> bool:
        least = [(it.acknowledged, it.committed) for it in self.channels]
        result = await self.cli("backup", "--to", self.archive)
        if result.returncode:
            say("A backup failed:", result.stderr[-300:])
        else:
            self.backups.append(Backup(result.stdout.split()[1], least, [(it.sent, it.commit_sent) for it in self.channels]))
        return not result.returncode

    async def keep_backing_up(self) -> None:
        while not is_over.is_set():
            await self.back_up()
            await rest(random.uniform(1, 6))

    async def check_restore(self, backup: Backup) -> None:
        folder, plain = f"{self.cluster.root}/copy", {"PATH": os.environ["PATH"]}
        result = await self.cli("restore", "--from", self.archive, "--backup", backup.name, "--data", folder, "--address", COPY, "--as-copy",
                                "--undelete")
        check("a complete backup can be restored", not result.returncode, result.stderr)
        if result.returncode:
            return
        with open(f"{self.cluster.root}/log-copy", "a") as log:
            node = subprocess.Popen([BIN, "serve", "--data", folder, "--listen", COPY], stdout=log, stderr=log, env=plain)
        async with runnel.Client(COPY, tls=False, timeout=30) as client:
            lasts = {}
            for channel, least, most in zip(self.channels, backup.least, backup.most):
                info = await client.inspect(channel.name, topic=channel.topic)
                last, committed = (info.last.seq, info.groups["default"].committed.seq) if info.exists else (0, 0)
                is_between = least[0] <= last <= most[0] and least[1] <= committed <= most[1]
                check("a backup has every call that was acknowledged before it", is_between, (backup.name, least, most, info))
                await channel.replay(client, 1 if channel.topic == "kept" else committed + 1, last, "a restore has every retained message")
                lasts[channel] = last
            chain = [lasts[it] for it in self.chain]
            check("a backup is of one moment", chain == sorted(chain, reverse=True) and chain[0] - chain[-1] <= 1, (backup.name, chain))
            await self.check_listings(client, [it for it in self.unread if lasts[it]])
            back = [it.name async for it in client.channels("CANARY", topic="kept") if it.name.split("/")[0] in self.purged]
            check("a restore brings no erased user back", not back, (backup.name, back))
        node.kill()
        node.wait()
        shutil.rmtree(folder)

    async def check_archive(self) -> None:
        for backup in random.sample(self.backups[:-1], min(4, len(self.backups) - 1)):
            await self.check_restore(backup)
        result = await self.cli("backup", "prune", self.archive, "--keep-last", 1)
        check("a prune succeeds", not result.returncode, result.stderr)
        await self.check_restore(self.backups[-1])

    async def check_replicas(self) -> None:
        """Each node stops in turn, so that other replicas have to answer."""
        for node in self.cluster.ids:
            self.cluster.kill(node)
            await asyncio.gather(*[it.replay(self.operator, it.commit_sent + 1, it.acknowledged, "B12 every unread message stays")
                                   for it in self.lagging + self.unread + self.chain])
            await self.check_listings(self.operator, [it for it in self.unread if it.acknowledged])
            self.cluster.start(node)
            check("the cluster comes to rest", await asyncio.to_thread(self.cluster.comes_to_rest), self.cluster.log(node, 3))
        for node in self.cluster.ids:
            # A repair would hide from clients that one replica had lost living messages.
            damage = [line for line in self.cluster.log(node, 10**6).splitlines() if "damage" in line.lower()]
            check("no node finds damage", not damage, damage[:3])


async def eventually(rule: str, missing: Callable[[], list[object]]) -> None:
    end = time.monotonic() + 60
    while missing() and time.monotonic() < end:
        await asyncio.sleep(0.2)
    check(rule, not missing(), missing())


async def suffer(run: Run, nemesis: PowerNemesis) -> None:
    for topic, history in {"kept": math.inf, "brief": 1, "regrouped": 2}.items():
        await run.operator.admin.create_topic(topic, idle=math.inf, history=history)
    await run.operator.admin.create_topic("ballast", groups=[], idle=5, history=1)
    await asyncio.sleep(1.2)
    readers = asyncio.gather(*[it.hold() for it in run.held + run.regrouped], *[it.follow() for it in run.streams], *map(run.work, run.agents))
    load = asyncio.gather(
        run.ballast(), run.send_chain(), run.hoard_most(), *[it.write() for it in run.streams], *[it.lag() for it in run.lagging],
        *[it.send(0.5) for it in run.held + run.lagging + run.regrouped], *[it.send(15) for it in run.unread + run.jobs])
    await asyncio.sleep(4)
    operations = asyncio.gather(run.keep_splitting(), run.keep_backing_up(), run.keep_erasing(), run.keep_listing(), run.keep_regrouping())
    await nemesis.run(SECONDS, float(os.environ.get("GAP", 4)), scale=0.4)
    is_over.set()
    say("The faults are over.")
    # A holder whose next message has been lost would wait for ever.
    await asyncio.wait_for(asyncio.gather(load, operations), 120)
    for node in run.cluster.ids:
        await run.cli("node", "undrain", node)
    check("the cluster comes to rest", await asyncio.to_thread(run.cluster.comes_to_rest), (await run.cli("cluster", "status")).stdout)
    await eventually("holders and pools get everything", lambda: [it for it in run.held + run.regrouped + run.jobs if it.delivered != it.acknowledged])
    await eventually("HTTP readers get everything", lambda: [(it.path, it.read, it.written) for it in run.streams if it.read != it.written])
    check("D9 no hold ends", not readers.done(), readers)
    check("a healed cluster can be backed up", await run.back_up(), "")
    say(f"{len(run.backups)} backups have been taken.")
    await asyncio.gather(run.check_quota(), run.check_archive())
    nemesis.supervisor.cancel()
    await run.check_replicas()


async def main() -> None:
    random.seed(SEED)
    links, machines = Links(), {node: Machine() for node in range(1, NODES + 1)}
    cluster = Cluster(NODES, shards=3, disk_mib=10_000, secure=True, start=False)
    disks = {node: VolatileDisk(cluster.disk(node)) for node in cluster.ids}
    cluster.env = lambda node: disks[node].env(machines[node].env) | {"RUNNEL_CACHE_BYTES": "32KiB"}
    cluster.found()
    os.environ.update(cluster.access)
    run, nemesis, splits = Run(cluster), PowerNemesis(cluster, links, machines, SEED, FAULTS), 0
    nemesis.volatile_disks = disks
    try:
        await suffer(run, nemesis)
        splits = len((await run.operator.admin.describe()).shards) - 4
    except (runnel.Error, TimeoutError) as error:
        logging.critical("A call failed.", exc_info=error)
        check("no call fails or hangs", False, repr(error))
    for rule, count in counts.items():
        print(f"    {count:>7} {rule}")
    if violations or cluster.crashes:
        if keep := os.environ.get("KEEP"):
            shutil.copytree(cluster.root, f"{keep}/seed{SEED}", ignore=shutil.ignore_patterns("d[0-9]", "archive", "copy"), dirs_exist_ok=True)
        for began, span, words in nemesis.history:
            print(f"    {time.monotonic() - began:.1f} s ago, for {span:.1f} s: {words}")
        judge(False, f"Violated: {dict(violations)}.")
    require(splits and len(run.backups) > 1, "No split or no backup succeeded among the faults.")
    end_and_compare(cluster)
    judge(True, f"{sum(it.acknowledged for it in run.channels)} messages were right, through {len(nemesis.faults)} faults, "
                f"{splits} splits, {len(run.backups)} backups and {len(run.purged)} erasures.")

logging.disable(logging.ERROR)
asyncio.run(main())
