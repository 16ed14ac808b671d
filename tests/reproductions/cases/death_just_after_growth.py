"""A single node grows to three and dies just after every shard has three voters, and the other two serve nothing."""
# With REST=1 the node dies only after `runnel cluster wait`, which is the control.
import asyncio, logging, os, time

import runnel
from cluster import Cluster
from verdict import judge, require

SHARDS = 4


async def main():
    cluster = Cluster(1, shards=SHARDS)
    cluster.allow_growth()
    cluster.start(2, join=True)
    cluster.start(3, join=True)
    end = time.time() + 60
    while cluster.log(1, 1000).count("change=Promote") < 2 * (SHARDS + 1):
        require(time.time() < end, "The cluster did not grow.")
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.5)
    require(not os.environ.get("REST") or cluster.comes_to_rest(), "The cluster did not come to rest.")
    cluster.kill(1)
    client = runnel.Client(cluster.servers)
    # A node confirms writes without its witnesses for 900 ms.
    await asyncio.gather(*[client.send(f"c{n}", "x", timeout=2) for n in range(30)], asyncio.sleep(2), return_exceptions=True)
    outcomes = await asyncio.gather(*[client.send(f"d{n}", "x", timeout=15) for n in range(30)], return_exceptions=True)
    cluster.show_status()
    failed = sum(isinstance(it, Exception) for it in outcomes)
    judge(not failed, f"With one node of three down, {failed} of 30 sends were not stored within 15 s.")

logging.disable(logging.ERROR)
asyncio.run(main())
