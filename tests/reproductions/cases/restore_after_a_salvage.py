"""A backup is restored after a salvage, while one machine is off, and that machine returns while the others serve."""
import asyncio, os, shutil, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import empty, founded_by_init, is_superseded, restore_and_start, salvage
from verdict import judge, require, say

# With CONTROL=1 there is no salvage.
CONTROL = os.environ.get("CONTROL")
# How often the restored cluster is written to. It must get further than the first one had before the salvage.
ROUNDS = int(os.environ.get("ROUNDS", 1000))


async def main():
    cluster = founded_by_init(3, shards=6)
    cluster.allow_exit(3, 5)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)])
        require(await ledger.round() == 20, "The cluster did not serve.")
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    copies = {node: shutil.copytree(cluster.data(node), f"{cluster.root}/backup{node}") for node in (1, 2)}
    cluster.found()

    say("The power fails, and two disks with it. The operator salvages the third.")
    cluster.kill(*cluster.ids)
    for node in cluster.ids:
        if node != 1 and not CONTROL:
            empty(cluster, node)
        cluster.start(node)
    await asyncio.sleep(4)
    require(CONTROL or salvage(cluster).returncode == 0, "The salvage failed.")
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")

    say("Machine 3 is off. The backup is restored on the others.")
    cluster.kill(*cluster.ids)
    restore_and_start(cluster, *copies.values(), without=[3])
    servers = ",".join(map(addr, copies))
    async with runnel.Client(servers) as ledger.client:
        for _ in range(ROUNDS):
            require(await ledger.round() == 20, "The restored cluster did not serve.")

    say("The machine is back.")
    cluster.start(3)
    await asyncio.sleep(6)
    for node in cluster.ids:
        say(node, cluster.log(node))
    superseded = [node for node in cluster.ids if is_superseded(cluster.data(node))]
    async with runnel.Client(servers) as client:
        lost, unreadable = await ledger.missing(client)
    judge(superseded == [3] and not (lost or unreadable),
          f"Nodes that stopped as superseded: {superseded}. Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
