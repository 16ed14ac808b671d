"""A backup tool leaves a list of checksums in `set-aside/`. The restored node must go on, and must not delete the file."""
import asyncio, os, signal
import runnel
from ledger import Ledger
from operator_steps import founded_by_init
from verdict import judge, require, say

# With CONTROL=1 there is no such file.
CONTROL = os.environ.get("CONTROL")


async def main():
    cluster = founded_by_init(3, shards=4)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)])
        require(await ledger.round() == 20, "The cluster did not serve.")
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)

    # A node keeps this folder for good after a salvage, or after the rollback of a lone disk.
    lists = [f"{cluster.data(node)}/set-aside/SHA256SUMS" for node in cluster.ids]
    for node, path in zip(cluster.ids, lists):
        os.mkdir(os.path.dirname(path))
        if not CONTROL:
            open(path, "w").close()
        cluster.start(node)
    await asyncio.sleep(8)
    ledger.client = runnel.Client(cluster.servers)
    served = await ledger.round()
    is_kept = CONTROL or all(map(os.path.exists, lists))
    judge(served == 20 and is_kept, f"{served} of 20 sends were acknowledged. Nodes that stopped: {cluster.down()}.")

asyncio.run(main())
