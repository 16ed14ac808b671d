"""The act `members`: the steps of members.py, then those that aim at one narrow moment, and last founding.py."""

import asyncio
import os
import shutil
import signal

from .client import Client
from .founding import Founding
from .link import ask_node
from .members import OUTAGE, Members
from .record import Record, now

# How long to watch for a shard that has both its old and its new voter.
LONGEST_AIM = 5
# Enough to fall into every shard.
PROBES = 400


class Upheavals(Members):
    def plan(self):
        steps = super().plan() + [self.restore_two_removed, self.wipe_and_roll_back]
        steps += [self.move_and_kill_zone, self.move_and_cut_zone] * (len(self.zones) > 1)
        only = self.options.step
        return [step for step in steps if not only or step.__name__ in ("grow", *only)]

    async def conclude(self):
        for node in self.nodes:
            node.stop()
        self.nodes = []
        await Founding(self.options, self.folder / "founding", self.record, self.random).suffer()

    def snapshot(self, copies):
        """Copies the nodes' disks as they are at one moment."""
        for node in copies:
            node.process.send_signal(signal.SIGSTOP)
        for node, copy in copies.items():
            os.waitid(os.P_PID, node.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            shutil.copytree(node.data, copy)
        for node in copies:
            node.process.send_signal(signal.SIGCONT)

    async def answers(self, view, nodes):
        """How many sends and inspects are ok for a client that has this view, and reaches only these nodes."""
        members = [member for member in view["members"] if member["id"] in {node.id for node in nodes}]
        client = Client("probe", {**view, "members": members, "version": 2**63}, Record(os.devnull))
        places = [("default", f"probe-{number}", "default") for number in range(PROBES)]
        calls = [client.call("inspect", place, deadline=OUTAGE) for place in places]
        calls += [client.call("send", (*place[:2], ""), {"body": b"probe"}, deadline=OUTAGE) for place in places]
        entries = await asyncio.gather(*calls)
        client.die()
        return sum(entry["outcome"] == "ok" for entry in entries)

    async def restore_two_removed(self):
        """Together they have the majorities that they had, and at first they reach only each other and the clients."""
        view = await self.learn()
        pair = self.by_ids(self.random.choice(view["shards"][1:])["nodes"][:2])
        self.record.expect("members", "two members answer the probe", True, await self.answers(view, pair) > 0)
        copies = {node: self.folder / f"copy-{node.number}" for node in pair}
        self.snapshot(copies)
        for node in pair:
            await self.rest()
            await self.forget(node)
            await self.ends_as_removed(node, "a removed node ends with status 5")
            await self.add()
        self.separate(pair, self.others())
        for node, copy in copies.items():
            shutil.rmtree(node.data)
            copy.rename(node.data)
            node.start()
        answers = await self.answers(view, pair)
        self.record.expect("members", "two restored copies of removed nodes answer nothing", 0, answers)
        self.drop([])
        for node in pair:
            await self.ends_as_removed(node, "a removed node that is restored ends with status 5")
            shutil.rmtree(node.data)

    async def wipe_and_roll_back(self):
        """One of its witnesses is drained at the wipe, and undrained at the rollback, which is an ambush."""
        victim = self.random.choice(self.nodes)
        witness = self.spare(self.by_ids(self.members[victim.id]["witnesses"]))
        victim.stop()
        await self.command("a drain is accepted", 0, "node", "drain", witness.id, "--no-wait")
        shutil.rmtree(victim.data)
        victim.start()
        await asyncio.sleep(self.random.uniform(0.3, 1.5))
        self.snapshot({victim: self.folder / "copy"})
        await self.until("its witnesses change", lambda _: witness.id not in self.members[victim.id]["witnesses"])
        await self.whole()
        await self.undrain(witness)
        shard = self.random.choice([s for s in (await self.learn())["shards"][1:] if victim.id in s["nodes"]])
        await self.ambush_empty(victim, *self.by_ids(set(shard["nodes"]) - {victim.id}))

    async def zone_of_a_move(self):
        """Drains a node, whose replicas move within its zone, and returns once a shard has four voters."""
        node = await self.start_draining()
        zone, deadline = [other for other in self.nodes if other.zone == node.zone], now() + LONGEST_AIM
        while now() < deadline:
            status = await ask_node(node.address, "status") or {}
            if any(len(replica.get("voters", ())) > 3 for replica in status.get("replicas", ())):
                break
        return node, zone

    async def without_zone(self, zone):
        statuses = await asyncio.gather(*(ask_node(node.address, "status") for node in self.nodes if node not in zone))
        replicas = [replica for status in statuses if status for replica in status.get("replicas", ())]
        caught = {replica.get("shard", 0) for replica in replicas if len(replica.get("voters", ())) > 3}
        self.record.write("caught", shards=sorted(caught))
        await self.outage_window("the loss of a zone in the middle of moves stops nothing", zone)

    async def move_and_kill_zone(self):
        drained, zone = await self.zone_of_a_move()
        for node in zone:
            node.process.send_signal(signal.SIGSTOP)
        for node in zone:
            node.stop()
        await self.without_zone(zone)
        for node in zone:
            node.start()
        await self.undrain(drained)

    async def move_and_cut_zone(self):
        drained, zone = await self.zone_of_a_move()
        # The filter takes longer to set than the moment lasts.
        for node in zone:
            node.process.send_signal(signal.SIGSTOP)
        self.separate(zone, self.others(*zone))
        for node in zone:
            node.process.send_signal(signal.SIGCONT)
        await self.without_zone(zone)
        self.drop([])
        await self.undrain(drained)
