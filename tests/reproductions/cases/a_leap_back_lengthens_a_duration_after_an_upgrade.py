"""Folders of a6452b6b are upgraded, and a channel is suspended for 5 s. All clocks then leap back by an hour.

docs/operate/clocks.md: a suspension for a duration keeps its length.
"""

import asyncio
import os
import time

from cluster import Cluster, sh
from machine import Machine
from verdict import judge, require

import runnel

FOLDERS = f"{os.path.dirname(__file__)}/../../../crates/runnel/tests/folders/format-6-a6452b6b.tar.gz"


def address(node: int) -> str:
    return f"127.0.0.1:{7399 + node}"


async def main() -> None:
    machine = Machine()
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
    await client.send("upgraded", "hello")
    began = time.monotonic()
    await client.suspend("upgraded", 5)
    machine.add("clock_ms", -3_600_000)
    hold = await client.attach("upgraded")
    try:
        await asyncio.wait_for(hold.next(), 60)
    except TimeoutError:
        judge(False, "A suspension for 5 s has lasted a minute.")
    span = time.monotonic() - began
    # docs/guarantees.md allows an error of 400 ms.
    judge(span > 4.6, f"A suspension for 5 s has lasted {span:.1f} s.")


asyncio.run(main())
