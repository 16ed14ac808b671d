"""Two of five nodes run for a while without their volumes, and get them back. A third node's rollback then goes unseen."""
import asyncio, os, signal
import runnel
from ledger import Ledger
from operator_steps import empty, founded_by_init, put_back, snapshot
from probes import connect, with_majority
from verdict import judge, require, say

# With CONTROL=1 the two nodes have their volumes throughout.
UNMOUNTED = [] if os.environ.get("CONTROL") else [4, 5]


async def main():
    cluster = founded_by_init(5, shards=10)
    client, channels = await connect(cluster)
    ledger = Ledger(client, (await with_majority(client, channels, [3, 4, 5])).values())
    cluster.kill(3, 4, 5)
    await asyncio.sleep(2)
    copy = snapshot(cluster, 1, "copy")

    say("Nodes 4 and 5 boot without their volumes. The shards of nodes 1 and 2 get sends.")
    for node in UNMOUNTED:
        os.rename(cluster.data(node), f"{cluster.root}/volume{node}")
    for node in (4, 5):
        cluster.start(node)
    for _ in range(10):
        # To refuse these sends is right. To acknowledge and lose them is not.
        taken = await ledger.round(timeout=2)
        require(UNMOUNTED or taken == len(ledger.names) > 0, "Those shards did not serve.")
        await asyncio.sleep(1)
    await client.close()

    say("All stop. The volumes are mounted, node 1 is rolled back by over 10 s, and all but node 2 start.")
    cluster.kill(1, 2, 4, 5)
    for node in UNMOUNTED:
        put_back(cluster, node, f"{cluster.root}/volume{node}")
    put_back(cluster, 1, copy)
    for node in (1, 3, 4, 5):
        cluster.start(node)
    await asyncio.sleep(10)
    cluster.show_status()
    async with runnel.Client(cluster.servers) as ledger.client:
        taken = await ledger.round(timeout=5)
        say(f"{taken} sends are acknowledged. Node 2 returns.")
        cluster.start(2)
        await asyncio.sleep(10)
        cluster.show_status()
        lost, unreadable = await ledger.missing()
    judge(not (lost or unreadable), f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
