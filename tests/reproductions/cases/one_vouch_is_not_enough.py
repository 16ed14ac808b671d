"""A cluster is stopped slowly for a backup, and restored without one machine. The operator vouches for each node that waits."""
import asyncio, os, shutil, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, put_back
from verdict import judge, require, say

# With GAP=0 the nodes are stopped without a pause.
GAP = float(os.environ.get("GAP", 11))
ORDER = [int(node) for node in os.environ.get("ORDER", "2,1").split(",")]


async def main():
    cluster = founded_by_init(3, shards=6)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)])
        require(await ledger.round() == 20, "The cluster did not serve.")
    cluster.kill(1, sig=signal.SIGTERM)
    await asyncio.sleep(GAP)
    cluster.kill(2, 3, sig=signal.SIGTERM)

    say("Machine 3 is missing. The others start, and the operator vouches for them.")
    for node in (1, 2):
        cluster.start(node)
    await asyncio.sleep(5)
    for node in ORDER:
        say(cluster.cli("node", "vouch", addr(node), check=True).stdout.strip())
        await asyncio.sleep(1)
    async with runnel.Client(cluster.servers) as ledger.client:
        await asyncio.sleep(5)
        served = await ledger.round()
        if served < 20:
            cluster.show_status()
            say("Once more:", cluster.cli("node", "vouch", addr(2)).stdout.strip())
            say(f"{await ledger.round()} of 20 sends were then acknowledged.")
    judge(served == 20, f"After a vouch for each waiting node, {served} of 20 sends were acknowledged within 15 s.")

asyncio.run(main())
