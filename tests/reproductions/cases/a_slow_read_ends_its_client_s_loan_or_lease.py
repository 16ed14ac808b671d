"""A worker's call waits behind its client's slow read of the channel. Its loan or lease must be kept meanwhile. Nothing fails.

The disk takes 10 ms for each read, so the page of 600 messages takes about 6 s, and the loan or the lease lasts for 3 s.
CALL is `suspend` (with a commit) or `fail` for a loan, or `lease` for a lease's commit beside its waiting follows.
With CONTROL=1 another client makes the read.
"""

import asyncio
import os
import time

from cluster import Cluster, Knob, scattered, shim
from verdict import judge, require, say

import runnel

CALL, slow = os.environ.get("CALL", "suspend"), Knob()
cluster = Cluster(1, shards=1, env=lambda node: scattered(shim(SHIM_READ=slow), 1000))


async def keep(lease: runnel.Lease, after: runnel.Position) -> None:
    while True:
        await lease.follow(after, wait=0.5)


async def main() -> None:
    worker, other = runnel.Client(cluster.servers), runnel.Client(cluster.servers)
    positions = await asyncio.gather(*[other.send("chat", os.urandom(1000)) for _ in range(600)])
    hold = await other.attach("chat")
    await hold.commit(positions[-1], generation=runnel.ANY_GENERATION)
    await hold.detach()
    # The messages are then only on the disk.
    await asyncio.sleep(12)
    first, last = await other.send("chat", "job"), await other.send("chat", "next job")
    if CALL == "lease":
        holder = await worker.lease("chat", 3)
        _keeping = asyncio.ensure_future(keep(holder, last))
    else:
        holder = await anext(worker.join(deadline=3, concurrency=1))
        message = await holder.next()
    taken = asyncio.ensure_future(anext(other.join()))
    slow.set(10_000)
    began, read = time.monotonic(), (other if os.environ.get("CONTROL") else worker).read("chat")
    if CALL == "lease":
        call = holder.commit(first, generation=runnel.ANY_GENERATION)
    elif CALL == "fail":
        call = holder.fail()
    else:
        call = holder.suspend(60, commit=message)
    [outcome, _] = await asyncio.gather(call, read, return_exceptions=True)
    say(f"The read took {(took := time.monotonic() - began):.1f} s.")
    require(took > 4.5, "The read was not slow.")
    again = taken.done() and (await taken.result().next()).body
    judge(
        not isinstance(outcome, Exception),
        f"The call ended with {outcome!r}. Another worker was given {again}.",
    )


asyncio.run(main())
