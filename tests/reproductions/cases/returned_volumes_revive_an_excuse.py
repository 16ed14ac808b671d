"""A node ends an excuse while the witnesses that it relied on lack their volumes. Those return, and its rollback goes unseen."""
import asyncio, os, signal
import runnel
from ledger import Ledger
from operator_steps import founded_by_init, put_back, snapshot
from probes import connect, with_majority
from verdict import judge, require, say

# With CONTROL=1 the two nodes have their volumes throughout.
UNMOUNTED = [] if os.environ.get("CONTROL") else [2, 3]


async def main():
    cluster = founded_by_init(5, shards=10)
    client, channels = await connect(cluster)
    ledger = Ledger(client, (await with_majority(client, channels, [2, 3, 4])).values())
    say("Nodes 4 and 5 freeze, and are excused.")
    for node in (4, 5):
        cluster.processes[node].send_signal(signal.SIGSTOP)
    await asyncio.sleep(10)
    copy = snapshot(cluster, 1, "copy")

    say("Nodes 2 and 3 boot without their volumes, and the frozen nodes wake. The shards of nodes 1 and 5 get sends.")
    cluster.kill(2, 3)
    for node in UNMOUNTED:
        os.rename(cluster.data(node), f"{cluster.root}/volume{node}")
    for node in (2, 3):
        cluster.start(node)
    for node in (4, 5):
        cluster.processes[node].send_signal(signal.SIGCONT)
    await asyncio.sleep(3)
    for _ in range(6):
        # To refuse these sends is right. To acknowledge and lose them is not.
        taken = await ledger.round(timeout=2)
        require(UNMOUNTED or taken == len(ledger.names) > 0, "Those shards did not serve.")
        await asyncio.sleep(1)
    cluster.show_status()
    await client.close()

    say("All stop. The volumes are mounted, node 1 is rolled back to when it had the excuse, and nodes 1 to 3 start.")
    cluster.kill(*cluster.ids)
    for node in UNMOUNTED:
        put_back(cluster, node, f"{cluster.root}/volume{node}")
    put_back(cluster, 1, copy)
    for node in (1, 2, 3):
        cluster.start(node)
    await asyncio.sleep(6)
    cluster.show_status()
    async with runnel.Client(cluster.servers) as ledger.client:
        say(f"{await ledger.round(timeout=4)} sends are acknowledged. Nodes 4 and 5 return.")
        for node in (4, 5):
            cluster.start(node)
        await asyncio.sleep(10)
        cluster.show_status()
        lost, unreadable = await ledger.missing()
    judge(not (lost or unreadable), f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
