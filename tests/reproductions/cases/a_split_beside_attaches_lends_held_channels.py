"""A server has 16 holds, and attaches to many dormant channels on slow disks. It commits on its holds, and the shard is split.

The server stays connected, so no pool may get its channels, and its sends must be stored in order.
FAULT is `split`, `reset`, `freeze`, `term` or `none`. LOANS=1 gives it loans in place of holds.
"""

import asyncio
import collections
import hashlib
import logging
import os
import signal
import time

from cluster import Cluster, Knob, sh, shim
from verdict import judge, require, say

import runnel

CHANNELS, HOLDS, FAULT, slow = 20_000, 16, os.environ.get("FAULT", "split"), Knob()
logging.disable(logging.WARNING)
cluster = Cluster(
    int(os.environ.get("NODES", 3)),
    shards=1,
    env=lambda node: shim(SHIM_READ=slow) | {"RUNNEL_CACHE_BYTES": "1MiB"},
)


def name(number: int) -> str:
    """Long names make the index outgrow its cache with few channels."""
    return hashlib.shake_128(b"%d" % number).hexdigest(120)


async def outcomes(calls: list) -> dict:
    results = await asyncio.gather(*calls, return_exceptions=True)
    return dict(collections.Counter(it.code.name if isinstance(it, Exception) else "ok" for it in results))


async def main() -> None:
    async with runnel.Client(cluster.servers, timeout=60) as client:
        await client.admin.create_topic("jobs")
        for start in range(0, CHANNELS, 5_000):
            await asyncio.gather(*[client.send(name(it), "hello") for it in range(start, start + 5_000)])
    await asyncio.sleep(11)
    cluster.kill(*cluster.ids)
    for node in cluster.ids:
        cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not come back.")
    server, worker = runnel.Client(cluster.servers, timeout=100), runnel.Client(cluster.servers, timeout=100)
    await asyncio.gather(
        *[
            worker.send(f"live{number}", it, topic="jobs")
            for number in range(HOLDS)
            for it in ("first", "second")
        ]
    )
    if os.environ.get("LOANS"):
        pool = server.join(topic="jobs", concurrency=HOLDS, deadline=float(os.environ.get("DEADLINE", 120)))
        holds = [await anext(pool) for _ in range(HOLDS)]
    else:
        holds = [await server.attach(f"live{number}", topic="jobs") for number in range(HOLDS)]
    messages, lent = [await it.next() for it in holds], []

    async def work() -> None:
        async for loan in worker.join(topic="jobs"):
            lent.append((loan, (await loan.next()).text))
            say("Lent:", loan.channel, lent[-1][1], worker.locate(loan.channel, topic="jobs"))

    working = asyncio.ensure_future(work())
    await asyncio.sleep(1)
    require(not lent, "A channel was lent before the fault.")
    slow.set(int(os.environ.get("READ_MICROS", 30_000)))
    attacher = runnel.Client(cluster.servers, timeout=60) if os.environ.get("CONTROL") else server
    began, attaches = (
        time.monotonic(),
        [attacher.attach(name(it)) for it in range(int(os.environ.get("BURST", 7_000)))],
    )
    big = [server.send(f"big{it}", bytes(500_000)) for it in range(int(os.environ.get("BIG", 0)))]
    commits = [hold.commit(it) for hold, it in zip(holds[:-4], messages, strict=False)]
    sends, place = [], server.locate(name(0))

    async def fault() -> None:
        await asyncio.sleep(0.5)
        if FAULT == "split":
            await asyncio.to_thread(
                cluster.cli, "cluster", "split", place.shard, "--deadline", "60s", check=True
            )
        elif FAULT == "reset":
            sh("ss -K -t state established", check=False)
        elif FAULT == "term":
            cluster.processes[place.leader].send_signal(signal.SIGTERM)
            cluster.allow_exit(place.leader, 0)
        elif FAULT == "freeze":
            cluster.processes[place.leader].send_signal(signal.SIGSTOP)
            await asyncio.sleep(3)
            cluster.processes[place.leader].send_signal(signal.SIGCONT)
        say(f"The fault was over after {time.monotonic() - began:.1f} s.")

    faulting, attaching, rounds = asyncio.ensure_future(fault()), asyncio.ensure_future(outcomes(attaches)), 0
    while not attaching.done():
        if not os.environ.get("QUIET"):
            sends += [server.send(f"out{number}", str(rounds)) for number in range(8)]
            rounds += 1
        await asyncio.sleep(0.1)
    say("The attaches:", attaching.result(), f"after {time.monotonic() - began:.1f} s.", server.stats())
    await faulting
    committed, sent = await outcomes(commits), await outcomes(sends + big)
    slow.set(0)
    stored = [
        [int(it.text) async for it in worker.replay(f"out{number}")] for number in range(8 if rounds else 0)
    ]
    in_order = all(it == list(range(rounds)) for it in stored)
    working.cancel()
    say("Lost:", collections.Counter(str(it.lost) for it in holds))
    judge(
        not lent and in_order and set(committed) == {"ok"},
        f"Another worker got {[text for _, text in lent]}. Commits: {committed}. Sends: {sent}, {'in' if in_order else 'NOT in'} order.",
    )


asyncio.run(main())
