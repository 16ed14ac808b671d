"""A node whose shards all have leaders waits for its witnesses without its volume, and gets it back. Another's rollback then goes unseen."""
import asyncio, os
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, put_back, snapshot
from probes import connect, with_majority
from verdict import judge, require, say

# With CONTROL=1 the node has its volume throughout.
CONTROL = os.environ.get("CONTROL")
# With ASKS=status or ASKS=salvage an operator asks that command, and vouches if it offers that without a warning.
ASKS = os.environ.get("ASKS")
SHARDS = int(os.environ.get("SHARDS", 1))


async def main():
    cluster = founded_by_init(5, shards=SHARDS)
    client, channels = await connect(cluster)
    placed = [set(shard.nodes) for shard in (await client.admin.describe()).shards if shard.id != 0]
    say("The shards are on", placed)
    rolled_back, partner, stale = sorted(placed[0])
    unmounted, spare = sorted(set(cluster.ids) - placed[0])
    ledger = Ledger(client, (await with_majority(client, channels, [stale, unmounted, spare])).values())
    cluster.kill(stale, unmounted, spare)
    await asyncio.sleep(2)
    copy = snapshot(cluster, rolled_back, "copy")

    say(f"Node {unmounted} boots without its volume. The shard of nodes {rolled_back} and {partner} gets sends.")
    if not CONTROL:
        os.rename(cluster.data(unmounted), f"{cluster.root}/volume")
    cluster.start(unmounted)
    if ASKS:
        await asyncio.sleep(4)
        if ASKS == "status":
            advice = cluster.cli("node", "status", addr(unmounted)).stdout.strip()
        else:
            advice = cluster.cli("cluster", "salvage", "--lost", f"{stale},{spare}").stderr.strip()
            require("nothing to salvage" in advice, f"The salvage was not needless: {advice}")
        say(advice)
        if "node vouch" in advice and "empty" not in advice:
            cluster.cli("node", "vouch", addr(unmounted), check=True)
    for _ in range(12):
        # To refuse these sends is right. To acknowledge and lose them is not.
        taken = await ledger.round(timeout=2)
        require(not CONTROL or taken == len(ledger.names) > 0, "That shard did not serve.")
        await asyncio.sleep(1)
    cluster.show_status()
    await client.close()

    say(f"All stop. The volume is mounted, node {rolled_back} is rolled back by over 10 s, and all but node {partner} start.")
    cluster.kill(rolled_back, partner, unmounted)
    if not CONTROL:
        put_back(cluster, unmounted, f"{cluster.root}/volume")
    put_back(cluster, rolled_back, copy)
    for node in (rolled_back, stale, unmounted, spare):
        cluster.start(node)
    await asyncio.sleep(8)
    cluster.show_status()
    async with runnel.Client(cluster.servers) as ledger.client:
        say(f"{await ledger.round(timeout=4)} sends are acknowledged. Node {partner} returns.")
        cluster.start(partner)
        await asyncio.sleep(8)
        cluster.show_status()
        lost, unreadable = await ledger.missing()
    judge(not (lost or unreadable), f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
