"""Clients are cut off with calls unanswered, some for less than the ten minutes that a shard remembers them, and some for more.

It needs LIMIT=1200. The usual load ends with the faults, since its record would take too long to judge, and a light one goes on.
"""
import asyncio

from callers import client_at
from ledger import Ledger
from links import both_ways, host, one_way
from modes import Base, Rule, insist, outcome, usual
from runnel import Unknown
from verdict import say

REMEMBERED, ABSENCES, FIRST_HOST, SENDS, PATIENCE = 600, [70, 540, 720], 30, 5, 900


def is_explained(it):
    """A call that the shard has applied is ok, unless the client was away for too long to be told."""
    return it.code == "ok" or it.away > REMEMBERED and it.code == "SESSION_FORGOTTEN" and it.is_unknown


class Mode(Base):
    # A new leader may count the ten minutes afresh, so the faults end early enough for the longest absence.
    SECONDS, FAULTS = 60, usual("kill", "terminate", "freeze")
    RULES = [
        Rule("C10 C11 a call is ok, or after ten minutes unknown", "call", is_explained, lambda it: {"code": "SESSION_FORGOTTEN", "is_unknown": False}),
        Rule("C10 C7 retried sends are stored once and in order", "sends", lambda it: it.after == it.bodies[:len(it.after)] and len(it.after) >= it.ok,
             lambda it: {"after": it.bodies + it.bodies}),
        Rule("C11 a retry that comes too late is never applied", "forgotten", lambda it: it.after == it.before, lambda it: {"after": it.before + [b"late"]}),
        Rule("C10 C11 a retried delete takes nothing that came after it", "delete", lambda it: it.after == [b"new"], lambda it: {"after": []}),
        Rule("D9 a hold outlasts nine minutes away, and a forgotten one is told", "hold", lambda it: it.code == "ok" or (
            it.away > REMEMBERED and it.code == "SESSION_FORGOTTEN"), lambda it: {"code": "silent"}),
    ]

    async def prepare(self):
        await self.client.admin.create_topic("away", idle=float("inf"))

    async def harm(self):
        plans = [(away, way) for away in ABSENCES for way in ("calls", "answers")]
        self.have_left = asyncio.Barrier(len(plans) + 1)
        self.absences = asyncio.gather(*[self.be_away(FIRST_HOST + n, *plan) for n, plan in enumerate(plans)])
        await self.have_left.wait()
        await super().harm()

    async def finish(self):
        ledger = Ledger(self.client, self.channel_of_shard.values())
        ledger.start(gap=0.5, seconds=PATIENCE)
        await self.absences
        await ledger.stop()

    async def be_away(self, at, away, lost):
        """Either the client's calls are lost, or they arrive and their answers are."""
        client, nodes = client_at(at, self.cluster.servers, timeout=PATIENCE), [host(it) for it in self.cluster.ids]
        sent, doomed, held = (f"{stem}{at}" for stem in ("sent", "doomed", "held"))
        bodies = [b"%d" % n for n in range(SENDS + 1)]
        await client.send(sent, bodies[0], topic="away")
        await client.send(doomed, b"old", topic="away")
        hold = await client.attach(held, topic="away")
        await asyncio.sleep(1)
        mend = self.links.cut(both_ways([at], nodes) if lost == "calls" else one_way(nodes, [at]))
        calls = [client.send(sent, body, topic="away") for body in bodies[1:]] + [client.delete(doomed, force=True, topic="away")]
        await asyncio.sleep(3)
        is_deleted = not (await self.client.inspect(doomed, topic="away")).exists
        await self.client.send(doomed, b"new", topic="away")
        await self.have_left.wait()
        await asyncio.sleep(away - 3)

        before = {name: await self.bodies_in("away", name) for name in (sent, doomed)}
        mend()
        results = await asyncio.gather(*map(outcome, calls))
        await insist(lambda: self.client.send(held, b"welcome back", topic="away"))
        try:
            code, _ = await asyncio.wait_for(outcome(hold.next()), 30)
        except TimeoutError:
            code = "silent"
        self.note("hold", away=away, lost=lost, code=code)
        await asyncio.sleep(5)
        after = {name: await self.bodies_in("away", name) for name in (sent, doomed)}
        for code, result in results:
            self.note("call", away=away, lost=lost, code=code, is_unknown=isinstance(result, Unknown))
        self.note("sends", away=away, lost=lost, bodies=bodies, after=after[sent], ok=1 + sum(code == "ok" for code, _ in results[:-1]))
        if is_deleted:
            self.note("delete", away=away, after=after[doomed])
        for name, (code, _) in (sent, results[0]), (doomed, results[-1]):
            if code == "SESSION_FORGOTTEN":
                self.note("forgotten", away=away, lost=lost, before=before[name], after=after[name])
        say(f"After {away} s with its {lost} lost, a client got {[code for code, _ in results]}, and {len(after[sent]) - 1} of its sends are stored.")
