"""A node boots without its volume, beside one with a damaged index and one that is behind. Its volume is then discarded."""
import asyncio, glob, os, signal, time
import runnel
from ledger import Ledger
from operator_steps import founded_by_init, put_back, salvage
from probes import connect
from verdict import judge, require, say

# With CONTROL=1 node 2 stays down until it has its volume.
CONTROL = os.environ.get("CONTROL")


async def main():
    cluster = founded_by_init(3, shards=4)
    client, channels = await connect(cluster)
    ledger = Ledger(client, channels.values())
    say("Node 3 goes down. Nodes 1 and 2 take sends, and checkpoint them.")
    cluster.kill(3)
    for _ in range(10):
        require(await ledger.round() == len(channels), "Two nodes did not serve.")
    await asyncio.sleep(25)
    await client.close()

    say("Nodes 1 and 2 stop. Node 1 loses a file of its index, and node 2 boots without its volume. Node 3 returns.")
    cluster.kill(1, 2)
    tables = glob.glob(cluster.data(1) + "/index/tables/*")
    require(tables, "Node 1 has written no index.")
    os.remove(max(tables, key=os.path.getsize))
    volume = f"{cluster.root}/volume"
    os.rename(cluster.data(2), volume)
    for node in (1, 3) if CONTROL else (1, 2, 3):
        cluster.start(node)
    await asyncio.sleep(10)
    require("recent log is intact" in cluster.log(1, 1000), "Node 1 did not notice the damage.")
    cluster.show_status()

    say("Node 2 is restarted with its volume, which has the only good copy of those sends.")
    cluster.kill(2, sig=signal.SIGTERM)
    put_back(cluster, 2, volume)
    cluster.start(2)
    is_at_rest = cluster.comes_to_rest(30)
    cluster.show_status()
    set_aside = os.listdir(aside) if os.path.exists(aside := cluster.data(2) + "/set-aside") else []
    say("Node 2 has set aside:", set_aside)
    if not is_at_rest and os.environ.get("SALVAGE"):
        say(salvage(cluster).stderr)
        cluster.comes_to_rest(30)
    async with runnel.Client(cluster.servers) as ledger.client:
        lost, unreadable = await ledger.missing()
    judge(not (lost or unreadable), f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
