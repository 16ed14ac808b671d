"""A lease of 2 s lasts for over half a minute after its holder's last call, if that was a follow which a message answered early.

A lease lapses at most a quarter of its span and a second after that span, counted from its last call that was ok. A follow keeps it
while it waits. But the leader renews it to the end of the longest possible wait, and never takes that back.
With CONTROL=1 the message is there before the follow, which then does not wait.
"""

import asyncio
import os
import time

from cluster import Cluster
from verdict import judge, require

import runnel

SPAN, WAIT = 2, 30
# The promise, the tolerance of the clocks, and a second for the pool.
LATEST = SPAN * 1.25 + 1 + 0.4 + 1


async def main() -> None:
    cluster = Cluster(3, shards=3)
    holder, worker = runnel.Client(cluster.servers), runnel.Client(cluster.servers)
    lease = await holder.lease("chat", SPAN)
    if os.environ.get("CONTROL"):
        await worker.send("chat", "a question")
    following = lease.follow(wait=WAIT)
    if not os.environ.get("CONTROL"):
        await asyncio.sleep(0.3)
        await worker.send("chat", "a question")
    require(len((await following).messages) == 1, "The follow gave no message.")
    last_call = time.time()
    holder.abort()
    await asyncio.wait_for(anext(worker.join()), 60)
    took = time.time() - last_call
    judge(
        took < LATEST,
        f"A pool got the channel {took:.1f} s after the last call of a lease of {SPAN} s, where {LATEST} s are allowed.",
    )


asyncio.run(main())
