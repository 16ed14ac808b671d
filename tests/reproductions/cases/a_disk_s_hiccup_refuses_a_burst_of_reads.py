"""A server loads 300 conversations at once, and the node stands still for 2.2 s. All reads have 10 s, and need about 1 s together.

FAULT is `pause` (SIGSTOP of the node) or `disk` (the reads of that time take until its end). With CONTROL=1 nothing stands still.
"""

import asyncio
import collections
import os
import signal
import time

from cluster import Cluster, Knob, shim
from verdict import judge, say

import runnel

FAULT, STILL, READS, slow = os.environ.get("FAULT", "pause"), float(os.environ.get("STILL", 2.2)), 300, Knob()
cluster = Cluster(int(os.environ.get("NODES", 1)), shards=3, env=lambda node: shim(SHIM_READ=slow))


async def main() -> None:
    client = runnel.Client(cluster.servers)
    for number in range(READS):
        await asyncio.gather(*[client.send(f"chat{number}", os.urandom(500)) for _ in range(3)])
    # The messages are then only on the disk.
    await asyncio.sleep(12)
    await asyncio.gather(*[client.inspect(f"chat{number}") for number in range(READS)])
    slow.set(3_000)
    began, reads = time.monotonic(), [client.read(f"chat{number}") for number in range(READS)]
    await asyncio.wait(reads, return_when=asyncio.FIRST_COMPLETED)
    if os.environ.get("CONTROL"):
        pass
    elif FAULT == "pause":
        cluster.processes[1].send_signal(signal.SIGSTOP)
        await asyncio.sleep(STILL)
        cluster.processes[1].send_signal(signal.SIGCONT)
    else:
        slow.set(STILL * 1e6)
        await asyncio.sleep(0.1)
        slow.set(3_000)
    results = await asyncio.gather(*reads, return_exceptions=True)
    say(*{repr(it) for it in results if isinstance(it, Exception)})
    outcomes = collections.Counter(it.code.name if isinstance(it, Exception) else "ok" for it in results)
    judge(
        outcomes["ok"] == READS,
        f"The reads ended as {dict(outcomes)} within {time.monotonic() - began:.1f} s.",
    )


asyncio.run(main())
