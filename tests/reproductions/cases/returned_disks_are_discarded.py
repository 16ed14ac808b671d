"""Two machines boot once without their volumes. Their intact disks are then put back, and are discarded as old."""
import asyncio, os, signal
import runnel
from ledger import Ledger
from operator_steps import empty, founded_by_init, salvage
from verdict import judge, require, say

# With CONTROL=1 the two nodes stay off until their volumes are back.
CONTROL = os.environ.get("CONTROL")


async def main():
    cluster = founded_by_init(3, shards=6)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)])
        require(await ledger.round() == 20, "The cluster did not serve.")
        say("The machines are stopped one after another.")
        cluster.kill(1, sig=signal.SIGTERM)
        require(await ledger.round() == 20, "Two nodes did not serve.")
    cluster.kill(2, 3, sig=signal.SIGTERM)

    say("They boot, but the volumes of nodes 2 and 3 are not mounted.")
    cluster.start(1)
    for node in (2, 3):
        os.rename(cluster.data(node), f"{cluster.root}/volume{node}")
        if not CONTROL:
            cluster.start(node)
    await asyncio.sleep(5)

    say("No shard has served. The operator mounts the volumes, and starts those nodes again.")
    cluster.kill(2, 3, sig=signal.SIGTERM)
    for node in (2, 3):
        empty(cluster, node)
        os.rename(f"{cluster.root}/volume{node}", cluster.data(node))
        cluster.start(node)
    is_at_rest = cluster.comes_to_rest(20)
    if not is_at_rest:
        cluster.show_status()
        say(f"Only a salvage is left, which ends with status {salvage(cluster).returncode}.")
        cluster.comes_to_rest(20)
    async with runnel.Client(cluster.servers) as client:
        lost, unreadable = await ledger.missing(client)
    judge(is_at_rest and not (lost or unreadable),
          f"The cluster came to rest unaided: {is_at_rest}. Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
