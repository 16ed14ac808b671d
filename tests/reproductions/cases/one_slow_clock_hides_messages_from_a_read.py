"""One of three nodes is down. The other two reboot, and one comes back with a wall clock that is 5 s behind.

Times are promised to 400 ms while a majority of the clocks are right, and two of three are. But messages are dated by the slower
clock, so a read since a time leaves out messages that were sent after it, and says nothing. With CONTROL=1 that clock is right.
"""

import asyncio
import os
import signal
import time
import uuid
from datetime import UTC, datetime

from cluster import Cluster, sh
from machine import Machine
from probes import connect, require_service
from verdict import judge, require


async def main():
    machine = Machine()
    cluster = Cluster(3, shards=3, env=lambda node: machine.env if node == 1 else {})
    client, channels = await connect(cluster)
    cluster.kill(3)
    await asyncio.sleep(15)
    await asyncio.to_thread(cluster.kill, 1, 2, sig=signal.SIGTERM)
    with open("boot", "w") as file:
        print(uuid.uuid4(), file=file)
    sh("mount --bind boot /proc/sys/kernel/random/boot_id")
    machine.set("clock_ms", 0 if os.environ.get("CONTROL") else -5000)
    for node in 1, 2:
        cluster.start(node)
    await require_service(client, channels, "after the reboot")
    await asyncio.sleep(6)
    since, sent = datetime.fromtimestamp(time.time() - 0.4, UTC), []
    for n in range(8):
        sent.append(await client.send("chat", f"message {n}"))
        await asyncio.sleep(1)
    cluster.start(3)
    require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not come to rest.")
    missed = set(sent) - {it.position async for it in client.replay("chat", since)}
    judge(
        not missed,
        f"A read since 400 ms before the first send left out {len(missed)} of {len(sent)} messages.",
    )


asyncio.run(main())
