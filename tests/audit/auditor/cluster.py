"""Real `runnel serve` processes, and the faults that they are put through, all within docs/guarantees.md.

One disk is bad at a time. Damage can lie undiscovered, so it comes after the other faults of disks, and on one node.
"""

import asyncio
import os
import shutil
import signal
import subprocess

from .link import ask_node
from .record import now

PATIENCE = 60
# Well over the 900 ms in which a rollback may go unseen.
ROLLBACK_AGE = 2.5
LEADER, LEARNER = 1, 3
CLIENTS = "127.0.0.1"


async def describe(addresses):
    while True:
        for address in addresses:
            if welcome := await ask_node(address, "welcome"):
                return welcome["cluster"]
        await asyncio.sleep(0.1)


async def describe_newest(addresses):
    welcomes = await asyncio.gather(*(ask_node(address, "welcome") for address in addresses))
    known = [welcome["cluster"] for welcome in welcomes if welcome]
    return max(known, key=lambda cluster: cluster["version"]) if known else await describe(addresses)


async def become_whole(addresses):
    """Waits until every node serves, and every shard has a leader and three voters. Returns what is amiss."""
    deadline = now() + PATIENCE
    while True:
        statuses = await asyncio.gather(*(ask_node(address, "status") for address in addresses))
        amiss = [f"{a}: {s and s.get('detail')}" for a, s in zip(addresses, statuses) if not s or s.get("state")]
        replicas = [replica for status in statuses if status for replica in status.get("replicas", ())]
        led = {r.get("shard", 0) for r in replicas if r.get("role") == LEADER and len(r.get("voters", ())) >= 3}
        amiss += [str(r) for r in replicas if r.get("role") == LEARNER or r.get("shard", 0) not in led]
        if not amiss or now() > deadline:
            return "; ".join(amiss)
        await asyncio.sleep(0.1)


class Node:
    def __init__(self, cluster, number, options):
        self.number, self.options, self.environment = number, options, {}
        self.cluster, self.host = cluster, f"127.0.0.{10 + number}"
        self.address, self.data = self.host + ":7400", cluster.folder / f"data-{number}"
        self.log, self.process = cluster.folder / f"node-{number}.log", None

    def start(self):
        command = [self.cluster.runnel, "serve", "--listen", self.address, "--data", self.data, *self.options]
        with open(self.log, "a") as log:
            # In its own session, or a paused node gets SIGHUP when the shell that started the run ends.
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            self.process = subprocess.Popen(
                command, start_new_session=True, env=os.environ | self.environment, **streams
            )

    def stop(self, how=signal.SIGKILL):
        self.cluster.record.expect("nodes", f"{self.host} does not end by itself", None, self.process.poll())
        self.process.send_signal(how)
        status, wanted = self.process.wait(PATIENCE), 0 if how == signal.SIGTERM else -how
        self.cluster.record.expect("nodes", f"{self.host} ends with the status that its signal gives", wanted, status)
        return status

    def files(self, pattern):
        return [path for path in sorted(self.data.glob(pattern)) if path.is_file() and path.stat().st_size]


