"""Servers answer turns behind a load balancer. One message kills whichever takes it, and later servers and nodes fail at random.

Run as a program, this file is one such server.
"""
import asyncio, itertools, os, random, subprocess, sys, time

import turn_servers
from callers import BALANCER, client_at
from checker import CLOCK_ERROR
from cluster import PORT
from modes import Base, Rule, insist, now, outcome, usual
from recorder import BALANCED_HOST
from runnel.turns import Turns
from turn_servers import statuses, until

POSTPONEMENT, CONCURRENCY, SERVERS = 4, 8, 3


class Fleet(turn_servers.Fleet):
    def start(self):
        return subprocess.Popen([sys.executable, "-m", "modes.balancer"], env=os.environ | {"ATTEMPTS": self.log})


def is_answered(it):
    """A turn may back off for long only if the check has killed four of its servers."""
    return it.turns == it.wanted or it.killed >= 4 and any(status == "postponed" for _, status, _ in it.turns)


class Mode(Base):
    SECONDS, GAP = 60, 4
    FAULTS = usual("kill", "terminate", "freeze", "isolate", "cut_one_link", "slow_links", "hang_syncs")
    RULES = [
        Rule("C37 D63 a poison message backs off after four servers", "poison", lambda it: it.statuses == ["postponed"] and it.deaths <= 4,
             lambda it: {"deaths": 5}),
        Rule("D60 a stop ends a turn that backs off, and the next one runs", "stop", lambda it: it.statuses == ["stopped", "completed"],
             lambda it: {"statuses": ["postponed", "queued"]}),
        Rule("D56 D57 D60 D63 each turn is answered once and in order", "conversation", is_answered, lambda it: {"turns": it.turns[1:], "killed": 0}),
        Rule("D59 what a reader has seen is never taken back", "conversation", lambda it: not it.taken_back, lambda it: {"taken_back": ["1 2 "]}),
        Rule("D62 a postponed turn runs again at its time", "postponed",
             lambda it: it.gap is not None and POSTPONEMENT - CLOCK_ERROR < it.gap < POSTPONEMENT + 3, lambda it: {"gap": 1}),
        Rule("D62 a postponed turn takes up no worker", "postponed together", lambda it: it.spread < POSTPONEMENT - CLOCK_ERROR,
             lambda it: {"spread": POSTPONEMENT}),
    ]

    async def prepare(self):
        self.turns, self.fleet, self.killed = await Turns.open(self.client), Fleet(self.cluster, SERVERS), set()
        self.restarting = asyncio.create_task(self.fleet.supervise())
        await self.fleet.ready()
        self.has_begun = asyncio.Event()

    def trials(self):
        return [self.keep_talking(n) for n in range(6)]

    async def harm(self):
        """The documents count no death during a failover, so the nodes are left alone until the poison backs off."""
        await self.postpone()
        self.has_begun.set()
        await self.poison()
        harming = asyncio.create_task(super().harm())
        while not (await asyncio.wait([harming], timeout=self.random.uniform(4, 10)))[0]:
            server = self.random.choice(self.fleet.processes)
            if self.random.random() < 0.6:
                self.killed.add(server.pid)
                await self.last("kill a server", 0, server.kill)
            else:
                await self.freeze_process(server, "freeze a server", self.random.uniform(1, 6))

    async def postpone(self):
        """There are more such turns than workers, so some would have to wait if the others kept theirs."""
        names = [f"postponed{n}" for n in range(CONCURRENCY * SERVERS + 6)]
        await asyncio.gather(*[self.turns.send(name, f"postpone {POSTPONEMENT}") for name in names])
        await until(lambda: all(self.fleet.attempts(name)[1:] for name in names), 20)
        starts = [[at for at, _, _ in self.fleet.attempts(name)] for name in names]
        for name, times in zip(names, starts):
            self.note("postponed", name=name, gap=times[1] - times[0] if times[1:] else None)
        firsts = [times[0] if times else time.time() for times in starts]
        self.note("postponed together", spread=max(firsts) - min(firsts))

    async def poison(self):
        await self.turns.send("poison", "crash")
        await turn_servers.comes_to(self.turns, "poison", ["postponed"], 50)
        self.note("poison", statuses=await statuses(self.turns, "poison"), deaths=len(self.fleet.attempts("poison")))
        await self.turns.send("poison", "count 1")
        await self.turns.stop("poison")
        await turn_servers.comes_to(self.turns, "poison", ["stopped", "completed"], 15)
        self.note("stop", statuses=await statuses(self.turns, "poison"))

    async def keep_talking(self, number):
        await self.has_begun.wait()
        for n in itertools.count():
            if not self.is_loading:
                return
            await self.talk(f"talk{number}-{n}")

    async def talk(self, name):
        wanted, texts, taken_back, turns = [], {}, [], []
        for id in "abc":
            count = random.randint(1, 12)
            wanted.append((id, "completed", "".join(f"{n} " for n in range(1, count + 1))))
            for _ in range(random.choice([1, 2])):
                await insist(lambda: self.turns.send(name, f"count {count}", id=id))
        end = None
        while turns != wanted and now() < (end or now() + 1):
            end = end or not self.is_loading and now() + 45
            code, states = await outcome(self.turns.read(name))
            if code == "ok":
                turns = [(it["id"], it["status"], it["text"]) for it in states]
                taken_back += [(texts[id], text) for id, _, text in turns if not text.startswith(texts.get(id, ""))]
                texts.update((id, text) for id, _, text in turns)
            await asyncio.sleep(0.2)
        attempts = self.fleet.attempts(name)
        self.note("conversation", name=name, turns=turns, wanted=wanted, taken_back=taken_back, attempts=attempts,
                  killed=len(self.killed & {pid for _, pid, _ in attempts}))


async def serve():
    async with client_at(BALANCED_HOST, f"127.0.0.{BALANCER}:{PORT}") as client:
        while (opened := await outcome(Turns.open(client)))[0] != "ok":
            await asyncio.sleep(0.2)
        serving = asyncio.create_task(opened[1].serve(turn_servers.answer, concurrency=CONCURRENCY))
        await asyncio.sleep(0.5)
        with open(os.environ["ATTEMPTS"] + f".ready.{os.getpid()}", "w"):
            await serving

if __name__ == "__main__":
    asyncio.run(serve())
