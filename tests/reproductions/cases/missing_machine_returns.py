"""A stopped cluster's backup is restored while one machine is missing, and that machine returns later with the disk that it had."""
import asyncio, os, shutil, signal, time
import runnel
from ledger import Ledger
from cluster import addr
from operator_steps import empty, founded_by_init, restore_and_start
from probes import connect
from verdict import judge, require, say

# How often the restored nodes restart before the machine returns.
RESTARTS = int(os.environ.get("RESTARTS", 0))


async def main():
    cluster = founded_by_init(3, shards=6)
    client, channels = await connect(cluster)
    await client.close()
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    copies = {node: shutil.copytree(cluster.data(node), f"{cluster.root}/backup{node}") for node in cluster.ids}
    cluster.found()
    async with runnel.Client(cluster.servers) as client:
        for n in range(300):
            await asyncio.gather(*[client.send(name, f"given up {n}") for name in channels.values()])

    say("All nodes are stopped. The backup is restored on two machines, and the third is missing.")
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    restore_and_start(cluster, *copies.values(), without=[3])
    await asyncio.sleep(12 if RESTARTS else 3)
    for node in (1, 2) * RESTARTS:
        cluster.kill(node, sig=signal.SIGTERM)
        cluster.start(node)
        await asyncio.sleep(4)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, channels.values())
        for _ in range(20):
            require(await ledger.round() == len(channels), "The restored cluster did not serve.")

    say("The missing machine is back.")
    if os.environ.get("CONTROL"):
        empty(cluster, 3)
    cluster.allow_exit(3, 5)
    cluster.start(3)
    await asyncio.sleep(10)
    if "node vouch" in cluster.cli("node", "status", addr(3)).stdout:
        say("Its disk is its latest and was never restored, so the operator vouches, as status advises.")
        cluster.cli("node", "vouch", addr(3), check=True)
    await asyncio.sleep(3)
    async with runnel.Client(cluster.servers) as ledger.client:
        for _ in range(400):
            if not await ledger.round():
                break
    cluster.comes_to_rest(15)
    cluster.show_status()
    discards = [node for node in (1, 2) if "Setting its data aside" in cluster.log(node, 10_000)]
    async with runnel.Client(cluster.servers) as client:
        lost, unreadable = await ledger.missing(client)
    revived = sum(cluster.cli("read", name, "--deadline", "2s").stdout.count("given up") for name in channels.values())
    judge(not (discards or lost or unreadable or revived),
          f"Of {ledger.total} messages that were acknowledged after the restore, {lost} are lost and {unreadable} cannot be read. "
          f"{revived} that the restore had undone are back. The restored nodes that set their data aside: {discards}.")

asyncio.run(main())
