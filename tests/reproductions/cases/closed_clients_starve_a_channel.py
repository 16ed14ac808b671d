"""Each worker closes its client after a few loans, while its library's next borrow is on its way."""
# LINGER=0.5 is the control: the borrow is then answered between the pool's close and the client's.
import asyncio, collections, os

import runnel
from cluster import Cluster, Knob, shim
from probes import connect
from verdict import judge, say

CHANNELS, CONCURRENCY, LOANS, SYNC_MS, WORKERS = (int(os.environ.get(*it)) for it in [
    ("CHANNELS", 12), ("CONCURRENCY", 1), ("LOANS", 3), ("SYNC_MS", 80), ("WORKERS", 16)])
LINGER = float(os.environ.get("LINGER", 0))


async def main():
    sync = Knob()
    cluster = Cluster(3, shards=1, env=lambda node: shim(SHIM_SYNC=sync))
    client, _ = await connect(cluster)
    names = [f"user/{n:02}" for n in range(CHANNELS)]
    for name in names:
        await client.append(name, [b"job"] * 200)
    sync.set(SYNC_MS)
    handled = collections.Counter(dict.fromkeys(names, 0))
    for _ in range(WORKERS):
        async with runnel.Client(cluster.servers) as worker:
            async with worker.join(prefix="user/", concurrency=CONCURRENCY, turn=1) as pool:
                for _ in range(LOANS):
                    async with await anext(pool) as loan:
                        handled[loan.channel] += 1
                        await loan.commit(await loan.next())
                    # The rest of the job's work.
                    await asyncio.sleep(0.03)
            await asyncio.sleep(LINGER)
    say("Loans that reached the application:", list(handled.values()))
    starved = [name for name in names if not handled[name]]
    judge(not starved, f"{WORKERS} workers in a row handled {handled.total()} loans, and {len(starved)} of {CHANNELS} channels had none.")

asyncio.run(main())
