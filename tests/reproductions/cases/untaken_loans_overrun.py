"""A pool's only worker takes one loan at a time, and keeps each for longer than the deadline of the one that waits."""
# CONCURRENCY=1 is the control: nothing is borrowed ahead then.
import asyncio, collections, os

from cluster import Cluster
from probes import connect
from verdict import judge, say

CHANNELS, LOANS, CONCURRENCY = 3, 12, int(os.environ.get("CONCURRENCY", 2))
DEADLINE, WORK = 1.0, 1.8


async def main():
    client, _ = await connect(Cluster(3, shards=1))
    names = [f"user/{n}" for n in range(CHANNELS)]
    for name in names:
        await client.append(name, [b"job"] * 100)
    handled = collections.Counter(dict.fromkeys(names, 0))
    async with client.join(prefix="user/", concurrency=CONCURRENCY, turn=1, deadline=DEADLINE) as pool:
        for _ in range(LOANS):
            async with await anext(pool) as loan:
                handled[loan.channel] += 1
                message = await loan.next()
                await loan.extend(30)
                await asyncio.sleep(WORK)
                await loan.commit(message)
    say("Loans that reached the application:", list(handled.values()))
    starved = [name for name in names if not handled[name]]
    judge(not starved, f"The worker handled {handled.total()} loans, and {len(starved)} of {CHANNELS} channels had none.")

asyncio.run(main())
