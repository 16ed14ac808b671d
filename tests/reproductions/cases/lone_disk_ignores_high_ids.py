"""A disk from when its node was alone serves on beside its cluster, if the other members joined after a second salvage."""
import asyncio, glob, os, shutil, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, put_back, salvage
from verdict import judge, require, say

# With CONTROL=1 there is one salvage, so the other members' ids are 1001 and 1002.
CONTROL = os.environ.get("CONTROL")


async def grow(cluster, *nodes):
    for node in nodes:
        cluster.start(node, join=True)
    cluster.vouch(1)
    await asyncio.sleep(4)
    require(cluster.comes_to_rest() and len(cluster.status()["nodes"]) == 3, "The cluster did not grow.")


async def main():
    cluster, names = founded_by_init(1, shards=4), [f"order{n}" for n in range(20)]
    cluster.kill(1, sig=signal.SIGTERM)
    copy = shutil.copytree(cluster.data(1), f"{cluster.root}/copy")
    others = [2, 3]
    await grow(cluster, 1, *others)
    for salvages in range(1 if CONTROL else 2):
        say("Two machines are lost, and two new ones join after a salvage.")
        ids = [1_000 * salvages + n for n in (1, 2)] if salvages else others
        cluster.kill(*others)
        await asyncio.sleep(4)
        require(salvage(cluster, *ids).returncode == 0, "The salvage failed.")
        cluster.ids, others = [1], [node + 2 for node in others]
        await grow(cluster, *others)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, names)
        require(await ledger.round() == 20, "The cluster did not serve.")

    say("Node 1 starts from the copy while the others are down. They then return.")
    cluster.kill(*cluster.ids)
    put_back(cluster, 1, copy)
    cluster.start(1)
    await asyncio.sleep(5)
    for node in others:
        cluster.start(node)
    await asyncio.sleep(25)
    cluster.show_status()
    for node in cluster.ids:
        say(cluster.log(node, 4))
    is_set_aside = bool(glob.glob(f"{cluster.data(1)}/set-aside/*"))
    lost, unreadable = await ledger.missing(runnel.Client(addr(1), timeout=5))
    later = Ledger(runnel.Client(addr(1), timeout=5), names)
    later.count = 1_000
    acknowledged = await later.round(5)
    judge(is_set_aside and not (lost or unreadable),
          f"25 s after the others returned, the old disk had been set aside: {is_set_aside}. Through node 1, {lost} of {ledger.total} "
          f"acknowledged messages were denied and {unreadable} could not be read, and {acknowledged} new sends were acknowledged.")

asyncio.run(main())
