"""A pool's only worker is replaced after a few loans, and gives back those that its library had borrowed ahead."""
# CONCURRENCY=1 is the control: nothing is borrowed ahead then.
import asyncio, collections, os

from cluster import Cluster
from probes import connect
from verdict import judge, say

CHANNELS, CONCURRENCY, LOANS = (int(os.environ.get(*it)) for it in [("CHANNELS", 20), ("CONCURRENCY", 2), ("LOANS", 9)])
WORKERS = 100


async def main():
    client, _ = await connect(Cluster(3, shards=1))
    names = [f"user/{n:02}" for n in range(CHANNELS)]
    for name in names:
        await client.append(name, [b"job"] * 1000)
    handled = collections.Counter(dict.fromkeys(names, 0))
    for _ in range(WORKERS):
        async with client.join(prefix="user/", concurrency=CONCURRENCY, turn=1) as pool:
            for _ in range(LOANS):
                async with await anext(pool) as loan:
                    handled[loan.channel] += 1
                    message = await loan.next()
                    await asyncio.sleep(0.01)
                    await loan.commit(message)
        await asyncio.sleep(0.05)
    say("Loans that reached the application:", list(handled.values()))
    starved = [name for name in names if not handled[name]]
    judge(not starved, f"{WORKERS} workers in a row handled {handled.total()} loans, and {len(starved)} of {CHANNELS} channels had none.")

asyncio.run(main())
