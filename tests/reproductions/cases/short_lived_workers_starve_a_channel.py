"""A pool's only worker is replaced after every ten loans, while twenty channels never catch up."""
# LOANS=100000 is the control: one worker then stays throughout.
import asyncio, collections, os, time

from cluster import Cluster
from probes import connect
from verdict import judge, say

LOANS, BUSY, SECONDS = int(os.environ.get("LOANS", 10)), 20, 35


async def main():
    cluster = Cluster(3, shards=1)
    client, _ = await connect(cluster)
    await client.send("user/quiet", b"job")
    # A checkpoint comes within 10 s.
    await asyncio.sleep(11)
    for n in range(BUSY):
        await client.append(f"user/busy{n:02}", [b"job"] * 5000)
    lent, end = collections.Counter(), time.monotonic() + SECONDS

    def is_over():
        return lent["user/quiet"] or time.monotonic() > end
    while not is_over():
        async with client.join(prefix="user/", concurrency=1, turn=1) as pool:
            for _ in range(LOANS):
                async with await anext(pool) as loan:
                    lent[loan.channel] += 1
                    await loan.commit(await loan.next())
                if is_over():
                    break
        await asyncio.sleep(0.05)
    say("Loans:", dict(lent))
    judge(lent["user/quiet"], f"Of {lent.total()} loans, {lent['user/quiet']} went to the channel that had waited longest.")

asyncio.run(main())
