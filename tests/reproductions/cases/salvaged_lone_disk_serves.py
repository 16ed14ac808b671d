"""A salvage leaves one node, and a second joins. The first one's disk is rolled back, hears of the second, and serves all the same."""
import asyncio, os, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, put_back, salvage, snapshot
from verdict import judge, require, say

# With CONTROL=1 the node is alone because it was founded so.
CONTROL = os.environ.get("CONTROL")


async def main():
    cluster = founded_by_init(1 if CONTROL else 3, shards=2)
    cluster.allow_exit(1, 1, "can't be rebuilt")
    if not CONTROL:
        cluster.kill(2, 3)
        await asyncio.sleep(4)
        require(salvage(cluster, 2, 3).returncode == 0, "The salvage failed.")
    cluster.ids, cluster.founders = [1], [1, 4]
    require(cluster.comes_to_rest(), "The single node did not come to rest.")
    copy = snapshot(cluster, 1, "copy")
    cluster.start(4, join=True)
    await asyncio.sleep(3)
    require(cluster.comes_to_rest() and len(cluster.status()["nodes"]) == 2, "The second node did not join.")
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)])
        require(await ledger.round() == 20, "The cluster did not serve.")
    await asyncio.sleep(2)

    say("Node 1 starts from the copy, beside the second node.")
    cluster.kill(1)
    put_back(cluster, 1, copy)
    os.truncate(f"{cluster.root}/log1", 0)
    cluster.start(1)
    await asyncio.sleep(8)
    say(cluster.log(1, 20))
    has_served = "serving" in cluster.log(1, 20)

    say("It starts again while the second node is down.")
    cluster.kill(1, 4)
    cluster.start(1)
    client = runnel.Client(addr(1), timeout=6)
    lost, _ = await ledger.missing(client)
    acknowledged = await Ledger(client, ledger.names).round(6)
    judge(not (has_served or lost or acknowledged),
          f"The old disk served beside the second node: {has_served}. At its next start it denied {lost} acknowledged messages, "
          f"and acknowledged {acknowledged} sends.")

asyncio.run(main())
