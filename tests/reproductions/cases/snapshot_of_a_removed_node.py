"""A snapshot is restored whose node was later removed. Old machines that get power again are not recognised as having missed that."""
import asyncio, glob, os, signal
import runnel
from cluster import PORT, ip, sh
from ledger import Ledger
from operator_steps import empty, founded_by_init, is_superseded, restore_and_start, snapshot
from verdict import judge, require, say

# With CONTROL=1 the snapshot's node stays a member.
CONTROL = os.environ.get("CONTROL")
# The nodes that got a new disk after the snapshot, and the old machines that return.
NEW_DISKS, RETURNING = ([int(node) for node in os.environ.get(name, "2,3").split(",") if node] for name in ("NEW_DISKS", "RETURNING"))
host = "runnel-{}.cluster.test".format
real = {node: ip(node) for node in (1, 2, 3, 4)}


def refresh_dns():
    with open("hosts", "w") as file:
        file.write("127.0.0.1 localhost\n" + "".join(f"{address} {host(node)}\n" for node, address in real.items()))


async def main():
    refresh_dns()
    sh("mount --bind hosts /etc/hosts")
    cluster = founded_by_init(3, shards=4, listen=lambda node: f"{real[node]}:{PORT}", advertise=lambda node: f"{host(node)}:{PORT}")
    cluster.cli("send", "first", "before the snapshot", check=True)
    copy = snapshot(cluster, 1, "snapshot")

    say("Machine 4 takes the place of machine 1, and some disks are replaced.")
    cluster.start(4, join=True)
    await asyncio.sleep(2)
    require(cluster.comes_to_rest(), "The cluster did not grow.")
    if not CONTROL:
        cluster.allow_exit(1, 5)
        cluster.cli("node", "remove", cluster.advertise(1), check=True)
    for node in NEW_DISKS:
        cluster.kill(node, sig=signal.SIGTERM)
        empty(cluster, node)
        cluster.start(node)
        require(cluster.comes_to_rest(), "A new disk was not filled.")

    say("All machines lose power. The snapshot is restored on three new ones.")
    cluster.kill(*cluster.ids)
    cluster.ids, old_folder = [1, 2, 3], cluster.data
    new_folder = cluster.data = lambda node: old_folder(node) + "-new"
    real.update({node: ip(node + 20) for node in cluster.ids})
    refresh_dns()
    restore_and_start(cluster, copy)
    require(cluster.comes_to_rest(), "The restore failed.")
    ledger = Ledger(await runnel.Client(cluster.servers), [f"order{n}" for n in range(20)])
    require(await ledger.round() == 20, "The restored cluster did not serve.")

    say(f"The old machines {RETURNING} have power again.")
    cluster.data = old_folder
    for node in RETURNING:
        real[node] = ip(node)
        cluster.start(node)
        cluster.allow_exit(node, 5)
    await asyncio.sleep(20)
    cluster.show_status()
    discarded = [node for node in cluster.ids if glob.glob(f"{new_folder(node)}/set-aside/*")]
    superseded = [node for node in RETURNING if is_superseded(old_folder(node))]
    lost, unreadable = await ledger.missing(runnel.Client(cluster.servers, timeout=5))
    judge(superseded == RETURNING and not (discarded or lost or unreadable),
          f"Old machines that stopped as superseded: {superseded}. Restored nodes that keep data set aside: {discarded}. "
          f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
