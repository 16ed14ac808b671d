"""An old snapshot is restored and then a newer backup, while one machine is off. Its return stops the restored nodes."""
import asyncio, os, shutil, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, is_superseded, restore_and_start, snapshot
from verdict import judge, require, say

# With CONTROL=1 there is no first restore.
CONTROL = os.environ.get("CONTROL")


async def main():
    cluster = founded_by_init(3, shards=2)
    for node in cluster.ids:
        cluster.allow_exit(node, 5)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)])
        require(await ledger.round() == 20, "The cluster did not serve.")
    await asyncio.sleep(1)
    older = snapshot(cluster, 1, "older")
    cluster.kill(*cluster.ids)
    for node in cluster.ids:
        cluster.start(node)
    async with runnel.Client(cluster.servers) as ledger.client:
        require(await ledger.round() == 20, "The restarted cluster did not serve.")
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    copies = {node: shutil.copytree(cluster.data(node), f"{cluster.root}/backup{node}") for node in (1, 2)}
    if CONTROL:
        cluster.found()
    else:
        restore_and_start(cluster, older)
        require(cluster.comes_to_rest(), "The first restore failed.")

    say("Machine 3 is off. The newer backup is restored on the others.")
    cluster.kill(*cluster.ids)
    restore_and_start(cluster, *copies.values(), without=[3])
    servers = ",".join(map(addr, copies))
    async with runnel.Client(servers) as ledger.client:
        for _ in range(10):
            require(await ledger.round() == 20, "The restored cluster did not serve.")

    say("The machine is back.")
    cluster.start(3)
    await asyncio.sleep(2)
    for node in cluster.ids:
        say(node, cluster.log(node))
    superseded = [node for node in cluster.ids if is_superseded(cluster.data(node))]
    if set(cluster.down()) & set(copies):
        judge(False, f"Nodes that stopped: {cluster.down()}, as superseded: {superseded}.")
    async with runnel.Client(servers, timeout=4) as client:
        lost, unreadable = await ledger.missing(client)
    judge(not (lost or unreadable),
          f"Nodes that stopped: {cluster.down()}, as superseded: {superseded}. Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
