"""The acts `failovers` and `overload`.

`failovers` aims at two moments. One is when a new leader first answers while the old one still has clients. The other
is a restart while another node has been down for 10 s.
"""

import asyncio
import os
import signal

from . import wire
from .client import Client
from .cluster import LEADER, ROLLBACK_AGE, Cluster
from .link import ask_node
from .record import Record, now
from .trials import MAX_UNREAD_MESSAGES, Trials

# docs/internals/fault-tolerance.md, "Old disks", and promise 11.
EXCUSED_AFTER = SERVES_WITHIN = 10
# How long a rival waits for a new leader. Some faults leave the old one in place, and it then answers at once.
RIVAL_DEADLINE = 6
PROBED_SHARDS = 4
# With the default 18 shards, this has each refuse calls once a few hundred are in flight.
SESSION_BYTES = "318KiB"


class Eager(Client):
    """Opens a shard the moment that it hears of a new leader, so that its calls are the first to be answered."""

    def on_route(self, session, route):
        super().on_route(session, route)
        if not session.link and session.leader and self.needs(session):
            self.open(session)


class Probes(Trials):
    """The trials that have to know when a fault begins, and so run beside the faults."""

    async def prepare(self):
        await super().prepare()
        self.rival = Eager(f"{self.prefix}-rival", self.cluster, self.deliveries)

    async def fence(self, shard, operation, style, ready, begun, answered):
        """A holder with a backlog stays with the old leader, while a rival suspends or takes the channel.

        The holder gets one message for each credit or follow, so each message shows when it was asked for.
        """
        place, holder, asked = self.place_in(shard, "fence"), self.clients[-1], []
        backlog = [self.message() for _ in range(100)]
        for _ in range(MAX_UNREAD_MESSAGES // len(backlog)):
            await self.operator.call("append", (*place[:2], ""), {"messages": backlog})
        await self.rival.call("inspect", place)
        ask = await (self.follower if style == "lease" else self.creditor)(holder, place)
        ready.set_result(None)

        async def take_over():
            await begun.wait()
            # By now the fault is in place, and no new leader is.
            argument = {"suspend": {"duration": 60_000}, "attach": {"window": 1}, "lease": 60_000}[operation]
            call = await self.rival.call(operation, place, argument, deadline=RIVAL_DEADLINE, duration=60)
            answered.set_result(None)
            return call

        rival = asyncio.create_task(take_over())
        # A holder that waits asks at the first wrong moment. The others keep the old leader's lease in use.
        while style != "waits" and not rival.done():
            request = asyncio.create_task(ask())
            asked.append(request)
            await asyncio.wait([request, rival], return_when=asyncio.FIRST_COMPLETED)
            await asyncio.wait([rival], timeout=0.01)
        await rival
        asked.append(asyncio.create_task(ask()))
        requests = [request for request in await asyncio.gather(*asked) if request]
        self.finish("fence", place, style=style, rival=rival.result(), requests=requests[-5:], **self.fault)

    async def creditor(self, holder, place):
        hold, deliveries = await holder.attach(place, 1), self.deliveries.watch(place)
        while not hold.buffer:
            await asyncio.sleep(0.01)

        async def ask():
            if not hold.buffer:
                return None
            seen, link, start = len(deliveries), hold.session.link, now()
            await hold.take()
            while len(deliveries) == seen and now() < start + 1.5:
                await asyncio.sleep(0.002)
            return {"start": start, "node": link and link.node, "got": [d["at"] for d in deliveries[seen : seen + 1]]}

        return ask

    async def follower(self, holder, place):
        lease = await holder.call("lease", place, 60_000)
        argument, session = {"max_bytes": 1, "round": lease["round"]}, holder.sessions[lease["shard"]]

        async def ask():
            link = session.link
            call = await holder.call("follow", place, dict(argument), token=lease["token"], deadline=1.5)
            if call.get("messages"):
                argument.update(after=wire.from_position(call["messages"][-1][0]), goes_on=1)
            got = [call["end"]] * bool(call.get("messages"))
            return {"start": call["start"], "node": link and link.node, "got": got}

        return ask

    async def serve(self, shard, start, what):
        """A message goes through the shard, from an attach to its delivery."""
        place = self.place_in(shard, "serve")
        deliveries = self.deliveries.watch(place)
        hold, send = await asyncio.gather(self.operator.attach(place, 0), self.send(self.operator, place))
        while not deliveries and now() < start + 2 * SERVES_WITHIN:
            await asyncio.sleep(0.02)
        self.finish("serve", place, start=start, what=what, send=send, deliveries=deliveries)
        if hold:
            hold.end()


class Failovers(Cluster):
    def faults(self):
        fences = [self.cut_leader, self.pause_and_cut_leader, self.mute_leader, self.deafen_leader] * 2
        fences += [self.pause_leader, self.cut_leader_and_restart_followers, self.hand_over]
        restarts = [self.restart_while_down, self.roll_back_while_down]
        faults = fences + restarts + [self.kill_all]
        self.random.shuffle(faults)
        return faults

    async def suffer(self):
        self.probes = Probes(self.addresses, "probe", Record(self.folder / "record-probe.jsonl"), self.random)
        await self.probes.prepare()
        await super().suffer()
        await self.probes.settle()
        self.probes.record.file.close()

    # ---- An old leader and a new one ----

    async def with_fences(self, node, harm, heal=None):
        """Harms a leader while holders of its shards have backlogs, and heals it once their rivals are answered."""
        for node in [node, *self.nodes]:
            replicas = (await ask_node(node.address, "status") or {}).get("replicas", ())
            if led := [r["shard"] for r in replicas if r.get("role") == LEADER and r.get("shard")]:
                break
        kinds = [(o, style) for o in ("suspend", "attach", "lease") for style in ("waits", "streams", "lease")]
        cases = [(shard, *kind) for shard in self.random.sample(led, min(len(led), PROBED_SHARDS)) for kind in kinds]
        ready, answered = ([asyncio.get_running_loop().create_future() for _ in cases] for _ in range(2))
        begun = asyncio.Event()
        trials = asyncio.gather(*(self.probes.fence(*c, r, begun, a) for c, r, a in zip(cases, ready, answered)))
        await asyncio.wait([trials, asyncio.gather(*ready)], return_when=asyncio.FIRST_COMPLETED)
        await asyncio.sleep(self.random.uniform(0.1, 0.3))
        start = now()
        harm(node)
        self.probes.fault = {"fault": harm.__name__, "harmed": start, "old_leader": node.number}
        begun.set()
        await asyncio.wait([trials, asyncio.gather(*answered)], return_when=asyncio.FIRST_COMPLETED)
        if heal:
            # The holders' last requests are then waiting in its sockets.
            await asyncio.sleep(0.02)
            heal(node)
        await trials

    async def cut_leader(self, node, *_):
        def cut(node):
            self.separate([node], self.others(node))

        await self.with_fences(node, cut)

    async def mute_leader(self, node, *_):
        def mute(node):
            self.drop((node.host, host) for host in self.others(node))

        await self.with_fences(node, mute)

    async def deafen_leader(self, node, *_):
        def deafen(node):
            self.drop((host, node.host) for host in self.others(node))

        await self.with_fences(node, deafen)

    async def pause_leader(self, node, *_):
        def pause(node):
            node.process.send_signal(signal.SIGSTOP)

        await self.with_fences(node, pause, lambda node: node.process.send_signal(signal.SIGCONT))

    async def pause_and_cut_leader(self, node, *_):
        """When it wakes, no peer tells it of the new term, and only its own clock can stop it."""

        def pause_and_cut(node):
            node.process.send_signal(signal.SIGSTOP)
            self.separate([node], self.others(node))

        await self.with_fences(node, pause_and_cut, lambda node: node.process.send_signal(signal.SIGCONT))

    async def cut_leader_and_restart_followers(self, node, *_):
        """The followers that granted the old leader's lease start again without their memory of it.

        Of three nodes, those two lack a witness until the cut is healed, and so the rivals get no answer.
        """

        def cut_and_restart(node):
            self.separate([node], self.others(node))
            for other in self.nodes:
                if other is not node:
                    other.stop()
                    other.start()

        await self.with_fences(node, cut_and_restart)

    async def hand_over(self, node, *_):
        def terminate(node):
            node.process.send_signal(signal.SIGTERM)
            stopping.append(node)

        stopping = []
        await self.with_fences(node, terminate)
        status = await asyncio.to_thread(stopping[0].process.wait)
        self.record.expect("nodes", "SIGTERM ends a node with status 0", 0, status)
        stopping[0].start()

    # ---- A restart while another node is down ----

    async def all_serve(self, what):
        start = now()
        await asyncio.gather(*(self.probes.serve(shard["id"], start, what) for shard in self.shards))

    async def restart_while_down(self, down, crashed, stopped):
        down.stop()
        await asyncio.sleep(EXCUSED_AFTER)
        running = [node for node in self.nodes if node is not down]
        for what, nodes, how in [
            ("a crash", [crashed], signal.SIGKILL),
            ("a SIGTERM", [stopped], signal.SIGTERM),
            ("a crash of all the others", running, signal.SIGKILL),
        ]:
            for node in nodes:
                await asyncio.to_thread(node.stop, how)
            for node in nodes:
                node.start()
            await self.all_serve(what)
        down.start()

    async def roll_back_while_down(self, down, forgetful, knowing):
        """An ambush, in which the copy was taken after its node had excused the one that lacks the newest writes."""
        down.stop()
        await asyncio.sleep(EXCUSED_AFTER)
        await self.copy_disk(forgetful, wait=False)
        await asyncio.sleep(ROLLBACK_AGE + 1)
        knowing.process.send_signal(signal.SIGSTOP)
        self.swap_disk(forgetful)
        down.start()
        await asyncio.sleep(4)
        knowing.process.send_signal(signal.SIGCONT)


class Overload(Cluster):
    """The faults of the act `faults`, on nodes whose budget for sessions is too small for the load's bursts."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        for node in self.nodes:
            node.options += ["--max-session-bytes", SESSION_BYTES]

    async def suffer(self):
        """A client first fills the budget of every other shard, by bursts whose outcomes it never releases."""
        hog = Trials(self.addresses, "hog", Record(os.devnull), self.random)
        await hog.prepare()
        for shard in hog.cluster["shards"][1::2]:
            place = hog.place_in(shard["id"], "burst")
            sends = await asyncio.gather(*(hog.send(hog.operator, place) for _ in range(MAX_UNREAD_MESSAGES)))
            refused = any(send.get("code") == "OVERLOADED" for send in sends)
            self.record.expect("pipelines", "a burst beyond the budget for sessions is refused", True, refused)
        await super().suffer()
