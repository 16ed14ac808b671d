"""A member of a pool, written from "Pools" in docs/reference/protocol.md, and the load that such members work off.

Members commit only what they were delivered. They also extend, overrun, suspend, fail, let go, freeze, leave and die,
while named holders take their channels and may die too.
"""

import asyncio

from . import wire
from .client import Client, Hold
from .cluster import PATIENCE
from .record import now
from .workload import Workload

ROOM = 12
WINDOW = 65536
UNCOUNTED_AFTER = 0.5
MEMBERS_PER_GROUP = 3
# Over the slack that the rules give a deadline.
OVERRUN_BY = 2.5
# And over the tenth that a new leader does not count. Only a long deadline outlives a failover.
LONG_OVERRUN_BY = 3.5


class Member(Client):
    """A client with one member, number 1. `handle_loan` is run for each loan."""

    def __init__(self, name, cluster, record, pool, terms, handle_loan):
        super().__init__(name, cluster, record)
        (self.topic, self.group, self.prefix), self.terms, self.handle_loan = pool, terms, handle_loan
        self.loans, self.asking, self.queue, self.leaving = set(), set(), {}, False

    def needs(self, session):
        return super().needs(session) or (session.shard and not self.leaving)

    def count(self, call, kind):
        """Counts a call against the room until it is answered, or for half a second."""

        def uncount(*_):
            self.asking.discard((kind, call))
            self.ask_for_work()

        self.asking.add((kind, call))
        call.add_done_callback(uncount)
        asyncio.get_running_loop().call_later(UNCOUNTED_AFTER, uncount)

    def free(self):
        return ROOM - len(self.loans) - sum(kind == "attach" for kind, _ in self.asking)

    def join(self, session):
        def repeat(call):
            if call.result().get("code") in ("OVERLOADED", "UNKNOWN_TOPIC", "UNKNOWN_GROUP"):
                self.queue[session] = None
                asyncio.get_running_loop().call_later(UNCOUNTED_AFTER, self.ask_for_work)

        self.queue.pop(session, None)
        argument = {"member": 1, "prefix": self.prefix, "room": max(1, self.free())}
        call = self.call("join", (self.topic, "", self.group), argument, shard=session.shard)
        call.add_done_callback(repeat)
        return call

    def ask_for_work(self):
        while self.alive and not self.leaving and self.free() > sum(kind == "join" for kind, _ in self.asking):
            if not (session := next((session for session in self.queue if session.is_open), None)):
                return
            self.count(self.join(session), "join")

    def die(self):
        for task in self.loans:
            task.cancel()
        super().die()

    def leave(self):
        self.leaving = True
        for session in self.sessions.values():
            if session.is_open:
                session.link.send({"pass": {"shard": session.shard, "member": 1, "leave": True}})

    def on_opened(self, session, opened):
        super().on_opened(session, opened)
        if session.is_open:
            self.on_rejoin(session, None)

    def on_rejoin(self, session, _):
        if session.shard and not self.leaving:
            self.join(session)

    def on_offer(self, session, offer):
        if self.leaving or self.free() <= 0:
            declined = {
                "shard": session.shard,
                "member": 1,
                "channel": offer["channel"],
                "offer": offer.get("offer", 0),
            }
            session.link.send({"pass": {**declined, "leave": self.leaving}})
            self.queue[session] = None
            return
        hold = Hold(self, session, (self.topic, offer["channel"].decode(), self.group), WINDOW)
        hold.token, hold.terms = offer.get("token", 0), self.terms
        argument = {"window": WINDOW, "loan": {"member": 1, **self.terms}}
        call = hold.call("attach", argument, window=WINDOW, loan={"prefix": self.prefix, **self.terms})
        call.add_done_callback(lambda call: call.result()["outcome"] == "ok" and self.lend(hold))
        self.count(call, "attach")

    def lend(self, hold):
        def free_room(task):
            self.loans.remove(task)
            self.ask_for_work()
            if not task.cancelled():
                task.result()

        if len(self.loans) >= ROOM:
            hold.end()
            hold.call("detach")
        else:
            self.loans.add(task := asyncio.create_task(self.handle_loan(hold)))
            task.add_done_callback(free_room)


