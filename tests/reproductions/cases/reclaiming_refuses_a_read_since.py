"""A client reads a channel since a recent time from a slow disk, while a worker commits that channel's old backlog.

Every message since that time is held throughout, so the read must give them. NOT_HELD says that the start has gone
(docs/reference/errors.md). A read of a segment takes 300 ms, and the index is in the system's cache. With CONTROL=1 the backlog is not committed.
"""

import asyncio
import collections
import os
import time

from cluster import Cluster, Knob, sh, shim
from verdict import SCRATCH, judge, require, say

import runnel

CHANNELS, BACKLOG, HISTORY = 40, 1000, 30


async def main():
    slow = Knob()
    source = open(f"{os.path.dirname(__file__)}/../harness/shim.c").read()
    require("if (*read_us)" in source, "The shim has changed.")
    with open(f"{SCRATCH}/slow_segments.c", "w") as file:
        file.write(source.replace("if (*read_us)", "if (*read_us && is_segment(fd))"))
    sh(f"cc -O1 -shared -fPIC -o {SCRATCH}/slow_segments.so {SCRATCH}/slow_segments.c -ldl")
    cluster = Cluster(
        1, shards=1, env=lambda node: shim(SHIM_READ=slow) | {"LD_PRELOAD": f"{SCRATCH}/slow_segments.so"}
    )
    client = runnel.Client(cluster.servers, timeout=60)
    await client.admin.create_topic("jobs", history=HISTORY)
    await client.admin.create_topic("bulk", groups=[], history=1)
    names = [f"job-{n}" for n in range(CHANNELS)]

    async def bulk(mib):
        for _ in range(2 * mib):
            await client.send("bulk", bytes(1 << 19), topic="bulk")

    ends = {}
    for name in names:
        ends[name] = (await client.append(name, [bytes(900)] * BACKLOG, topic="jobs")).end
    await bulk(40)
    await asyncio.sleep(1.3 * HISTORY)
    since = {}
    for name in names:
        sent = await client.send(name, "new", topic="jobs")
        since[name] = (await client.read(name, sent, topic="jobs")).messages[0].time
    fresh_until = time.time() + HISTORY - 2
    outcomes = collections.Counter()
    readers = {name: await runnel.Client(cluster.servers, timeout=60) for name in names[::3]}

    async def read(name):
        try:
            page = await readers[name].read(name, since[name], topic="jobs")
            outcome = "right" if [it.body for it in page.messages] == [b"new"] else "wrong"
        except runnel.Refused as error:
            outcome = error.code.name
        outcomes[outcome] += time.time() < fresh_until

    holds = [await client.attach(name, topic="jobs") for name in names]
    await asyncio.sleep(6)
    slow.set(300_000)
    reads = [asyncio.create_task(read(name)) for name in readers]
    await asyncio.sleep(0.2)
    if not os.environ.get("CONTROL"):
        await asyncio.gather(*[hold.commit(ends[name]) for hold, name in zip(holds, names, strict=False)])
    # Other traffic brings the next checkpoint.
    await bulk(130)
    await asyncio.gather(*reads)
    say("While the backlog was committed:", dict(outcomes))
    during, outcomes = outcomes, collections.Counter()
    slow.set(0)
    await asyncio.gather(*map(read, readers))
    say("Afterwards:", dict(outcomes))
    require(
        outcomes == {"right": len(readers)}, "The new messages had left the history before the last reads."
    )
    judge(
        not during["NOT_HELD"] + during["wrong"] + during["DAMAGED"],
        f"{during['NOT_HELD']} of {during.total()} reads since a time got NOT_HELD. The same reads were answered a moment later.",
    )


asyncio.run(main())
