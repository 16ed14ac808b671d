"""The acts `outages`, `relays` and `crowded`, which check promises 11 and 12 while each fault stands.

A fault here is a series of windows. Each window says which shards the table of failures in docs/internals/fault-tolerance.md keeps
serving. Pulses go through every shard, and `runnel cluster status` is asked again and again.
"""

import asyncio
import json
import os
import re
import signal
import subprocess
import sys

from . import balancer
from .cluster import CLIENTS, PATIENCE, Cluster, describe
from .failovers import EXCUSED_AFTER
from .full_disks import NEARLY_FULL, FullDisks
from .link import OPERATOR, ask_node
from .pulse_rules import NAMED_AFTER, SERVES_WITHIN
from .pulses import Pulses
from .record import Record, now

WAITING = 1
DAMAGE_FOUND = re.compile("damage found|can't be trusted")


class Watched(Cluster):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.servers = ",".join(self.addresses)
        for node in self.nodes:
            node.options += ["--http", f"{node.host}:7480"]

    async def suffer(self):
        self.pulses = Pulses(self.addresses, "pulse", Record(self.folder / "record-pulse.jsonl"), self.random)
        await self.pulses.prepare()
        self.members = {member["id"]: member for member in (await describe(self.addresses))["members"]}
        await self.prepare()
        await asyncio.sleep(2)
        watcher = asyncio.create_task(self.watch_status())
        await Cluster.suffer(self)
        watcher.cancel()
        await self.pulses.settle()
        self.pulses.record.file.close()

    def faults(self):
        return [fault for fault in self.steps() if not self.options.step or fault.__name__ in self.options.step]

    async def prepare(self):
        """Runs when the pulses have begun, before the first fault."""

    async def command(self, *arguments):
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        process = await asyncio.create_subprocess_exec(self.runnel, *arguments, "--servers", self.servers, **pipes)
        output, _ = await process.communicate()
        return process.returncode, output

    async def watch_status(self):
        while True:
            start = now()
            failed, output = await self.command("cluster", "status", "--json")
            status = None if failed else {key: value for key, value in json.loads(output).items() if key != "nodes"}
            self.pulses.reports.append({"start": start, "end": now(), "status": status})
            self.record.write("status", start=start, status=status)
            await asyncio.sleep(1)

    def majority_without(self, *nodes, down=None):
        """The shards with two replicas on other nodes, each of which has half of its witnesses up."""
        up = {node.number for node in self.nodes if node not in (nodes if down is None else down)}
        witnesses = {id: self.members[id]["witnesses"] for id in up - {node.number for node in nodes}}
        able = {id for id, own in witnesses.items() if 2 * len(up.intersection(own)) >= len(own)}
        return [shard["id"] for shard in self.shards if len(able.intersection(shard["nodes"])) >= 2]

    def except_for(self, shards):
        return [shard["id"] for shard in self.shards if shard["id"] not in shards]

    async def window(self, what, owed, harmed=(), causes=(), repaired=(), ready=()):
        """Leaves things as they are until status has been asked after 10 s, and the owed pulses are done or overdue.

        `repaired` shards must serve again in the end, and `ready` nodes must stay in a load balancer.
        """
        start, reports = now(), self.pulses.reports
        await asyncio.sleep(NAMED_AFTER)
        stopped = [shard["id"] for shard in self.shards if self.pulses.is_behind([shard["id"]], start + 1)]
        await self.check_alarms(what, start + 1, stopped, ready)
        while not reports or reports[-1]["start"] < start + NAMED_AFTER:
            await asyncio.sleep(0.05)
        end = now()
        while self.pulses.is_behind(owed, end) and now() < end + SERVES_WITHIN + 2:
            await asyncio.sleep(0.05)
        while self.pulses.is_behind(repaired, start) and now() < start + PATIENCE:
            await asyncio.sleep(0.05)
        window = {"what": what, "start": start, "end": end, "at": now(), "causes": causes}
        window |= {"harmed": [node.number for node in harmed], "owed": owed, "repaired": repaired, "no_room": []}
        self.pulses.windows.append(window)
        print(f"    {what}: {len(owed)} shards must serve, and {len(stopped)} stopped", flush=True)
        return window

    async def check_alarms(self, what, start, stopped, ready):
        async def scrape(node):
            # A scrape probes the idle shards, and the next one has the result.
            await balancer.get(node.host, "/metrics", OPERATOR)
            _, text = await balancer.get(node.host, "/metrics", OPERATOR)
            return sum(map(float, re.findall(r"^runnel_stopped_shards\S* (\S+)", text, re.MULTILINE)))

        for node in ready:
            status, _ = await balancer.get(node.host, "/readyz", OPERATOR)
            self.record.expect("12", f"`/readyz` speaks only for its own node ({what})", 200, status)
        if stopped:
            waiting = self.command("cluster", "wait", "--timeout", "1s")
            (failed, _), *counts = await asyncio.gather(waiting, *map(scrape, self.nodes))
            if any(self.pulses.is_behind([shard], start) for shard in stopped):
                self.record.expect("12", f"`cluster wait` fails while a shard is stopped ({what})", True, bool(failed))
                self.record.expect("12", f"`stopped_shards` is above 0 on some node ({what})", True, any(counts))

    async def whole(self):
        """Also waits for excuses to end, since the next fault may rely on every witness."""
        recovered = await super().whole()
        failed, _ = await self.command("cluster", "wait", "--timeout", f"{PATIENCE}s")
        self.record.expect("12", "`cluster wait` ends once the cluster has healed", 0, failed)
        return recovered and not failed

    def rest(self, *nodes):
        return [node for node in self.nodes if node not in nodes]

    async def lose_two(self, first, second, third):
        """Then, if the third can still write, it crashes and restarts."""
        down = [first, second]
        for node in down:
            node.stop()
        await self.window("two nodes down", self.majority_without(*down), down, ["down"], ready=self.rest(*down))
        if self.majority_without(*down):
            third.stop()
            third.start()
            await self.window("a restart while two are down", self.majority_without(*down), down, ["down"])
        for node in down:
            node.start()


