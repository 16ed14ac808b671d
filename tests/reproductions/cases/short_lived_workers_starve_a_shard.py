"""A pool's only worker is replaced after every ten loans, while each shard has a channel that never catches up."""
# LOANS=100000 is the control: one worker then stays throughout. NEW_CLIENT=1 gives each worker its own client.
import asyncio, collections, os, time

import runnel
from cluster import Cluster
from probes import connect
from verdict import judge, require, say

LOANS, SECONDS = int(os.environ.get("LOANS", 10)), 25


async def main():
    cluster = Cluster(3, shards=os.environ.get("SHARDS"))
    client, channels = await connect(cluster)
    for name in channels.values():
        await client.append(name, [b"job"] * 5000)
    lent, workers, end = collections.Counter(dict.fromkeys(channels.values(), 0)), 0, time.monotonic() + SECONDS
    while time.monotonic() < end:
        worker = runnel.Client(cluster.servers) if os.environ.get("NEW_CLIENT") else client
        workers += 1
        async with worker.join(concurrency=1, turn=1) as pool:
            for _ in range(LOANS):
                async with await anext(pool) as loan:
                    lent[loan.channel] += 1
                    await loan.commit(await loan.next())
                if time.monotonic() > end:
                    break
        if worker is not client:
            await worker.close()
        await asyncio.sleep(0.05)
    say("Loans by shard:", {shard: lent[name] for shard, name in sorted(channels.items())})
    require(lent.total() >= 5 * len(lent), "The workers were too slow.")
    starved = [name for name, count in lent.items() if not count]
    judge(not starved, f"{workers} workers in a row had {lent.total()} loans, and {len(starved)} of {len(lent)} channels got none.")

asyncio.run(main())
