"""Folders of a6452b6b have a stream with an `expires_at`. Fast clocks are a minute short of that time when they are set back by an hour.

docs/operate/clocks.md: the stream waits until the wall clocks have reached its time.
"""

import asyncio
import os
import time

from cluster import Cluster, sh
from machine import Machine
from verdict import judge, require

import runnel

FOLDERS = f"{os.path.dirname(__file__)}/../../../crates/runnel/tests/folders/format-6-a6452b6b.tar.gz"
EXPIRES_AT = 7_258_118_400


def address(node: int) -> str:
    return f"127.0.0.1:{7399 + node}"


async def main() -> None:
    machine, end = Machine(), time.time() + 60
    machine.set("clock_ms", int(1000 * (EXPIRES_AT - end)))
    cluster = Cluster(3, env=lambda node: machine.env, listen=address, advertise=address, start=False)
    sh(f"tar --no-same-owner -xzf {FOLDERS} -C {cluster.root}")
    for node in cluster.ids:
        os.rename(f"{cluster.root}/{7399 + node}", cluster.data(node))
    # The folders' bounds on the time must not count, even on the machine that wrote them.
    sh("cat /proc/sys/kernel/random/uuid > boot && mount --bind boot /proc/sys/kernel/random/boot_id")
    for node in cluster.ids:
        cluster.start(node, join=True)
    require(cluster.comes_to_rest(), "The cluster did not start.")
    client = await runnel.Client(cluster.servers)
    require((await client.inspect("produced", topic="streams")).exists, "The folders lack the stream.")
    require(time.time() < end - 10, "The start took too long.")
    machine.add("clock_ms", -3_600_000)
    await asyncio.sleep(end + 3 - time.time())
    exists = (await client.inspect("produced", topic="streams")).exists
    judge(exists, f"Nearly an hour before its end, the stream exists: {exists}.")


asyncio.run(main())
