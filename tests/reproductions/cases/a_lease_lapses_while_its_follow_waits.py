"""A lease of 2 s has a follow that waits for 25 s, and the leader's disk or process stands still for a while. The follow must keep the lease.

FAULT is `syncs` (one sync of every disk takes 4 s), `pause` (of all nodes), `kill` or `freeze` (of the leader). CONTROL=1 has none.
"""

import asyncio
import os
import signal

from cluster import Cluster, Knob, shim
from verdict import judge

import runnel

FAULT, SPAN, STILL, syncs = (
    os.environ.get("FAULT", "syncs"),
    float(os.environ.get("SPAN", 2)),
    float(os.environ.get("STILL", 4)),
    Knob(),
)
cluster = Cluster(int(os.environ.get("NODES", 3)), shards=3, env=lambda node: shim(SHIM_SYNC=syncs))


async def main() -> None:
    client, other = runnel.Client(cluster.servers), runnel.Client(cluster.servers)
    leases = [await client.lease(f"chat{number}", SPAN) for number in range(12)]
    follows = [it.follow(wait=25, timeout=40) for it in leases]
    await asyncio.sleep(3)
    if os.environ.get("CONTROL"):
        pass
    elif FAULT == "syncs":
        syncs.set(STILL * 1000)
        await asyncio.sleep(1)
        syncs.set(0)
    elif FAULT == "kill":
        cluster.kill(1)
    else:
        victims = [cluster.processes[it] for it in (cluster.ids if FAULT == "pause" else [1])]
        [it.send_signal(signal.SIGSTOP) for it in victims]
        await asyncio.sleep(STILL)
        [it.send_signal(signal.SIGCONT) for it in victims]
    await asyncio.sleep(STILL + 3)
    await asyncio.gather(*[other.send(f"chat{number}", "job") for number in range(12)])
    results = await asyncio.gather(*follows, return_exceptions=True)
    lost = [it.code.name for it in results if isinstance(it, Exception)]
    judge(not lost, f"{len(lost)} of 12 waiting follows failed: {set(lost)}.")


asyncio.run(main())
