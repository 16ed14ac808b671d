"""Changes of members, made as docs/operate says, while other nodes crash, pause and are cut off.

One disk is bad at a time, and a destroyed machine counts as one until it has been emptied. What the operator sees is
recorded, and judged by operations.py.
"""

import asyncio
import contextlib
import itertools
import json
import shutil
import signal
import subprocess

from .cluster import CLIENTS, LEADER, PATIENCE, ROLLBACK_AGE, Cluster, Node, describe_newest
from .link import ask_node
from .record import now

HEAL_AFTER = 5
OUTAGE = 8
REFUSED, REMOVED = 3, 5
# Slow enough for faults to fall within moves.
MOVE_RATE = "24MiB"


def places(shard):
    return shard["nodes"] + shard.get("leaving", [])


class Members(Cluster):
    # So many founders keep their command line.
    KEEP_PEERS = 1

    def __init__(self, options, folder, record, random):
        super().__init__(options, folder, record, random)
        self.zones = list("abc") if options.zones else [""]
        for node, zone in zip(self.nodes, itertools.cycle(self.zones)):
            self.equip(node, zone)
        self.numbers, self.ids = itertools.count(len(self.nodes) + 1), set()

    def equip(self, node, zone):
        node.zone = zone
        node.options += ["--move-rate", MOVE_RATE] + ["--zone", zone] * bool(zone)

    async def prepare_to_grow(self):
        """Before the load begins, founders are restarted with --join."""
        for node in self.nodes[self.KEEP_PEERS :]:
            await self.whole()
            node.stop(signal.SIGTERM)
            node.options += ["--join", ",".join(self.addresses)]
            node.start()

    def plan(self):
        steps = [self.drain_and_undrain, self.remove, self.remove_while_down, self.remove_and_restore]
        steps += [self.heal_old, self.heal_rolled_back, self.heal_empty, self.roll, self.lose_control]
        steps += [self.move_and_wipe, self.move_and_roll_back, self.move_and_kill_all]
        steps += [self.kill_zone, self.cut_zone] * (len(self.zones) > 1)
        self.random.shuffle(steps)
        return [self.refuse, self.grow, *steps]

    async def suffer(self):
        await self.learn()
        await self.command("heal-after can be set", 0, "cluster", "set", "--heal-after", f"{HEAL_AFTER}s")
        for step in self.plan():
            start = now()
            try:
                await step()
                self.drop([])
                await self.rest()
            except TimeoutError as error:
                self.drop([])
                return print(f"  {step.__name__}: gave up waiting until {error}", flush=True)
            finally:
                self.record.write("fault", name=step.__name__, start=start)
            print(f"  {step.__name__:<20} {now() - start:4.1f} s, {len(self.nodes)} nodes", flush=True)

    # ---- The operator's means ----

    async def command(self, what, wanted, *arguments, deadline="60s", promise="members"):
        options = ["--servers", ",".join(self.addresses), "--deadline", deadline]
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        process = await asyncio.create_subprocess_exec(self.runnel, *map(str, arguments), *options, **pipes)
        try:
            output = (await asyncio.wait_for(process.communicate(), 3 * PATIENCE))[0].decode()
        except TimeoutError:
            process.kill()
            output = "it never ended"
        self.record.write("command", arguments=arguments, status=process.returncode, output=output[-2000:])
        self.record.expect(promise, what, wanted, process.returncode)
        return process.returncode, output

    async def learn(self):
        self.view = await describe_newest(self.addresses)
        self.members = {member["id"]: member for member in self.view["members"]}
        by_address = {member["address"].decode(): member["id"] for member in self.view["members"]}
        for node in self.nodes:
            node.id = by_address.get(node.address)
        return self.view

    async def until(self, what, condition, patience=2 * PATIENCE):
        deadline = now() + patience
        while not condition(await self.learn()) and now() < deadline:
            await asyncio.sleep(0.1)
        self.record.expect("members", what, True, met := bool(condition(self.view)))
        if not met:
            raise TimeoutError(what)

    async def rest(self):
        """Waits as an operator would, and records what the cluster then looks like."""
        await self.until("a node that serves is not dead", lambda _: not any(self.is_dead(n) for n in self.nodes))
        status, _ = await self.command("`cluster wait` ends", 0, "cluster", "wait", "--timeout", f"{2 * PATIENCE}s")
        if status:
            raise TimeoutError("`cluster wait` ends")
        await self.learn()
        statuses = await asyncio.gather(*(ask_node(address, "status") for address in self.addresses))
        nodes = [
            {"id": node.id, "zone": node.zone, "draining": bool(self.members[node.id].get("draining"))}
            | {"serving": bool(status) and not status.get("state")}
            | {"leads": sum(r.get("role") == LEADER and "shard" in r for r in (status or {}).get("replicas", ()))}
            for node, status in zip(self.nodes, statuses)
        ]
        self.record.write("rest", nodes=nodes, shards=[places(shard) for shard in self.view["shards"]])
        if not await self.whole():
            raise TimeoutError("the cluster is whole")

    def is_dead(self, node):
        return self.members.get(node.id, {}).get("dead")

    def is_empty(self, node):
        return not any(node.id in places(shard) for shard in self.view["shards"])

    def moving(self):
        return any(shard.get("joining") or shard.get("leaving") for shard in self.view["shards"])

    def by_ids(self, ids):
        return [node for node in self.nodes if node.id in ids]

    def spare(self, among=None):
        """A node that is not the last of its zone."""
        spare = [node for node in self.nodes if sum(other.zone == node.zone for other in self.nodes) > 1]
        return self.random.choice([node for node in spare if node in (among or spare)] or spare)

    async def add(self, count=1, number=None):
        self.ids |= set(self.members)
        added = []
        for _ in range(count):
            node = Node(self, number or next(self.numbers), ["--join", ",".join(self.addresses)])
            self.equip(node, min(self.zones, key=lambda zone: sum(other.zone == zone for other in self.nodes)))
            node.id = None
            node.start()
            self.nodes.append(node)
            added.append(node)
        await self.until("a node that joins is admitted", lambda _: all(node.id for node in added))
        self.record.expect("members", "an id is never used twice", [], [n.id for n in added if n.id in self.ids])
        return added

    async def ends_as_removed(self, node, what, promise="members"):
        deadline = now() + PATIENCE / 2
        while node.process.poll() is None and now() < deadline:
            await asyncio.sleep(0.1)
        self.record.expect(promise, what, REMOVED, node.process.poll())
        node.process.kill()
        node.process.wait()

    @contextlib.asynccontextmanager
    async def counting_voters(self):
        async def count():
            while True:
                statuses = await asyncio.gather(*(ask_node(address, "status") for address in self.addresses))
                led = [r for s in statuses if s for r in s.get("replicas", ()) if r.get("role") == LEADER]
                if led:
                    self.record.write("voters", fewest=min(led, key=lambda replica: len(replica["voters"])))
                await asyncio.sleep(0.2)

        task = asyncio.create_task(count())
        try:
            yield
        finally:
            task.cancel()

    # ---- Faults ----

    async def moves_begin(self):
        await self.until("moves begin by themselves", lambda _: self.moving())

    async def disturb(self, times=2, sparing=()):
        """Faults that spare disks, on the nodes of a shard that is moving if there is one."""
        for _ in range(times):
            shards = (await self.learn())["shards"]
            moving = [shard for shard in shards if shard.get("joining") or shard.get("leaving")]
            nodes = [node for node in self.by_ids(places(self.random.choice(moving or shards))) if node not in sparing]
            faults = [
                self.kill,
                self.kill,
                self.terminate,
                self.pause,
                self.isolate,
                self.partition,
                self.mute,
                self.deafen,
            ]
            fault, node, start = self.random.choice(faults), self.random.choice(nodes), now()
            await fault(node)
            self.drop([])
            self.record.write("fault", name=fault.__name__, nodes=[node.host], moving=len(moving), start=start)
            await asyncio.sleep(self.random.uniform(0.3, 1))

    async def outage_window(self, rule, down, witnessed=False):
        """Notes the shards that must go on while these nodes are away, and waits.

        With `witnessed`, a shard whose majority lacks disk witnesses may wait, but then the status must name it.
        """
        start, up = now(), {node.id for node in self.nodes if node not in down}
        waiting = self.short_of_witnesses(up) if witnessed else []
        shards = [shard for shard in self.with_majority(up) if shard not in waiting]
        witnesses = {id: member.get("witnesses") for id, member in self.members.items()}
        await asyncio.sleep(OUTAGE)
        self.record.write("window", rule=rule, start=start, shards=shards, up=sorted(up), witnesses=witnesses)
        if witnessed:
            what = "status names just the shards that wait for witnesses"
            self.record.expect("members", what, waiting, await self.named_as_waiting())
            print(f"    {len(waiting)} shards wait for witnesses, and {len(shards)} go on", flush=True)

    def with_majority(self, up):
        return [shard["id"] for shard in self.view["shards"][1:] if len(up.intersection(shard["nodes"])) >= 2]

    def short_of_witnesses(self, up):
        """The shards that have a majority among these nodes, but none among those that have half of their witnesses."""
        lists = {id: self.members[id].get("witnesses", []) for id in up}
        witnessed = {id for id, witnesses in lists.items() if 2 * len(up.intersection(witnesses)) >= len(witnesses)}
        return sorted(set(self.with_majority(up)) - set(self.with_majority(witnessed)))

    async def named_as_waiting(self):
        status, output = await self.command("`cluster status` answers", 0, "cluster", "status", "--json")
        shards = [] if status else json.loads(output)["shards"]
        return [shard["shard"] for shard in shards if shard["shard"] and shard["waiting"]]

    # ---- The steps ----

    async def refuse(self):
        node = self.nodes[2]
        await self.command("only a drained node is forgotten", REFUSED, "node", "remove", node.id, "--no-wait")
        await self.command("an unknown node is refused", REFUSED, "node", "drain", 99)
        if len(self.nodes) == 3 or [other.zone for other in self.nodes].count(node.zone) == 1:
            await self.command("a drain leaves three nodes and three zones", REFUSED, "node", "drain", node.id)

    async def grow(self):
        await self.command("splits are turned off for this client", 0, "cluster", "set", "--auto-split", "off")
        async with self.counting_voters():
            await self.add(3)
            await self.moves_begin()
            await self.disturb(3)
            await self.rest()

    async def start_draining(self):
        node = self.spare()
        await self.command("a drain is accepted", 0, "node", "drain", node.id, "--no-wait")
        await self.moves_begin()
        return node

    async def undrain(self, node):
        await self.command("a drain can be undone", 0, "node", "undrain", node.id)

    async def drain_and_undrain(self):
        async with self.counting_voters():
            node = await self.start_draining()
            await self.disturb()
            await self.command("a drain ends", 0, "node", "drain", node.id)
            await self.rest()
            await self.undrain(node)
            await self.moves_begin()
            await self.disturb(1)

    async def forget(self, node):
        self.ids.add(node.id)
        removing = self.command("a node can be removed", 0, "node", "remove", node.id)
        await asyncio.gather(removing, self.disturb(1, sparing=[node]))
        self.nodes.remove(node)
        await self.until("a removed node is no member", lambda _: node.id not in self.members, PATIENCE / 2)

    async def remove(self):
        """And gives its address to a new node."""
        async with self.counting_voters():
            node = await self.start_draining()
            await self.disturb(1)
            await self.forget(node)
        await self.ends_as_removed(node, "a removed node ends with status 5")
        node.start()
        await self.ends_as_removed(node, "and again at every later start")
        shutil.rmtree(node.data)
        await self.add(number=node.number)

    async def remove_while_down(self):
        node = self.spare()
        node.stop()
        await self.forget(node)
        node.start()
        await self.ends_as_removed(node, "a node that was removed while down ends with status 5")
        shutil.rmtree(node.data)
        await self.add()

    async def remove_and_restore(self):
        """It comes back believing that it has its replicas. Stubborn clients still ask it."""
        node = self.spare()
        await self.copy_disk(node)
        await self.forget(node)
        await self.ends_as_removed(node, "a removed node ends with status 5")
        shutil.rmtree(node.data)
        (self.folder / "copy").rename(node.data)
        node.start()
        await self.ends_as_removed(node, "a removed node that is restored ends with status 5")
        shutil.rmtree(node.data)
        await self.add()

    async def heal(self, disk):
        node = self.spare(self.by_ids(self.view["shards"][0]["nodes"]))
        if disk == "rolled back":
            await self.copy_disk(node)
            await asyncio.sleep(ROLLBACK_AGE)
        start = now()
        node.stop()
        await self.until("a node that stays away is dead", lambda _: self.is_dead(node))
        self.record.write("dead", start=start, heal_after=HEAL_AFTER)
        await self.disturb(1, sparing=[node])
        await self.until("a dead node's replicas and seat are rebuilt elsewhere", lambda _: self.is_empty(node))
        if disk != "old":
            shutil.rmtree(node.data)
        if disk == "rolled back":
            (self.folder / "copy").rename(node.data)
        node.start()
        await self.disturb(1, sparing=[node])

    async def heal_old(self):
        await self.heal("old")

    async def heal_rolled_back(self):
        await self.heal("rolled back")

    async def heal_empty(self):
        await self.heal("empty")

    async def move_and_wipe(self):
        node = await self.start_draining()
        shard = self.random.choice([s for s in self.view["shards"] if s.get("joining") or s.get("leaving")])
        self.swap_disk(self.random.choice(self.by_ids(places(shard))))
        await self.disturb(1)
        await self.undrain(node)

    async def move_and_roll_back(self):
        """The disk is from before the moves, so it has replicas that were deleted or lacks ones that were added."""
        victim = self.random.choice(self.nodes)
        await self.copy_disk(victim)
        node = await self.start_draining()
        await asyncio.sleep(ROLLBACK_AGE)
        self.swap_disk(victim)
        await self.undrain(node)
        await self.disturb(1)

    async def move_and_kill_all(self):
        node = await self.start_draining()
        await asyncio.sleep(self.random.uniform(0, 0.5))
        await self.kill_all()
        await self.undrain(node)

    async def roll(self):
        start = now()
        for node in self.random.sample(self.nodes, len(self.nodes)):
            asked = now()
            status = await asyncio.to_thread(node.stop, signal.SIGTERM)
            self.record.write("stopped", start=asked, status=status)
            node.start()
            await self.rest()
        shards = [shard["id"] for shard in self.view["shards"][1:]]
        self.record.write("window", rule="a rolling restart stops nothing", start=start, shards=shards)

    def a_zone(self):
        zone = self.random.choice(self.zones)
        return [node for node in self.nodes if node.zone == zone]

    async def kill_zone(self):
        nodes = self.a_zone()
        for node in nodes:
            node.stop()
        await self.outage_window("the loss of a zone stops nothing", nodes)
        for node in nodes:
            node.start()

    async def cut_zone(self):
        nodes = self.a_zone()
        self.separate(nodes, self.others(*nodes) + [CLIENTS] * self.random.randrange(2))
        await self.outage_window("the loss of a zone stops nothing", nodes)

    async def lose_control(self):
        seats = self.by_ids(self.view["shards"][0]["nodes"])
        down = self.random.sample(seats, len(seats) // 2 + 1)
        for node in down:
            node.stop()
        await self.outage_window("without the control group, shards with a majority go on", down)
        what = "without the control group, topics can't change"
        await self.command(what, REFUSED, "topic", "create", "refused", deadline="1s")
        lost = {node.id for node in down}
        intact = [shard for shard in self.view["shards"][1:] if not lost.intersection(shard["nodes"])]
        # In a small cluster every shard has lost a replica, and one more death leaves some nodes short of witnesses.
        led = intact or [shard for shard in self.view["shards"][1:] if shard["nodes"][0] not in lost]
        if led:
            (leader,) = self.by_ids(self.random.choice(led)["nodes"][:1])
            leader.stop()
            down.append(leader)
            await self.outage_window("without the control group, shards fail over", down, witnessed=True)
        up = {node.id for node in self.nodes if node not in down}
        worst = max(self.by_ids(up), key=lambda node: len(self.short_of_witnesses(up - {node.id})))
        if not self.short_of_witnesses(up) and self.short_of_witnesses(up - {worst.id}):
            worst.stop()
            down.append(worst)
            await self.outage_window("without the control group, shards fail over", down, witnessed=True)
        for node in down:
            node.start()
        await self.rest()
        created = any(topic["name"] == b"refused" for topic in self.view["topics"])
        self.record.expect("members", "a refused change has no effect", False, created)
