"""A node is damaged while a move has been given back the node that it was leaving. It must go on running, and be rebuilt."""
# With CONTROL=1 no node is away during the move, so it keeps its aim.
import asyncio, os, time

from assumptions import RECOVERY_SECONDS, RecordingClient, conclude, flaws_afterwards
from cluster import Cluster
from links import Links, host, one_way
from operator_steps import founded_by_init
from probes import connect, probe, tally
from verdict import require, say

CONTROL = os.environ.get("CONTROL")


async def moving(client, is_wanted):
    for _ in range(200):
        for shard in (await client.admin.describe()).shards[1:]:
            if is_wanted(shard):
                say(f"Shard {shard.id} has nodes {shard.nodes}, of which {shard.joining} are joining, and is leaving {shard.leaving}.")
                return shard
        await asyncio.sleep(0.3)
    require(False, "No such move began.")


async def main():
    links, cluster = Links(mtu=1500), founded_by_init(3, shards=4)
    client, channels = await connect(cluster, RecordingClient)
    cluster.cli("cluster", "set", "--heal-after", "10s", check=True)
    for _ in range(40):
        await asyncio.gather(*[client.send(name, os.urandom(500_000)) for name in channels.values()])
    # The slow link stands for shards that take minutes to copy.
    mend = links.harm(one_way(map(host, (1, 2, 3)), [host(4)]), bytes_per_s=200_000)
    cluster.start(4, join=True)
    shard = await moving(client, lambda it: it.joining == [4] and it.leaving)
    damaged, away = sorted(set(shard.nodes) - {4})
    if not CONTROL:
        say(f"Node {away} is away for longer than heal-after, and returns.")
        cluster.kill(away)
        await moving(client, lambda it: it.id == shard.id and away in it.leaving)
        cluster.start(away)
    await asyncio.sleep(6)
    await moving(client, lambda it: it.id == shard.id)

    say(f"Node {damaged}'s identity is damaged. All other disks are sound.")
    cluster.allow_exit(damaged, 1, "fewer than three nodes")
    cluster.kill(damaged)
    with open(f"{cluster.data(damaged)}/identity", "r+b") as file:
        file.seek(20)
        file.write(b"\xff" * 8)
    cluster.start(damaged)
    await asyncio.sleep(10)
    say(open(f"{cluster.root}/log{damaged}").readlines()[-1].strip())
    say("Sends to each shard:", tally(await probe(client, channels)))
    cluster.show_status()

    has_exited = damaged in cluster.down()
    mend()
    flaws = [f"Node {damaged} has exited"] * has_exited
    if has_exited:
        end = time.time() + RECOVERY_SECONDS
        while any(it.joining or it.leaving for it in (await client.admin.describe(timeout=RECOVERY_SECONDS)).shards) and time.time() < end:
            await asyncio.sleep(0.5)
        cluster.start(damaged)
    if not await asyncio.to_thread(cluster.comes_to_rest, RECOVERY_SECONDS) or cluster.down():
        flaws.append(f"Node {damaged} was not rebuilt after the moves")
    flaws += await flaws_afterwards(client, channels)
    conclude(flaws, f"Node {damaged} {'exited, and was started again after the moves' if has_exited else 'went on running'}.")

asyncio.run(main())
