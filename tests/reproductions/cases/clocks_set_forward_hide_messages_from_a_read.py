"""The nodes start with wall clocks 20 s behind, as before a first synchronisation, and these are then set right.

Every clock is right from 5 s before the first call. A read since a time must leave nothing out, and a suspension must not end early.
It may be late by the correction, which nothing tells from a false leap.
CONTROL=1: the clocks are always right. OFF=20000 starts them ahead instead. NODES=1 uses a single node.
"""

import asyncio
import os
import time
from datetime import UTC, datetime

from cluster import Cluster
from machine import Machine
from probes import connect
from verdict import judge


def at(seconds: float) -> datetime:
    return datetime.fromtimestamp(seconds, UTC)


async def main() -> None:
    machine = Machine()
    off = 0 if os.environ.get("CONTROL") else int(os.environ.get("OFF", -20_000))
    correct = machine.add("clock_ms", off)
    cluster = Cluster(int(os.environ.get("NODES", 3)), shards=1, env=lambda node: machine.env)
    client, _ = await connect(cluster)
    correct()
    await asyncio.sleep(5)
    await client.send("chat", "older")
    await asyncio.sleep(2)
    since, sent = at(time.time() - 0.5), set()
    for n in range(8):
        sent.add(await client.send("chat", f"message {n}"))
        await asyncio.sleep(0.3)
    got = {it.position async for it in client.replay("chat", since)}
    resume_at = time.time() + 3
    await client.suspend("job", at(resume_at))
    await client.send("job", b"not yet")
    await asyncio.wait_for((await client.attach("job")).next(), 60)
    late = time.time() - resume_at
    judge(
        got == sent and -0.4 < late < 1 + max(-off, 0) / 1000,
        f"With all clocks right, a read since a time left out {len(sent - got)} of 8 later messages, and gave "
        f"{len(got - sent)} older. A suspension ended {late:.1f} s late.",
    )


asyncio.run(main())
