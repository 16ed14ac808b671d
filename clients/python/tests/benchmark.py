"""What one process pays for holding many conversations, and the most that it can carry.

Run it as `clients/python/benchmark`. The process does the whole of an agent server's part: it sends each
message, receives it in that conversation's own task, and awaits its commit. CPU time is the system's account.
"""

from __future__ import annotations

import argparse
import asyncio
import json
import os
import random
import resource
import struct
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path

from cluster import Cluster, until

import runnel

BODY_BYTES = 512
# For the maximum: so many messages are always between their send and their commit.
IN_FLIGHT = 1_000
STAMP = struct.Struct("dQ")


class Load:
    def __init__(self, client: runnel.Client, conversations: int) -> None:
        self.client = client
        self.names = [f"bench-{os.getpid()}-{n}" for n in range(conversations)]
        self.sent_to = [0] * conversations
        self.sent = self.committed = self.attached = 0
        self.waits: list[float] = []
        self.is_saturating = False

    def send(self, scheduled: float, index: int | None = None) -> None:
        index = random.randrange(len(self.names)) if index is None else index
        self.sent += 1
        self.sent_to[index] += 1
        body = STAMP.pack(scheduled, self.sent_to[index]) + os.urandom(BODY_BYTES - STAMP.size)
        # A send that fails is never committed, which ends the run.
        self.client.send(self.names[index], body)

    async def converse(self, name: str) -> None:
        async with self.client.attach(name) as hold:
            self.attached += 1
            expected = 0
            async for message in hold:
                scheduled, number = STAMP.unpack_from(message.body)
                expected += 1
                assert number == expected, "a message is missing or doubled"
                self.waits.append(time.monotonic() - scheduled)
                await hold.commit(message)
                self.committed += 1
                if self.is_saturating:
                    self.send(time.monotonic())

    async def paced(self, rate: float, seconds: float) -> None:
        """Open loop: a late send is made all the same, and its wait runs from when it was due."""
        due = time.monotonic()
        end = due + seconds
        while (due := due + random.expovariate(rate)) < end:
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            self.send(due)

    async def saturated(self, seconds: float) -> None:
        self.is_saturating = True
        for _ in range(IN_FLIGHT):
            self.send(time.monotonic())
        await asyncio.sleep(seconds)
        self.is_saturating = False

    async def backlog(self, messages: int) -> None:
        for _ in range(messages):
            self.send(time.monotonic(), 0)


async def measure(name: str, load: Load, offer: Awaitable[None]) -> None:
    load.waits, committed = [], load.committed
    before, start = resource.getrusage(resource.RUSAGE_SELF), time.monotonic()
    await offer
    await until(lambda: load.committed == load.sent)
    after, seconds = resource.getrusage(resource.RUSAGE_SELF), time.monotonic() - start
    cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    count, waits = load.committed - committed, sorted(load.waits)
    figures = {
        "run": name,
        "per_s": round(count / seconds),
        "core_percent": round(100 * cpu / seconds, 1),
        "cpu_us_per_msg": round(1e6 * cpu / count),
        "p50_ms": round(1e3 * waits[count // 2], 1),
        "p99_ms": round(1e3 * waits[count * 99 // 100], 1),
        "max_rss": after.ru_maxrss,
    }
    print(json.dumps(figures), flush=True)


async def run(servers: list[str], arguments: argparse.Namespace) -> None:
    async with runnel.Client(servers, timeout=60) as client:
        load = Load(client, arguments.conversations)
        tasks = [asyncio.create_task(load.converse(name)) for name in load.names]
        try:
            await until(lambda: load.attached == len(tasks))
            await measure("paced", load, load.paced(arguments.rate, arguments.seconds))
            await measure("maximum", load, load.saturated(arguments.seconds / 2))
            await measure("one conversation", load, load.backlog(int(20 * arguments.seconds)))
        finally:
            for task in tasks:
                task.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", help="use this cluster instead of starting three nodes")
    parser.add_argument("--conversations", type=int, default=4_000)
    parser.add_argument("--rate", type=float, default=200)
    parser.add_argument("--seconds", type=float, default=30)
    arguments = parser.parse_args()
    if arguments.servers:
        return asyncio.run(run(arguments.servers.split(","), arguments))
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), shards=None) as cluster:
        asyncio.run(run(cluster.servers, arguments))


if __name__ == "__main__":
    main()
