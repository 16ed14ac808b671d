"""Sends fill all disks. Many groups then consume a backlog and channels are deleted, while one node at a time restarts."""
import asyncio, itertools, os, random, shutil

from modes import Base, Rule, insist, now, outcome
from probes import failing, probe_until_served

# Long names and many groups make each commit rewrite much of the index.
GROUPS, CHANNELS, NAME_BYTES, CONSUMERS = [f"g{n}" for n in range(32)], 18_000, 250, 300


class Mode(Base):
    DISK_MIB, SECONDS = 700, 150
    RULES = [
        Rule("D25 attaches, commits, reads and deletes go on when disks are full", "call", lambda it: it.code == "ok", lambda it: {"code": "DISK_FULL"}),
        Rule("B6 B12 full disks lose no message and no commit", "backlog", lambda it: it.stored == [b"e"] and not it.moved_back,
             lambda it: {"moved_back": ["g0"]}),
        Rule("D25 D29 sends resume once the operator has deleted a topic", "resumed", lambda it: it.deletion == "ok" and not it.stopped,
             lambda it: {"stopped": [1]}),
        Rule("D30 SIGTERM ends a node within 20 s, with status 0", "terminate", lambda it: it.status == 0, lambda it: {"status": -9}),
    ]

    async def prepare(self):
        await self.client.admin.create_topic("events", groups=GROUPS)
        await self.client.admin.create_topic("bulk")
        names, self.positions, self.committed = [random.randbytes(NAME_BYTES // 2).hex() for _ in range(CHANNELS)], {}, {}
        for at in range(0, CHANNELS, 1000):
            some = names[at:at + 1000]
            self.positions.update(zip(some, await asyncio.gather(*[self.client.send(name, b"e", topic="events", timeout=60) for name in some])))

    async def fill(self):
        """It goes on for as long as the consumers do, and so takes up whatever room they make."""
        body = os.urandom(256 << 10)
        while True:
            name = f"b{random.getrandbits(48)}"
            code, _ = await outcome(self.client.send(name, body, topic="bulk"))
            if code == "ok":
                self.bulk.append(name)
            else:
                if code == "DISK_FULL":
                    self.is_full.set()
                await asyncio.sleep(0.2)

    async def call(self, what, make):
        """The documents let a call be refused as OVERLOADED while the log is reclaimed, so that is repeated for 30 s."""
        began = now()
        while (result := await outcome(make()))[0] == "OVERLOADED" and now() < began + 30:
            await asyncio.sleep(0.1)
        self.note("call", what=what, code=result[0], seconds=round(now() - began, 1), words=result[0] != "ok" and result[1].message)
        return result[1] if result[0] == "ok" else None

    async def consume(self, work, end):
        for group, name in work:
            if now() > end:
                return
            if lease := await self.call("lease", lambda: self.client.lease(name, 600, topic="events", group=group, timeout=15)):
                await self.call("commit", lambda: lease.commit(self.positions[name], timeout=15))
                if self.facts[-1].code == "ok":
                    self.committed.setdefault(name, []).append(group)
            if random.random() < 0.01:
                await self.call("read", lambda: self.client.read(name, topic="events", timeout=15))
            if random.random() < 0.001 and self.bulk:
                doomed = self.bulk.pop(0)
                await self.call("delete", lambda: self.client.delete(doomed, force=True, topic="bulk", timeout=15))

    async def harm(self):
        self.bulk, self.is_full = [], asyncio.Event()
        filling = asyncio.create_task(self.fill())
        await asyncio.wait_for(self.is_full.wait(), 120)
        await self.last(f"DISK_FULL, with {self.free_mib()} MiB free", 0)
        work, end = ((group, name) for group in GROUPS for name in self.positions), now() + self.seconds
        consumers = asyncio.gather(*[self.consume(work, end) for _ in range(CONSUMERS)])
        # A restart makes room, so the first part has none.
        await asyncio.sleep(0.6 * self.seconds)
        stops = itertools.cycle([self.kill, self.terminate])
        while now() + 15 < end:
            await asyncio.sleep(self.random.uniform(5, 15))
            process, stop = self.cluster.processes[self.bad_disk], next(stops)
            await stop(self.bad_disk, 3)
            self.note(stop.__name__, status=process.returncode)
        await consumers
        filling.cancel()
        await self.last(f"the operator deletes a topic, with {self.free_mib()} MiB free", 0)
        deletion, _ = await insist(lambda: self.client.admin.delete_topic("bulk"), 30)
        stopped = failing(await probe_until_served(self.client, self.channel_of_shard, 45))
        self.note("resumed", deletion=deletion.replace("UNKNOWN_TOPIC", "ok"), stopped=stopped, free_mib=self.free_mib())

    def free_mib(self):
        return [shutil.disk_usage(self.cluster.disk(node)).free >> 20 for node in self.cluster.ids]

    async def finish(self):
        async def read_back(name):
            groups = (await self.client.inspect(name, topic="events", timeout=30)).groups
            self.note("backlog", name=name, stored=await self.bodies_in("events", name),
                      moved_back=[it for it in self.committed.get(name, []) if groups[it].committed != self.positions[name]])
        await asyncio.gather(*map(read_back, random.sample(list(self.positions), 500)))
