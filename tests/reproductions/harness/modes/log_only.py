"""A full replica that is far behind keeps only the log while a second node is dead. The third node's disk is then lost.

The commits and deletes of that time are then only on the full disk, and the messages only on the node that was dead.
"""
import asyncio, os, shutil

from cluster import sh
from modes import Base, Rule, insist

BACKLOG_MIB, CHANNELS, MESSAGES, FREE_MIB = 450, 45, 40, 100


class Mode(Base):
    DISK_MIB = 1400
    RULES = [
        Rule("D25 commits and deletes go on beside a log-only replica", "call", lambda it: it.code == "ok", lambda it: {"code": "UNAVAILABLE"}),
        Rule("B6 C1 a commit that a log-only replica confirmed outlasts the leader's disk", "commit", lambda it: it.found >= it.confirmed,
             lambda it: {"found": (0, 0)}),
        Rule("D13 a delete that a log-only replica confirmed outlasts the leader's disk", "delete", lambda it: not it.exists, lambda it: {"exists": True}),
        Rule("B2 a replica that discards its copy loses no message", "backlog", lambda it: it.count == MESSAGES, lambda it: {"count": 0}),
    ]

    async def harm(self):
        full, absent, last = self.random.sample(self.cluster.ids, 3)
        disk, body = self.cluster.disk(full), os.urandom((BACKLOG_MIB << 20) // CHANNELS // MESSAGES)
        sh(f"fallocate -l {(shutil.disk_usage(disk).free >> 20) - FREE_MIB}M {disk}/junk")
        await self.last(f"disk of {full} has {FREE_MIB} MiB free", 5)
        self.positions, self.confirmed, self.deleted = {f"backlog{n}": [] for n in range(CHANNELS)}, {}, []
        for _ in range(MESSAGES):
            for name, at in zip(self.positions, await asyncio.gather(*[self.client.send(name, body, timeout=60) for name in self.positions])):
                self.positions[name].append(at)
        await asyncio.gather(*[self.client.send(f"doomed-{name}", b"x", timeout=60) for name in self.positions])

        self.kept_down.update([absent, last])
        self.cluster.kill(absent)
        await self.last(f"kill {absent}", 10)
        await asyncio.gather(*map(self.consume, self.positions))
        await asyncio.to_thread(self.cluster.show_status)
        self.cluster.kill(last)
        shutil.rmtree(self.cluster.data(last))
        for node in absent, last:
            self.cluster.start(node)
        self.kept_down.clear()
        await self.last(f"empty {last}, and start {absent}", 15, lambda: os.remove(f"{disk}/junk"))

    async def call(self, make):
        code, answer = await insist(make, 30)
        self.note("call", code=code, words=code != "ok" and answer.message, used_mib=self.cluster.used_mib())
        return code, answer

    async def consume(self, name):
        code, hold = await self.call(lambda: self.client.attach(name, timeout=30))
        for position in self.positions[name][:-1] if code == "ok" else []:
            if (await self.call(lambda: hold.commit(position, timeout=30)))[0] != "ok":
                break
            self.confirmed[name] = tuple(position)
            await asyncio.sleep(0.3)
        if (await self.call(lambda: self.client.delete(f"doomed-{name}", force=True, timeout=30)))[0] == "ok":
            self.deleted.append(f"doomed-{name}")

    async def finish(self):
        for name, confirmed in self.confirmed.items():
            self.note("commit", name=name, confirmed=confirmed, found=tuple((await self.client.inspect(name)).groups["default"].committed or (0, 0)))
        for name in self.deleted:
            self.note("delete", name=name, exists=(await self.client.inspect(name)).exists)
        for name in self.positions:
            self.note("backlog", name=name, count=len(await self.bodies_in("default", name)))