class Cluster:
    # What the recorders need besides their own.
    environment = {}

    def __init__(self, options, folder, record, random):
        self.runnel, self.folder, self.record, self.random = options.runnel, folder, record, random
        self.nodes = [Node(self, number + 1, []) for number in range(options.nodes)]
        for node in self.nodes:
            node.options += ["--peers", ",".join(self.addresses)] + ["--shards", options.shards] * bool(options.shards)
        self.options = options
        self.damaged = random.choice(self.nodes)

    @property
    def addresses(self):
        return [node.address for node in self.nodes]

    async def found(self) -> None:
        """Starts the nodes on empty folders, and founds their cluster."""
        for node in self.nodes:
            node.start()
        await self.init()

    async def init(self) -> None:
        command = [self.runnel, "cluster", "init", "--deadline", "60s", "--servers", ",".join(self.addresses)]
        if "--tls" in (options := self.nodes[0].options):
            command += ["--tls", options[options.index("--tls") + 1]]
        await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)

    async def whole(self):
        amiss = await become_whole(self.addresses)
        self.record.expect("nodes", "a healed cluster becomes whole unaided", "", amiss)
        return not amiss

    def faults(self):
        """Every kind of fault, in an order drawn from the seed. A short run has one of each family instead."""
        if self.options.short:
            return [self.kill, self.pause, self.partition, self.ambush_old, self.kill_all, self.flip_bits]
        harmless = [self.kill, self.terminate, self.pause, self.pause, self.kill_two, self.kill_all]
        harmless += [self.isolate, self.partition, self.partition, self.mute, self.deafen, self.split]
        faults = harmless + [self.wipe, self.roll_back, self.ambush_empty, self.ambush_old]
        self.random.shuffle(faults)
        return faults + [self.truncate, self.flip_bits, self.kill, self.flip_bits, self.kill_all]

    async def suffer(self):
        """Applies the faults one after another. Stops early if the cluster does not recover."""
        self.shards = (await describe(self.addresses))["shards"][1:]
        for fault in self.faults():
            # The replicas of one shard, so that a fault of two or three nodes hits where it hurts.
            nodes = [self.nodes[number - 1] for number in self.random.choice(self.shards)["nodes"]]
            self.random.shuffle(nodes)
            start = now()
            detail = await fault(*nodes)
            self.drop([])
            healed = now()
            recovered = await self.whole()
            hosts = [node.host for node in nodes]
            self.record.write("fault", name=fault.__name__, nodes=hosts, detail=detail, start=start, healed=healed)
            print(f"  {fault.__name__:<13} whole {now() - healed:.1f} s after healing", flush=True)
            if not recovered:
                return
            await asyncio.sleep(self.random.uniform(0.3, 1.2))

    async def conclude(self):
        """Runs once the recorders have ended, while the nodes are still up."""

    def drop(self, pairs):
        """Silently drops the packets from each first host to each second, and no others."""
        pairs, start = list(pairs), now()
        rules = "".join(f"ip saddr {source} ip daddr {target} drop\n" for source, target in pairs)
        script = f"flush ruleset\ntable ip audit {{\nchain cut {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        self.record.write("filter", pairs=pairs, start=start)

    def others(self, *nodes):
        return [other.host for other in self.nodes if other not in nodes]

    def separate(self, nodes, hosts):
        self.drop(pair for node in nodes for host in hosts for pair in ((node.host, host), (host, node.host)))

    async def linger(self):
        await asyncio.sleep(self.random.uniform(1.2, 3))

    async def outage(self, nodes):
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        for node in nodes:
            node.stop()
        await self.linger()
        for node in nodes:
            node.start()

    async def kill(self, node, *_):
        await self.outage([node])

    async def kill_two(self, first, second, _):
        await self.outage([first, second])

    async def kill_all(self, *_):
        await self.outage(self.nodes)

    async def terminate(self, node, *_):
        self.record.expect("nodes", "SIGTERM ends a node with status 0", 0, node.stop(signal.SIGTERM))
        node.start()

    async def pause(self, node, *_):
        node.process.send_signal(signal.SIGSTOP)
        await self.linger()
        node.process.send_signal(signal.SIGCONT)

    async def isolate(self, node, *_):
        self.separate([node], self.others(node) + [CLIENTS])
        await self.linger()

    async def partition(self, node, *_):
        self.separate([node], self.others(node))
        await self.linger()

    async def split(self, first, second, _):
        """Two nodes from the rest, or with three nodes, two from each other."""
        if len(self.nodes) > 3:
            self.separate([first, second], self.others(first, second))
        else:
            self.separate([first], [second.host])
        await self.linger()

    async def mute(self, node, *_):
        self.drop((node.host, host) for host in self.others(node))
        await self.linger()

    async def deafen(self, node, *_):
        self.drop((host, node.host) for host in self.others(node))
        await self.linger()

    async def copy_disk(self, node, wait=True):
        node.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.1)
        shutil.copytree(node.data, self.folder / "copy")
        node.process.send_signal(signal.SIGCONT)
        if wait:
            await self.whole()

    def swap_disk(self, node):
        """Restarts the node from the copy, or with nothing if none was made."""
        node.stop()
        shutil.rmtree(node.data)
        if (self.folder / "copy").exists():
            (self.folder / "copy").rename(node.data)
        node.start()

    async def wipe(self, node, *_):
        self.swap_disk(node)

    async def roll_back(self, node, *_):
        await self.copy_disk(node)
        await asyncio.sleep(ROLLBACK_AGE)
        self.swap_disk(node)

    async def ambush_empty(self, forgetful, behind, knowing):
        """Leaves the only replica that has the newest writes paused. If the forgetful one votes, they are lost."""
        self.separate([behind], self.others(behind))
        await asyncio.sleep(ROLLBACK_AGE + 1)
        knowing.process.send_signal(signal.SIGSTOP)
        self.swap_disk(forgetful)
        self.drop([])
        await asyncio.sleep(4)
        knowing.process.send_signal(signal.SIGCONT)

    async def ambush_old(self, forgetful, behind, knowing):
        await self.copy_disk(forgetful)
        await self.ambush_empty(forgetful, behind, knowing)

    async def truncate(self, *_):
        self.damaged.stop()
        path = max(self.damaged.files("log/*.log"), key=written)
        size = self.random.randrange(written(path))
        with open(path, "r+b") as file:
            file.truncate(size)
        self.damaged.start()
        return f"{path} to {size}"

    async def flip_bits(self, *_):
        """One bit in each segment. Those in kept segments are found only when the message is read."""
        self.damaged.stop()
        paths = self.damaged.files("log/*.kept") or self.damaged.files("log/*.log")
        if self.random.random() < 0.5:
            paths = self.damaged.files("log/*.log") + self.damaged.files("index/tables/*")
        flipped = [(path, self.random.randrange(written(path))) for path in paths if written(path)]
        for path, offset in flipped:
            with open(path, "r+b") as file:
                file.seek(offset)
                byte = file.read(1)[0] ^ 1 << self.random.randrange(8)
                file.seek(offset)
                file.write(bytes([byte]))
        self.damaged.start()
        return [f"{path} at {offset}" for path, offset in flipped]


def written(path):
    """A file's length without the zeros that it was prepared with."""
    return len(path.read_bytes().rstrip(b"\0"))
