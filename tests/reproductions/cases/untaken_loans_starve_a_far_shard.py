"""A lasting worker takes one loan at a time, and the loan that waits and is given back is always a farther node's."""
# CONCURRENCY=1 and WORK=0.2 are the controls: no loan waits for half of its deadline then.
import asyncio, collections, os

from cluster import Cluster, addr
from links import Links, both_ways, host
from probes import connect
from verdict import judge, require, say

ROUND_TRIP_MS, CONCURRENCY, LOANS, SHARDS = (int(os.environ.get(*it)) for it in [
    ("ROUND_TRIP_MS", 20), ("CONCURRENCY", 2), ("LOANS", 40), ("SHARDS", 3)])
DEADLINE, WORK = float(os.environ.get("DEADLINE", 1)), float(os.environ.get("WORK", 0.85))
FAR, CLIENT_HOST = 3, 1


async def main():
    links = Links()
    client, channels = await connect(Cluster(3, shards=SHARDS))
    names = list(channels.values())
    for name in names:
        await client.append(name, [b"job"] * 500)
    far_id = next(it.id for it in (await client.admin.describe()).members if it.address == addr(FAR))
    far = [name for name in names if (await client.inspect(name)).location.leader == far_id]
    require(far, "The far node leads nothing.")
    links.harm(both_ways([host(FAR)], [CLIENT_HOST]), ROUND_TRIP_MS // 2)
    handled = collections.Counter(dict.fromkeys(names, 0))
    async with client.join(concurrency=CONCURRENCY, turn=1, deadline=DEADLINE) as pool:
        for _ in range(LOANS):
            async with await anext(pool) as loan:
                handled[loan.channel] += 1
                await loan.extend(30)
                message = await loan.next()
                await asyncio.sleep(WORK)
                await loan.commit(message)
    say("Loans of the far node's channels:", [handled[name] for name in far])
    say("Loans of the others:", [count for name, count in handled.items() if name not in far])
    # A new member's first loan comes from a random shard, so one proves nothing.
    starved = [name for name in names if handled[name] <= 1]
    judge(not starved, f"The worker handled {handled.total()} loans, and {len(starved)} of {len(names)} channels had one at most.")

asyncio.run(main())
