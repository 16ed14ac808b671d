"""On 128 shards, 199 of a pool's 200 members are busy with long jobs. Quick jobs then come one by one, and one member is idle.

C43: a channel with unread messages is lent unprompted to a member with room. docs/build/pools.md: a member with room to spare
joins more shards when too few others have room. There is no fault. CONTROL=1 has 127 shards.
"""

import asyncio
import logging
import os
import time

from cluster import Cluster
from verdict import judge, require, say

import runnel

SHARDS = 127 if os.environ.get("CONTROL") else int(os.environ.get("SHARDS", 128))
MEMBERS, IDLE = int(os.environ.get("MEMBERS", 200)), int(os.environ.get("IDLE", 1))
QUICK_JOBS, PATIENCE, REST = 20, 75, int(os.environ.get("REST", 30))


async def main() -> None:
    cluster = Cluster(3, shards=SHARDS)
    sender = await runnel.Client(cluster.servers, timeout=30)
    clients = [await runnel.Client(cluster.servers, timeout=30) for _ in range(10)]
    running: set[str] = set()
    done: set[str] = set()

    async def handle(loan: runnel.Loan) -> None:
        message = await loan.next()
        if message.text == "long":
            running.add(loan.channel)
            await asyncio.sleep(900)
        await loan.commit(message)
        done.add(loan.channel)

    pools = [clients[n % 10].join(concurrency=1, deadline=1000) for n in range(MEMBERS)]
    workers = asyncio.gather(*(pool.run(handle) for pool in pools))
    await asyncio.sleep(5)
    for n in range(3 * MEMBERS):
        if len(running) >= MEMBERS - IDLE:
            break
        await sender.send(f"long{n}", "long")
        end = time.time() + 2
        while f"long{n}" not in running and time.time() < end:
            await asyncio.sleep(0.01)
        if f"long{n}" not in running:
            say(f"A long job was not lent in 2 s, with {MEMBERS - len(running)} members idle.")
            await sender.delete(f"long{n}", force=True)
    require(len(running) == MEMBERS - IDLE, f"{len(running)} long jobs are running.")
    await asyncio.sleep(REST)
    for n in range(QUICK_JOBS):
        await sender.send(f"quick{n}", "quick")
        began = time.time()
        while f"quick{n}" not in done and time.time() < began + PATIENCE:
            await asyncio.sleep(0.02)
        require(not workers.done() and len(running) == MEMBERS - IDLE, "The pool has changed.")
        if (waited := time.time() - began) > 10:
            judge(
                False,
                f"With {IDLE} of {MEMBERS} members idle, job {n + 1} {'was lent' if f'quick{n}' in done else 'was still waiting'} "
                f"after {waited:.0f} s. Status said healthy={cluster.status()['healthy']}.",
            )
    judge(True, f"Each of {QUICK_JOBS} jobs was lent to an idle member.")


logging.disable(logging.WARNING)
asyncio.run(main())