class Outages(Watched):
    """Lost majorities, partial cuts, restarts that come too soon, and bad disks beside a dead node."""

    def steps(self):
        faults = [self.lose_two, self.cut_all_links, self.cut_in_a_ring, self.restart_too_soon, self.empty_while_down]
        self.random.shuffle(faults)
        return faults + [self.damage_while_down, self.damage_the_only_copy]

    async def prepare(self):
        self.markers = await self.pulses.send_markers()

    async def cut_all_links(self, *_):
        self.drop((node.host, host) for node in self.nodes for host in self.others(node))
        await self.window("no node reaches another", [], self.nodes, ["partition"], ready=self.nodes)

    async def cut_in_a_ring(self, first, second, third):
        """The first does not reach the second, and the second is not heard by the third."""
        self.drop([(first.host, second.host), (second.host, first.host), (second.host, third.host)])
        # Every shard still has two replicas that reach each other.
        await self.window("two links cut", self.majority_without(), [first, second, third], ["partition"])

    async def vouch(self, nodes):
        for node in nodes:
            while not (status := await ask_node(node.address, "status")):
                await asyncio.sleep(0.1)
            if status.get("state") == WAITING:
                failed, _ = await self.command("node", "vouch", node.address)
                self.record.expect("12", "an operator can vouch for a node that waits", 0, failed)

    async def restart_too_soon(self, restarted, *others):
        """Half of its witnesses fail together with it, so it waits until an operator vouches for it."""
        witnesses = [self.nodes[id - 1] for id in self.members[restarted.number]["witnesses"]]
        down = self.random.sample(witnesses, len(witnesses) // 2)
        for node in [restarted, *down]:
            node.stop()
        restarted.start()
        owed = self.majority_without(restarted, *down, down=down)
        await self.window("a restart with half of the witnesses down", owed, [restarted, *down], ["waiting", "down"])
        await self.vouch([restarted])
        await self.window("the operator has vouched", self.majority_without(*down), down, ["down"])
        for node in down:
            node.start()

    async def empty_while_down(self, down, emptied, _):
        down.stop()
        self.swap_disk(emptied)
        owed, causes = self.majority_without(down, emptied), ["down", "waiting", "catching_up"]
        await self.window("an empty disk while a node is down", owed, [down, emptied], causes)
        down.start()

    def neighbours(self):
        """The other two replicas of one of the damaged node's shards."""
        shard = self.random.choice([shard for shard in self.shards if self.damaged.number in shard["nodes"]])
        return self.rest(self.damaged, *(node for node in self.nodes if node.number not in shard["nodes"]))

    def damage_markers(self):
        for path in self.damaged.files("log/*.log") + self.damaged.files("log/*.kept"):
            data = path.read_bytes()
            flip(path, [at for message in self.markers.values() if (at := data.find(message["body"])) >= 0])

    def damage_index(self):
        for path in self.damaged.files("index/tables/*"):
            flip(path, range(0, path.stat().st_size, 512))

    def findings(self):
        return len(DAMAGE_FOUND.findall(self.damaged.log.read_text()))

    async def damage_while_down(self, *_):
        """Every entry since the death is on both survivors, so the damaged one can be repaired from the other."""
        down = self.random.choice(self.neighbours())
        down.stop()
        await asyncio.sleep(EXCUSED_AFTER)
        owed = self.majority_without(down, self.damaged, down=[down])
        expected = (owed, [down, self.damaged], ["down", "damage", "catching_up"], self.except_for(owed))

        found = self.findings()
        await asyncio.to_thread(self.damage_markers)
        reads = asyncio.gather(*(self.pulses.read_marker(*marker) for marker in self.markers.items()))
        await self.window("damaged messages while a node is down", *expected)
        self.record.expect("10", "a read finds a damaged message", True, self.findings() > found)

        found = self.findings()
        self.damaged.stop()
        self.damage_index()
        self.damaged.start()
        await self.window("a damaged index while a node is down", *expected)
        self.record.expect("10", "a damaged index is found", True, self.findings() > found)
        down.start()
        await reads

    async def damage_the_only_copy(self, *_):
        """An ambush: the newest writes are intact only on a dead node. If the other two go on, those are lost."""
        behind, knowing = self.random.sample(self.neighbours(), 2)
        behind.stop()
        await asyncio.sleep(4)
        self.damaged.stop()
        knowing.stop()
        self.damage_index()
        self.damaged.start()
        behind.start()
        await asyncio.sleep(1)
        await self.vouch([self.damaged, behind])
        harmed = [self.damaged, behind, knowing]
        owed, causes = self.majority_without(*harmed, down=[knowing]), ["down", "damage", "catching_up"]
        await self.window("the only intact copy is down", owed, harmed, causes)
        knowing.start()


def flip(path, offsets):
    with open(path, "r+b") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


class Relays(Watched):
    """The libraries and the commands are given only a load balancer's address, and the nodes are hidden from them.

    The recorders' own clients always ask the balancer for a relay. The audit's pulses and questions go directly.
    """

    environment = {"AUDIT_BALANCER": balancer.ADDRESS}

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.servers, self.hidden = balancer.ADDRESS, []
        hosts = [node.host for node in self.nodes]
        self.balancer = subprocess.Popen([sys.executable, "-m", "auditor.balancer", *hosts])

    def steps(self):
        faults = [self.lose_relay, self.freeze_relay, self.cut_relay_from_peers, self.cut_relay_from_all]
        faults += [self.relay_twice, self.lose_two, self.ambush_old, self.kill_all]
        self.random.shuffle(faults)
        return faults

    def faults(self):
        return [self.hide_nodes, *super().faults()]

    async def prepare(self):
        await self.pulses.add_libraries(self.runnel, self.servers)

    async def conclude(self):
        self.balancer.kill()

    def drop(self, pairs):
        super().drop([*pairs, *(pair for node in self.hidden for pair in ((CLIENTS, node.host), (node.host, CLIENTS)))])

    async def hide_nodes(self, node, *_):
        self.drop([(node.host, CLIENTS)])
        await self.window("clients do not hear one node", self.majority_without())
        self.hidden = self.nodes
        self.drop([])
        await self.window("clients reach only the balancer", self.majority_without())

    async def lose_relay(self, node, *_):
        node.stop()
        await self.window("a relay dies", self.majority_without(node), [node], ["down"])
        node.start()

    async def freeze_relay(self, node, *_):
        node.process.send_signal(signal.SIGSTOP)
        await self.window("a relay freezes", self.majority_without(node), [node], ["down"])
        node.process.send_signal(signal.SIGCONT)

    async def cut_relay_from_peers(self, node, *_):
        """It stays ready, so the balancer goes on giving it connections."""
        self.separate([node], self.others(node))
        await self.window("a relay is cut off from its peers", self.majority_without(node), [node], ["partition"])

    async def cut_relay_from_all(self, node, *_):
        self.separate([node], self.others(node) + [balancer.HOST])
        await self.window("a relay is cut off from everyone", self.majority_without(node), [node], ["down"])

    async def relay_twice(self, relay, far, _):
        """The balancer reaches only one node, and that node does not reach one of the leaders."""
        cuts = [(relay.host, far.host), *((balancer.HOST, host) for host in self.others(relay))]
        self.drop([*cuts, *(pair[::-1] for pair in cuts)])
        await self.window(
            "the only relay does not reach a leader", self.majority_without(), [relay, far], ["partition"]
        )


class Crowded(Watched, FullDisks):
    """Disks fill until shards have no majority with room. Only those shards may refuse calls with `DISK_FULL`."""

    def steps(self):
        faults = [self.fill_one, self.fill_two, self.fill_while_down]
        faults += [self.lose_one_beside_a_full_disk, self.fill_all_and_restart]
        self.random.shuffle(faults)
        return faults

    async def crowd(self, what, full, down=()):
        """Fills these disks, and returns the shards that had no majority with room at some time.

        A full node gives replicas away, so each placement counts that status has shown since just before the filling.
        """
        first, out = max(0, len(self.pulses.reports) - 2), {node.number for node in (*full, *down)}

        def no_room():
            statuses = (report["status"] for report in self.pulses.reports[first:] if report["status"])
            lines = (line for status in statuses for line in status["shards"] if line["shard"])
            return sorted({line["shard"] for line in lines if len(set(line["nodes"]) - out) < 2})

        await asyncio.gather(*(asyncio.to_thread(self.fill, node, NEARLY_FULL) for node in full))
        window = await self.window(what, self.except_for(no_room()), full, ["disk_full"])
        window.update(no_room=no_room(), owed=self.except_for(no_room()))
        return window["no_room"]

    async def make_room(self, start, shards, full, down=()):
        for node in full:
            # That can take seconds on a busy machine, and the callers share this event loop.
            await asyncio.to_thread((node.disk / "filler").unlink)
        self.record.write("no_room", shards=shards, start=start, end=now() + SERVES_WITHIN)
        await self.window("room again", self.majority_without(*down), down, ["down"])
        for node in down:
            node.start()

    async def fill_one(self, node, *_):
        await self.crowd("one full disk", [node])
        await self.free(node)

    async def fill_two(self, first, second, _):
        start, full = now(), [first, second]
        await self.make_room(start, await self.crowd("two full disks", full), full)

    async def fill_while_down(self, full, down, _):
        start = now()
        down.stop()
        await self.make_room(
            start, await self.crowd("a disk fills while a node is down", [full], [down]), [full], [down]
        )

    async def lose_one_beside_a_full_disk(self, full, down, _):
        """The full node's replicas have paused and fallen behind, and then the shards need them."""
        await asyncio.to_thread(self.fill, full, NEARLY_FULL)
        await asyncio.sleep(5)
        start = now()
        down.stop()
        await self.make_room(start, await self.crowd("a node dies beside a full disk", [full], [down]), [full], [down])

    async def fill_all_and_restart(self, *_):
        start = now()
        for node in self.nodes:
            await asyncio.to_thread(self.fill, node, NEARLY_FULL)
        await self.kill_all()
        await self.make_room(start, await self.crowd("all nodes restart on full disks", self.nodes), self.nodes)
