"""One of three half-full nodes is stopped in order. An agent must keep its holds, as in any rolling restart.

The nodes have 2 GiB, and each has about half of the holds that it accepts. Thirty of the held channels have had 100 producers,
so that their records have over 3 KiB. With CONTROL=1 they have had one. MEMORY_MIB changes the size, and 256 is much quicker.
"""

import asyncio
import collections
import gc
import os
import signal

from cluster import Cluster, sh
from verdict import judge

import runnel

MEMORY_MIB, IS_CONTROL = int(os.environ.get("MEMORY_MIB", 2048)), bool(os.environ.get("CONTROL"))

# The nodes find this limit in the case's own view of the control groups, and choose their defaults by it.
sh(f"mount -t tmpfs none /sys/fs/cgroup && echo {MEMORY_MIB << 20} > /sys/fs/cgroup/memory.max")
cluster = Cluster(3, shards=18)
gc.disable()


async def main() -> None:
    agent, names, others = runnel.Client(cluster.servers, timeout=60), [f"chat/{n}" for n in range(30)], []
    producer = lambda n: runnel.Producer("one", 0, n) if IS_CONTROL else runnel.Producer(f"writer-{n}", 0, 0)
    await asyncio.gather(*[agent.append(name, producer=producer(n)) for name in names for n in range(100)])
    while len(others) < 640 * MEMORY_MIB:
        others += await asyncio.gather(*[agent.attach(f"{len(others) + n:0250}") for n in range(2_000)])
    holds = [await agent.attach(name) for name in names]
    nexts = [asyncio.ensure_future(hold.next()) for hold in holds]
    await asyncio.sleep(1)
    assert not any(it.done() for it in nexts)
    await asyncio.to_thread(cluster.kill, 1, sig=signal.SIGTERM)
    # The idle holds come back in the background.
    await asyncio.sleep(10 + MEMORY_MIB / 50)
    await asyncio.gather(*[agent.send(name, "hello") for name in names])
    ends = await asyncio.gather(*nexts, return_exceptions=True)
    counts = collections.Counter(it.code.name if isinstance(it, runnel.Error) else "delivered" for it in ends)
    judge(counts["delivered"] == len(names), f"Beside {len(others)} other holds: {dict(counts)}.")


asyncio.run(main())
