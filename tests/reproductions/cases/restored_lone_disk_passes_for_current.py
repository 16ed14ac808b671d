"""A single node's backup is restored, and the node restarts. The two machines that had joined after the backup then return."""
import asyncio, glob, os, shutil, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, is_superseded, restore_and_start
from verdict import judge, require, say

# With RESTARTS=0 the restored node runs on until the machines return.
RESTARTS = int(os.environ.get("RESTARTS", 2))


async def write(servers, names, count):
    async with runnel.Client(servers) as client:
        ledger = Ledger(client, names)
        ledger.count = count
        for _ in range(5):
            require(await ledger.round() == len(names), "The cluster did not serve.")
    return ledger


async def main():
    cluster, names = founded_by_init(1, shards=6), [f"order{n}" for n in range(30)]
    for node in (2, 3):
        cluster.allow_exit(node, 5)
    await write(addr(1), names, 0)
    cluster.kill(1, sig=signal.SIGTERM)
    backup = shutil.copytree(cluster.data(1), f"{cluster.root}/backup")
    for node in (1, 2, 3):
        cluster.start(node, join=True)
    cluster.vouch(1)
    await asyncio.sleep(4)
    require(cluster.comes_to_rest(), "The cluster did not grow.")
    await write(cluster.servers, names, 1_000)

    say("The backup is restored, while the other two machines are off.")
    cluster.kill(*cluster.ids)
    restore_and_start(cluster, backup, nodes=[1])
    restored = await write(addr(1), names, 2_000)
    for _ in range(RESTARTS):
        cluster.kill(1, sig=signal.SIGTERM)
        cluster.start(1)
        cluster.vouch(1)
        await asyncio.sleep(2)

    say("They return.")
    for node in (2, 3):
        cluster.start(node)
    await asyncio.sleep(5)
    lacking = sum(await restored.missing(runnel.Client(cluster.servers, timeout=5)))
    stopped = [node for node in cluster.down() if is_superseded(cluster.data(node))]
    places = glob.glob(f"{cluster.root}/d*/data/set-aside/*")
    judge(stopped == [2, 3] and not (lacking or places),
          f"Machines that stopped as superseded: {stopped}. The cluster lacks {lacking} of {restored.total} messages that the restored node had "
          f"acknowledged. {len(places)} folders were set aside.")

asyncio.run(main())
