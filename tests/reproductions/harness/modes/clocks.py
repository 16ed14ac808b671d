"""Every client has TLS and a token. One wall clock drifts by 8% while its node is cut off, and later is wrong by hours in each direction."""
import asyncio, os, random, time
from subprocess import DEVNULL, PIPE

from cluster import BIN, addr, sh
from links import both_ways, host
from modes import Rule, serving


class Mode(serving.Serving):
    IS_SECURE = True
    RULES = serving.RULES + [
        Rule("D15 a new client with a good token is served", "good token", lambda it: it.code == "ok", lambda it: {"code": "TOKEN_EXPIRED"}),
        Rule("D15 D65 D67 a token that has expired grants nothing", "expired token", lambda it: it.code != "ok", lambda it: {"code": "ok"}),
    ]

    def token(self, expires):
        return sh(f"cd {self.cluster.root} && '{BIN}' token create app --admin --topic '*' --expires {expires}").strip()

    async def prepare(self):
        self.expired, os.environ["RUNNEL_TOKEN"] = self.token("1s"), self.token("1h")
        await super().prepare()

    async def harm(self):
        percent, hours = self.random.choice([8, -8]), self.random.choice([2, 24])
        plans = [(f"a drift of {percent}%", lambda: self.drift(percent)),
                 (f"a clock {hours} h ahead", lambda: self.be_wrong(hours)), (f"a clock {hours} h behind", lambda: self.be_wrong(-hours))]
        for words, fault in plans:
            if not await self.watch(words, fault()):
                return

    async def drift(self, percent):
        node = self.bad_clock

        async def creep():
            while True:
                self.machines[node].add("clock_ms", percent)
                await asyncio.sleep(0.1)
        creeping = asyncio.create_task(creep())
        await self.last(f"clock of {node} drifts by {percent}%", 5)
        await self.last(f"cut {node} off", self.random.uniform(35, 50), self.links.cut(both_ways([host(node)], self.peers(node))))
        await self.last("the drift goes on", 12, creeping.cancel)
        self.machines[node].set("clock_ms", 0)

    async def be_wrong(self, hours):
        async def knock(kind, token):
            """Each is a process of its own, since so many new clients with TLS would hold up this one's event loop."""
            servers = ",".join(random.sample([addr(it) for it in self.cluster.ids], len(self.cluster.ids)))
            name = random.choice(list(self.channel_of_shard.values()))
            process = await asyncio.create_subprocess_exec(BIN, "send", name, "knock", "--deadline", "10s", stdout=DEVNULL, stderr=PIPE,
                                                           env=os.environ | {"RUNNEL_SERVERS": servers, "RUNNEL_TOKEN": token})
            words = (await process.communicate())[1].decode()
            self.note(kind, hours=hours, servers=servers, name=name, code=words or "failed" if process.returncode else "ok")

        mend, knocks = self.machines[self.bad_clock].add("clock_ms", hours * 3_600_000), []
        self.history.append((time.monotonic(), 20, f"clock of {self.bad_clock} is out by {hours} h"))
        for n in range(40):
            knocks += [asyncio.create_task(knock("good token", os.environ["RUNNEL_TOKEN"])), asyncio.create_task(knock("expired token", self.expired))]
            if n == 20:
                await self.kill(self.bad_clock, 0)
            await asyncio.sleep(0.5)
        await asyncio.gather(*knocks)
        mend()
