"""Holders, a frozen server and readers over HTTP stop reading, while their backlogs pile up. Run as a program, this file is a server with holds."""
import asyncio, os, signal, subprocess, sys

import runnel
from cluster import HTTP_PORT, ip
from modes import Rule, serving
from verdict import say

CHANNELS, MESSAGES, MESSAGE_BYTES, READERS_EACH = 100, 128, 64 << 10, 3
# The backlog has 800 MiB, and seven consumers of each channel leave it unread. This is less than half of one copy.
ALLOWED_MIB = 384
NAMES = [f"slow{n}" for n in range(CHANNELS)]
GROUPS = ["stuck", "stuck2", "frozen", "frozen2"]


def anonymous_mib(pid):
    with open(f"/proc/{pid}/status") as status:
        return sum(int(line.split()[1]) for line in status if line.startswith("RssAnon")) >> 10


class Mode(serving.Serving):
    DISK_MIB = 2500
    RULES = serving.RULES + [
        Rule("B15 C34 D54 the backlogs of slow readers wait on disk", "memory", lambda it: it.grown_mib < ALLOWED_MIB, lambda it: {"grown_mib": 800}),
        Rule("B15 C34 a slow holder's library keeps only its window", "library", lambda it: it.grown_mib < CHANNELS * 2, lambda it: {"grown_mib": 800}),
        Rule("B4 B15 a slow holder gets all of its backlog", "backlog", lambda it: it.seqs == list(range(1, MESSAGES + 2)), lambda it: {"seqs": it.seqs[1:]}),
    ]

    async def prepare(self):
        await super().prepare()
        await self.client.admin.create_topic("slow", groups=GROUPS)
        await asyncio.gather(*[self.client.send(name, b"first", topic="slow") for name in NAMES])
        self.stuck, self.frozen_server = (subprocess.Popen([sys.executable, "-m", "modes.readers", self.cluster.servers, *groups],
                                                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for groups in (GROUPS[:2], GROUPS[2:]))
        for server in self.stuck, self.frozen_server:
            await asyncio.to_thread(server.stdout.readline)

    async def harm(self):
        pids = {node: it.pid for node, it in self.cluster.processes.items()} | {"library": self.stuck.pid}
        before, self.sockets = {name: anonymous_mib(pid) for name, pid in pids.items()}, []
        most = dict(before)

        async def pile_up():
            self.frozen_server.send_signal(signal.SIGSTOP)
            body = os.urandom(MESSAGE_BYTES)
            for n in range(MESSAGES):
                # A node cuts a reader after 30 s, so new ones keep coming.
                if n % 32 == 0:
                    await self.open_readers()
                await asyncio.gather(*[self.client.send(name, body, topic="slow", timeout=60) for name in NAMES], asyncio.sleep(0.3))
                most.update({name: max(most[name], anonymous_mib(pid)) for name, pid in pids.items()})
            self.frozen_server.send_signal(signal.SIGCONT)
        if await self.watch("readers stop reading", pile_up()):
            await self.watch("a node restarts", self.kill(self.bad_disk, 3))
        say("MiB of growth:", grown := {name: most[name] - before[name] for name in pids})
        for name, mib in grown.items():
            self.note("library" if name == "library" else "memory", node=name, grown_mib=mib)

    async def open_readers(self):
        for name in NAMES:
            for node in self.random.sample(self.cluster.ids, READERS_EACH):
                _, writer = await asyncio.open_connection(ip(node), HTTP_PORT)
                writer.transport.pause_reading()
                writer.write(f"GET /v1/topics/slow/{name}?offset=-1&live=sse HTTP/1.1\r\nHost: {ip(node)}\r\n\r\n".encode())
                self.sockets.append(writer)

    async def finish(self):
        for server in self.stuck, self.frozen_server:
            lines = (await asyncio.to_thread(server.communicate, "read\n", 200))[0].splitlines()
            for n in range(2 * CHANNELS):
                self.note("backlog", hold=n, seqs=[int(it) for it in "".join(lines[n:n + 1]).split()])


async def hold_without_reading(servers, groups):
    client = runnel.Client(servers)
    holds = [await client.attach(name, topic="slow", group=group) for group in groups for name in NAMES]
    print("attached", flush=True)
    await asyncio.to_thread(sys.stdin.readline)
    for hold in holds:
        print(*[(await hold.next()).position.seq for _ in range(MESSAGES + 1)], flush=True)

if __name__ == "__main__":
    asyncio.run(hold_without_reading(sys.argv[1], sys.argv[2:]))