class Pools(Workload):
    topics = {
        "pooled": {
            **{"idle": wire.NEVER, "history": wire.NEVER, "add_groups": ["default", "second"]},
            **{"max_attempts": 1000, "backoff": 600, "max_backoff": 2000},
        }
    }
    # The pools take the names that begin with `in`.
    kinds = [("inbox", "pooled", 200, 70), ("inrush", "pooled", 8, 8), ("outside", "pooled", 10, 4)]
    notes = {"pooled": True}

    async def prepare(self):
        await self.connect()
        self.members = [self.member(group) for group in ("default", "second") for _ in range(MEMBERS_PER_GROUP)]
        self.doomed = set()

    def member(self, group):
        terms = {"deadline": self.random.choice((1000, 2000, 8000)), "turn": self.random.choice((2, 5, 64))}
        name, pool = f"{self.prefix}-member{next(self.serials)}", ("pooled", group, f"{self.prefix}/in")
        return Member(name, self.steady.cluster, self.record, pool, terms, self.work)

    async def run(self, stop):
        for name, _, _, rate in self.kinds:
            self.spawn(self.repeat(rate, lambda name=name: self.burst(name)))
        for rate, action in [
            (4, self.give_birth),
            (5, lambda: self.borrow_by_name(self.pick("inbox", "inbox", "inrush"), self.agent())),
            (0.2, self.hold_and_die),
            (3, lambda: self.suspend(self.pick("inbox"), 3)),
            (15, lambda: self.ask("inspect", self.pick(*self.classes))),
            (0.4, self.harm_member),
            (0.3, self.reconnect),
        ]:
            self.spawn(self.repeat(rate, action))
        await stop
        for client in (self.replace(0), *self.doomed):
            client.die()

    async def doom(self, client, seconds):
        self.doomed.add(client)
        await self.rest(seconds)
        client.die()
        self.doomed.remove(client)

    async def burst(self, name):
        place, client = self.pick(name), self.agent()
        await asyncio.gather(*(self.send(client, place, 100) for _ in range(8 if name == "inrush" else 1)))

    async def give_birth(self):
        """One message and no other call, so that nothing makes up for a lost wake-up."""
        await self.send(self.steady, ("pooled", f"{self.prefix}/infant-{next(self.serials)}"), 100)

    async def borrow_by_name(self, place, client):
        if hold := await self.hold(place, client):
            await self.rest(self.random.uniform(0.1, 5))
            hold.end()
            await hold.call("detach")

    async def hold_and_die(self):
        client = Client(f"{self.prefix}-mortal{next(self.serials)}", self.steady.cluster, self.record)
        holding = asyncio.gather(*(self.hold(self.pick("inbox"), client) for _ in range(10)))
        await self.doom(client, 1)
        await holding

    def haunt(self, hold):
        if hold.client.alive:
            super().haunt(hold)

    def replace(self, index):
        old, self.members[index] = self.members[index], self.member(self.members[index].group)
        return old

    async def harm_member(self):
        index, choice = self.random.randrange(len(self.members)), self.random.randrange(4)
        member = self.members[index]
        if choice == 0:
            self.replace(index).die()
        elif choice == 1:
            self.replace(index).leave()
            await self.doom(member, 2)
        elif choice == 2:
            member.drop_connections()
        else:
            member.freeze(True)
            await self.rest(self.random.uniform(1, 5))
            member.freeze(False)

    async def work(self, loan):
        deadline = loan.terms["deadline"] / 1000
        while position := await loan.take():
            choice = self.random.random() if self.running else 1
            if choice < 0.003 and deadline < 3:
                # It does not look at what it has been told meanwhile.
                await asyncio.sleep(deadline + OVERRUN_BY)
            elif choice < 0.006:
                for _ in range(4):
                    await asyncio.sleep(0.5)
                    loan.call("extend", loan.terms["deadline"])
            elif choice < 0.012:
                loan.call("fail")
                return loan.restart()
            elif choice < 0.024:
                return self.commit_and_suspend(loan, position)
            elif choice < 0.03:
                loan.end()
                return loan.call("detach")
            elif choice < 0.3:
                await asyncio.sleep(0.03)
            elif choice < 0.303 and deadline >= 3:
                await asyncio.sleep(deadline + LONG_OVERRUN_BY)
            loan.commit(position)
        if self.running and loan.client.alive and self.random.random() < 0.1:
            loan.call("extend", loan.terms["deadline"])

    def commit_and_suspend(self, loan, position):
        def note_commit(call):
            entry = call.result()
            self.record.write("call", **{**entry, "id": entry["id"] - 0.5, "operation": "commit", "position": position})

        argument = {"duration": 1500, "commit": wire.from_position(position)}
        loan.call("suspend", argument, duration=1.5).add_done_callback(note_commit)
        loan.restart()

    async def finish_unprompted(self):
        """The pools must read everything. Then again, with no failover to prompt them and a member of each frozen."""
        pooled = [channel for channel in sorted(self.used) if "/in" in channel[1]]
        await asyncio.gather(*map(self.await_pools, pooled))
        for member in self.members[::MEMBERS_PER_GROUP]:
            member.freeze(True)
        await asyncio.gather(*(self.send(self.steady, channel, 100) for channel in pooled))
        await asyncio.gather(*map(self.await_pools, pooled))
        for member in self.members:
            member.freeze(False)

    async def await_pools(self, channel):
        # Under the 60 s after which a node closes a frozen member's connection, and so frees what it was offered.
        deadline, place = now() + PATIENCE / 2, (*channel, "default")
        while now() < deadline:
            seen = await self.steady.call("inspect", place)
            if seen["outcome"] == "ok" and not any(group["unread"] for group in seen["groups"].values()):
                break
            await asyncio.sleep(1)
        await self.steady.call("inspect", place, worked_off=True)
