"""After a loss of power machine 3 is gone, and machine 2 boots without its volume. The operator vouches for the nodes that wait."""
import asyncio, os, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import empty, founded_by_init, salvage
from verdict import judge, require, say

# With CONTROL=1 the operator vouches only once the volume is back.
CONTROL = os.environ.get("CONTROL")


def vouch_for_those_that_wait(cluster):
    for line in cluster.cli("cluster", "status").stdout.splitlines():
        if line.split()[3:4] == ["waiting"] and line[0].isdigit():
            say(line)
            cluster.cli("node", "vouch", addr(int(line.split()[0])), check=True)


async def main():
    cluster = founded_by_init(3, shards=6)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)])
        require(await ledger.round() == 20, "The cluster did not serve.")
        cluster.kill(1, sig=signal.SIGTERM)
        require(await ledger.round() == 20, "Two nodes did not serve.")
    cluster.kill(2, 3)
    os.rename(cluster.data(2), f"{cluster.root}/volume")
    for node in (1, 2):
        cluster.start(node)
    await asyncio.sleep(6)
    if not CONTROL:
        vouch_for_those_that_wait(cluster)
    await asyncio.sleep(4)

    say("No shard has served. The operator mounts the volume, and starts node 2 again.")
    cluster.kill(2, sig=signal.SIGTERM)
    empty(cluster, 2)
    os.rename(f"{cluster.root}/volume", cluster.data(2))
    cluster.start(2)
    await asyncio.sleep(6)
    vouch_for_those_that_wait(cluster)
    await asyncio.sleep(5)
    cluster.show_status()
    if is_discarded := os.path.exists(f"{cluster.data(2)}/set-aside"):
        say(f"Only a salvage is left, which ends with status {salvage(cluster, 3).returncode}.")
    async with runnel.Client(cluster.servers) as client:
        lost, unreadable = await ledger.missing(client)
    judge(not (is_discarded or lost or unreadable),
          f"The volume was set aside: {is_discarded}. Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
