"""The act `restores`: backups, restores and a salvage as in docs/operate/disasters.md, under a load that never stops.

Every cluster has a node on the first host, so every replaced machine and client can meet a current node.
"""

import asyncio
import dataclasses
import gc
import re
import shutil
import signal
import subprocess
import urllib.request
from argparse import Namespace
from collections.abc import Iterable
from pathlib import Path
from random import Random

from .cluster import PATIENCE, Cluster, Node, describe
from .record import Record, now
from .restore_load import TOPIC, RestoreLoad
from .web import PORT

HOSTS = 7
SUPERSEDED = 5
# How far a healthy follower is taken to be behind at most.
LAG = 2
# docs/internals/reads.md: a message is read from memory for 10 s.
CACHED = 11


@dataclasses.dataclass
class Backup:
    """It has all that its era had answered before `safe`, and nothing that was asked after `cut`."""

    name: str
    era: int
    safe: float
    cut: float


class Restores(Cluster):
    def __init__(self, options: Namespace, folder: Path, record: Record, random: Random) -> None:
        self.runnel, self.folder, self.record, self.random = options.runnel, folder, record, random
        self.load, self.era, self.shards = RestoreLoad(record, random), 0, options.shards or "8"
        self.replaced: list[Node] = []
        self.libraries: list[asyncio.Task[None]] = []
        self.nodes = self.machines([1, 2, 3], "--peers")

    def machines(self, numbers: list[int], flag: str = "--join", others: Iterable[Node] = ()) -> list[Node]:
        nodes = [Node(self, number, []) for number in numbers]
        for node in nodes:
            node.data, node.log = (self.folder / f"{kind}-{self.era}-{node.number}" for kind in ("data", "log"))
            node.options += ["--http", f"{node.host}:{PORT}", flag, ",".join(n.address for n in [*others, *nodes])]
            node.options += ["--shards", self.shards] * (flag == "--peers")
        return nodes

    async def command(self, *words: object, status: int = 0) -> str:
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = await asyncio.create_subprocess_exec(self.runnel, *map(str, words), **pipes)
        output, errors = await process.communicate()
        if process.returncode != status:
            raise RuntimeError(f"{words} ended with status {process.returncode}: {(output + errors).decode()}")
        return output.decode()

    async def whole(self) -> bool:
        return len(self.nodes) == 1 or await super().whole()

    async def suffer(self) -> None:
        await self.start_nodes(self.nodes)
        await self.init()
        await self.whole()
        await self.command("topic", "create", TOPIC, "--idle", "never", "--history", "forever", "-s", self.addresses[0])
        self.record.write("era", era=0, source=None)
        await self.load.start()
        await self.start_libraries()
        await self.disturb(damage=True)
        first = await self.back_up_killed()
        await self.restore(first, [1, 4, 5, 6, 7], "frozen")
        await self.disturb(damage=True)
        of_five = await self.back_up_killed()
        await self.restore(first, [1, 2, 4], "killed")
        await self.disturb(damage=False)
        await self.restore(await self.back_up_snapshot(), [1], "running")
        await self.disturb(damage=False)
        await self.restore(of_five, [1, 3, 5], "killed")
        await self.disturb(damage=False)
        before_salvage = await self.back_up_killed()
        await self.salvage()
        await self.disturb(damage=True)
        await self.restore(await self.back_up_killed(), [1, 2, 6], self.random.choice(("frozen", "running")))
        await self.disturb(damage=True)
        await self.restore(before_salvage, [1, 3, 7], "running")
        await self.disturb(damage=False)
        await self.load.stop()
        await self.load.read_back(self.era)
        self.record.write("end")

    async def start_nodes(self, nodes: list[Node]) -> None:
        # A connection that was made to the host's former node must be over.
        await asyncio.sleep(0.6)
        for node in nodes:
            self.load.web.era_of_host[node.host] = self.era
            node.start()
        self.load.web.hosts[:] = [node.host for node in self.nodes]

    async def start_libraries(self) -> None:
        """The client that is given the cluster's id is also given the addresses of all replaced machines."""
        cluster = f"{(await describe(self.addresses))['id']:016x}"
        self.load.era_of_cluster[cluster] = self.era
        everywhere = [Node(self, number, []).address for number in range(HOSTS, 0, -1)]
        for addresses, knows_id in ((self.addresses, False), (everywhere, True)):
            self.libraries.append(self.load.spawn(self.load.use_library(addresses, cluster, knows_id)))

    async def disturb(self, damage: bool) -> None:
        """Three faults, and then the old offsets are tried, and everything is read back."""
        start, old_messages = now(), next(self.load.numbers) + 2000
        faults = [self.kill, self.pause, self.kill_all]
        if len(self.nodes) > 1:
            faults += [self.terminate, self.isolate, self.partition, self.mute, self.deafen, self.wipe]
        faults = self.random.sample(faults, 3)
        if len(self.nodes) > 1 and self.replaced:
            faults.insert(self.random.randrange(3), self.put_back_a_replaced_disk)
        for fault in faults:
            await fault(self.random.choice(self.nodes))
            self.drop([])
            self.record.write("fault", name=fault.__name__)
            await self.whole()
            await asyncio.sleep(1)
        await self.load.revisit(self.era)
        await asyncio.sleep(start + CACHED + 4 - now())
        victim = self.random.choice(self.nodes)
        flips = await asyncio.to_thread(self.damage_messages, victim, old_messages) if damage else 0
        await self.load.read_back(self.era)
        repairs = await asyncio.to_thread(self.repaired_messages, victim)
        self.record.write("damage", flips=flips, repairs=repairs)
        names = ", ".join(fault.__name__ for fault in faults)
        print(
            f"  era {self.era}, {len(self.nodes)} nodes: {names}; {flips} bits flipped, {repairs} repairs", flush=True
        )

    def damage_messages(self, node: Node, before: int) -> int:
        """Flips a bit in the bodies of some messages that are too old to be in memory, under the running node."""
        flips = 0
        for path in node.files("log/*"):
            with open(path, "r+b") as file:
                bodies = [it.end() for it in re.finditer(rb'"m(\d+)-[0-9a-f]{40}', file.read()) if int(it[1]) < before]
                for offset in self.random.sample(bodies, min(len(bodies), 20)):
                    file.seek(offset - 1)
                    byte = file.read(1)[0] ^ 1
                    file.seek(offset - 1)
                    flips += file.write(bytes([byte]))
        return flips

    @staticmethod
    def repaired_messages(node: Node) -> int:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{node.host}:{PORT}/metrics", timeout=PATIENCE) as answer:
            return int(re.search(rb"^runnel_repaired_messages_total\S* (\d+)", answer.read(), re.M)[1])

    async def stops_as_superseded(self, node: Node) -> None:
        deadline = now() + PATIENCE
        while node.process.poll() is None and now() < deadline:
            await asyncio.sleep(0.05)
        ending = [node.process.poll(), (node.data / "superseded").exists(), bool(node.files("log/*"))]
        self.record.expect(
            "15", "a replaced machine stops with status 5, and keeps its data", [SUPERSEDED, True, True], ending
        )
        node.process.kill()
        node.process.wait()

    async def put_back_a_replaced_disk(self, _: Node) -> None:
        """A current node's address is taken by a replaced disk, and the balancer goes on sending requests there."""
        pairs = [(old, node) for old in self.replaced for node in self.nodes if old.host == node.host]
        old, node = self.random.choice([(old, node) for old, node in pairs if not (old.data / "superseded").exists()])
        node.stop()
        old.options = ["--http", f"{old.host}:{PORT}", "--join", ",".join(self.addresses)]
        old.start()
        await self.stops_as_superseded(old)
        node.start()

    async def back_up(self, copies: list[Path], safe: float, cut: float) -> Backup:
        """The cluster goes on for a while, so that a restore has something to undo."""
        # One node's snapshot may lack what the others have acknowledged, and the command must say so.
        may_be_behind = 2 * len(copies) < len(self.nodes)
        output = await self.command("backup", "--to", self.folder / "archive", *copies, status=int(may_be_behind))
        for copy in copies:
            shutil.rmtree(copy)
        await self.whole()
        await asyncio.sleep(4)
        return Backup(output.split()[1], self.era, safe, cut)

    async def copy(self, node: Node) -> Path:
        return await asyncio.to_thread(shutil.copytree, node.data, self.folder / f"copy-{node.number}")

    async def back_up_killed(self) -> Backup:
        for node in self.nodes:
            node.process.send_signal(signal.SIGSTOP)
        for node in self.nodes:
            node.stop()
        copies = [await self.copy(node) for node in self.nodes]
        # By now every answer that the nodes gave has been read.
        await asyncio.sleep(0.5)
        stopped = now()
        for node in self.nodes:
            node.start()
        return await self.back_up(copies, stopped, stopped)

    async def back_up_snapshot(self) -> Backup:
        node, safe = self.random.choice(self.nodes), now() - LAG
        node.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.2)
        copy, cut = await self.copy(node), now()
        node.process.send_signal(signal.SIGCONT)
        return await self.back_up([copy], safe, cut)

    async def restore(self, backup: Backup, numbers: list[int], left_as: str) -> None:
        """The old machines that the new cluster does not use are left `killed`, `frozen` or `running`, and return."""
        old, clients = self.nodes, self.libraries
        replaced_id = max(self.load.era_of_cluster, key=self.load.era_of_cluster.__getitem__)
        spare = [node for node in old if node.number not in numbers]
        for node in old:
            if node not in spare or left_as == "killed":
                node.stop()
            elif left_as == "frozen":
                node.process.send_signal(signal.SIGSTOP)
        self.era, self.libraries, self.replaced = self.era + 1, [], self.replaced + old
        self.nodes, source = self.machines(numbers), ("--from", self.folder / "archive")
        # No clock is wrong here, so the time orders the clusters that have no backup.
        choice = ["--replace", replaced_id, "--above", "0", "--undelete", "--backup", backup.name]
        choice += ["--accept-data-loss"] * (backup.safe < backup.cut)
        plan = await self.command("restore", "plan", *source, *choice, "--nodes", ",".join(self.addresses))
        for node in self.nodes:
            await self.command(
                "restore", *source, "--plan", plan.strip(), "--address", node.address, "--data", node.data
            )
            if len(self.nodes) == 1:
                node.options = ["--http", f"{node.host}:{PORT}", "--alone"]
            node.options += ["--cluster", plan.strip()] * self.random.randrange(2)
        self.record.write("era", era=self.era, source=backup.era, safe=backup.safe, cut=backup.cut)
        self.load.births = 0
        await self.start_nodes(self.nodes)
        await asyncio.sleep(self.random.uniform(0, 2))
        for node in spare:
            node.start() if left_as == "killed" else node.process.send_signal(signal.SIGCONT)
        await self.start_libraries()
        for node in spare:
            await self.stops_as_superseded(node)
        await self.whole()
        _, running = await asyncio.wait(clients, timeout=PATIENCE)
        self.record.expect("15", "a client of a replaced cluster ends with WRONG_CLUSTER", 0, len(running))

    async def salvage(self) -> None:
        """The survivor is cut off first, so that acknowledged messages really are lost."""
        (survivor, *lost), view, safe = self.nodes, await describe(self.addresses), now() - LAG
        self.separate([survivor], self.others(survivor))
        await asyncio.sleep(4)
        for node in lost:
            node.stop()
        self.drop([])
        await asyncio.sleep(2)
        self.era, self.nodes, self.replaced, cluster = (
            self.era + 1,
            [survivor],
            self.replaced + lost,
            f"{view['id']:016x}",
        )
        self.load.web.era_of_host[survivor.host] = self.load.era_of_cluster[cluster] = self.era
        self.load.web.hosts[:], self.load.births = [survivor.host], 0
        ids = ",".join(str(it["id"]) for it in view["members"] if it["address"].decode() != survivor.address)
        archive = self.folder / "archive"
        flags = ["--archive", archive] if archive.exists() else ["--ignore-backups"]
        flags += ["--accept-data-loss", cluster, "-s", survivor.address]
        await self.command("cluster", "salvage", "--lost", ids, *flags)
        self.record.write("era", era=self.era, source=self.era - 1, safe=safe, cut=now(), is_salvage=True)
        for node in lost:
            node.start()
        for node in lost:
            await self.stops_as_superseded(node)
        self.nodes += self.machines([2, 4], others=[survivor])
        await self.start_nodes(self.nodes[1:])
        await self.command("cluster", "wait", "--timeout", f"{PATIENCE}s", "-s", ",".join(self.addresses))
        await self.whole()


async def run(options: Namespace, folder: Path) -> None:
    # A full collection would stall every client for seconds late in the run.
    gc.disable()
    record = Record(folder / "restores.jsonl")
    cluster = Restores(options, folder, record, Random(options.seed))
    try:
        await cluster.suffer()
    finally:
        for task in cluster.load.tasks:
            task.cancel()
        for node in cluster.nodes + cluster.replaced:
            if node.process:
                node.process.kill()
        if cluster.load.tasks:
            await asyncio.wait(cluster.load.tasks, timeout=PATIENCE)
        record.file.flush()
