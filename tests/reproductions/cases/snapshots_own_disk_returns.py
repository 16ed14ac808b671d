"""A snapshot is restored onto a new volume. Its node later boots with the original volume, which is not recognised as having missed that."""
import asyncio, glob, os, shutil, signal
import runnel
from cluster import Knob, shim
from ledger import Ledger
from operator_steps import empty, founded_by_init, is_superseded, put_back, restore_and_start, snapshot
from verdict import judge, require, say

# With CONTROL=1 it is the original volume of another node that returns.
OLD = 2 if os.environ.get("CONTROL") else 1


def restart(cluster, *nodes):
    for node in nodes:
        cluster.kill(node, sig=signal.SIGTERM)
        cluster.start(node)
        require(cluster.comes_to_rest(), "A node did not return.")


async def main():
    sync = Knob()
    cluster = founded_by_init(3, shards=4, env=lambda node: shim(SHIM_SYNC=sync))
    cluster.allow_exit(OLD, 5)
    cluster.cli("send", "first", "before the snapshot", check=True)
    copy = snapshot(cluster, 1, "snapshot")
    say("The other two nodes get new disks, and restart.")
    for node in (2, 3):
        cluster.kill(node, sig=signal.SIGTERM)
        empty(cluster, node)
        cluster.start(node)
        require(cluster.comes_to_rest(), "A new disk was not filled.")
    restart(cluster, 2, 3)
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    original = shutil.copytree(cluster.data(OLD), f"{cluster.root}/original")

    say("The snapshot is restored. The other two nodes restart once.")
    restore_and_start(cluster, copy)
    require(cluster.comes_to_rest(), "The restore failed.")
    restart(cluster, 2, 3)
    ledger = Ledger(await runnel.Client(cluster.servers), [f"order{n}" for n in range(20)])
    require(await ledger.round() == 20, "The restored cluster did not serve.")

    say(f"Node {OLD} boots with its original volume.")
    cluster.kill(OLD, sig=signal.SIGTERM)
    put_back(cluster, OLD, original)
    sync.set(int(os.environ.get("SYNC_MS", 100)))
    cluster.start(OLD)
    await asyncio.sleep(3)
    sync.set(0)
    await asyncio.sleep(12)
    cluster.show_status()
    lines = [f"{node}: {line}" for node in cluster.ids for line in cluster.log(node, 5_000).splitlines() if "can't be trusted" in line]
    say("\n".join(lines))
    say([line[-30:] for node in cluster.ids for line in cluster.log(node, 5_000).splitlines() if "serving node" in line])
    discarded = sorted({int(line[0]) for line in lines})
    kept = [node for node in cluster.ids if glob.glob(f"{cluster.data(node)}/set-aside/*")]
    has_stopped = is_superseded(cluster.data(OLD))
    lost, unreadable = await ledger.missing(runnel.Client(cluster.servers, timeout=5))
    judge(has_stopped and not (discarded or lost or unreadable),
          f"The old disk stopped as superseded: {has_stopped}. Nodes that set their data aside: {discarded}, and still have it: {kept}. "
          f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
