"""All wall clocks leap, and meanwhile machines reboot, one or two at a time, so that each has a witness which knows the time."""
import asyncio, itertools, os, signal, time, uuid

from checker import CLOCK_ERROR
from cluster import sh
from modes import Base, Rule, insist, now, outcome
from verdict import SCRATCH, require

SUSPENSION = 600


class Mode(Base):
    SECONDS = 90
    RULES = [
        Rule("D17 a message has the right time after a reboot in a leap", "stamp", lambda it: it.began - CLOCK_ERROR < it.stamp < it.ended + CLOCK_ERROR,
             lambda it: {"stamp": it.ended + 5}),
        Rule("B8 D17 a suspension outlasts a reboot in a leap", "suspension", lambda it: it.code == "silent", lambda it: {"code": "ok"}),
        Rule("D29 the cluster comes to rest after each reboot", "rest", lambda it: it.is_at_rest, lambda it: {"is_at_rest": False}),
    ]

    async def prepare(self):
        sh(f"cc -O1 -shared -fPIC -o {SCRATCH}/reboot.so {os.path.dirname(__file__)}/../reboot.c -ldl")
        await self.client.admin.create_topic("paused")
        self.holds = []
        for n in range(24):
            await self.client.suspend(f"paused{n}", SUSPENSION, topic="paused")
            await self.client.send(f"paused{n}", b"too early", topic="paused")
            self.holds.append(asyncio.create_task(outcome((await self.client.attach(f"paused{n}", topic="paused")).next())))

    def boot_anew(self, node):
        path, machine = f"{self.cluster.root}/boot_id{node}", self.machines[node]
        with open(path, "w") as file:
            print(uuid.uuid4(), file=file)
        machine.env |= {"LD_PRELOAD": f"{SCRATCH}/reboot.so {SCRATCH}/machine.so", "BOOT_ID": path}

    async def harm(self):
        end = now() + self.seconds
        for count in itertools.cycle([1, 2, 1]):
            step = self.some_step()
            mends = [machine.add("clock_ms", step) for machine in self.machines.values()]
            await self.last(f"all clocks step {step} ms", self.random.uniform(0, 3))
            for nodes in self.random.sample(self.cluster.ids, count), self.random.sample(self.cluster.ids, 1):
                await asyncio.gather(*[self.stop(node, self.random.uniform(0, 4), self.random.choice([signal.SIGKILL, signal.SIGTERM]), "reboot",
                                                 lambda node=node: self.boot_anew(node)) for node in nodes])
                if not self.note("rest", nodes=nodes, step=step, is_at_rest=await asyncio.to_thread(self.cluster.comes_to_rest)).is_at_rest:
                    return
                require(all("reboot.c" in self.cluster.log(node, 100_000) for node in nodes), "A node did not read its new boot id.")
                await asyncio.gather(*[self.stamp(name, step) for name in self.channel_of_shard.values()])
            for mend in mends:
                mend()
            await self.last("the clocks are right", 2)
            if now() > end:
                return

    async def stamp(self, name, step):
        began = time.time()
        await insist(lambda: self.client.send(name, b"when"))
        ended, (_, page) = time.time(), await insist(lambda: self.client.read(name, last=1))
        self.note("stamp", step=step, began=began, ended=ended, stamp=page.messages[-1].time.timestamp())

    async def finish(self):
        for hold in self.holds:
            self.note("suspension", code=hold.result()[0] if hold.done() else "silent")
