"""One snapshot is restored and then another, while one machine is off, and that machine returns while the others serve."""
import asyncio, os, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, is_superseded, restore_and_start, snapshot
from verdict import judge, require, say

# With CONTROL=1 there is no first restore.
CONTROL = os.environ.get("CONTROL")
# With NEWER=1 the second snapshot is the newer one, from after a restart.
NEWER = os.environ.get("NEWER")
# The node whose snapshot is restored second.
SECOND = 1 if NEWER else 2


async def main():
    cluster = founded_by_init(3, shards=6)
    cluster.allow_exit(3, 5)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)])
        require(await ledger.round() == 20, "The cluster did not serve.")
        await asyncio.sleep(1)
        older = snapshot(cluster, SECOND, "older")
        if NEWER:
            cluster.kill(*cluster.ids, sig=signal.SIGTERM)
            cluster.found()
        await Ledger(client, ["later"]).round()
        await asyncio.sleep(1)
        newer = snapshot(cluster, 1, "newer")
    first, second = (older, newer) if NEWER else (newer, older)
    if not CONTROL:
        restore_and_start(cluster, first)
        require(cluster.comes_to_rest(), "The first restore failed.")

    say("Machine 3 is off. The second snapshot is restored without it.")
    cluster.kill(*cluster.ids)
    restore_and_start(cluster, second, without=[3], archive="archive" if CONTROL or NEWER else "second")
    servers = f"{addr(1)},{addr(2)}"
    async with runnel.Client(servers) as ledger.client:
        for _ in range(100):
            require(await ledger.round() == 20, "The restored cluster did not serve.")

    say("The machine is back.")
    cluster.start(3)
    await asyncio.sleep(6)
    superseded = [node for node in cluster.ids if is_superseded(cluster.data(node))]
    if cluster.down() != [3]:
        judge(False, f"Nodes that stopped: {cluster.down()}, as superseded: {superseded}.")
    async with runnel.Client(servers) as client:
        lost, unreadable = await ledger.missing(client)
    judge(not (lost or unreadable),
          f"Nodes that stopped: {cluster.down()}, as superseded: {superseded}. Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
