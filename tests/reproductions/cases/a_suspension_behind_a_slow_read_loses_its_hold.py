"""A holder asks for a suspension behind its client's slow read of the channel, and the leader dies. No pool may take the channel.

A hold is kept while a call waits for an earlier read, and a pool leaves a channel alone until its holder has been gone for 3 s.
The disks take 10 ms for each read, so the page of 600 messages takes about 6 s.
With CONTROL=commit the holder commits instead, and with CONTROL=stay the leader stays up.
"""

import asyncio
import os
import time

from cluster import Cluster, Knob, scattered, shim
from verdict import judge, require, say

import runnel

CONTROL, slow = os.environ.get("CONTROL"), Knob()
cluster = Cluster(3, shards=3, env=lambda node: scattered(shim(SHIM_READ=slow), 1000))


async def main() -> None:
    agent, worker = runnel.Client(cluster.servers, timeout=30), runnel.Client(cluster.servers)
    hold = await agent.attach("chat")
    await asyncio.gather(*[worker.send("chat", os.urandom(1000)) for _ in range(600)])
    messages = [await hold.next() for _ in range(600)]
    await hold.commit(messages[-3])
    loan = asyncio.ensure_future(anext(worker.join()))
    # The messages are then only on the disks.
    await asyncio.sleep(12)
    leader = agent.locate("chat").leader
    slow.set(10_000)
    began, read = time.monotonic(), agent.read("chat")
    call = hold.commit(messages[-2]) if CONTROL == "commit" else hold.suspend(60)
    await asyncio.sleep(0.3)
    if CONTROL != "stay":
        cluster.kill(leader)
    await read
    say(f"The read took {(took := time.monotonic() - began):.1f} s.")
    require(took > 4.5, "The read was not slow.")
    [outcome] = await asyncio.gather(call, return_exceptions=True)
    judge(
        not loan.done(),
        f"The pool was lent the channel: {loan.done()}. The holder's call ended with {outcome!r}.",
    )


asyncio.run(main())
