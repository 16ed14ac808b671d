"""A salvage goes on from a forgotten node's old disk, and deletes another waiting node's equal copy. That disk is then proved old."""
import asyncio, os, threading, time
import runnel
from cluster import addr, drop_packets, ip, sh
from operator_steps import empty, founded_by_init, put_back, salvage, snapshot
from verdict import judge, say

CHANNELS = [f"chat{n}" for n in range(60)]
# With RUNNING=1 the node with everything keeps its power. With CONTROL=1 no disk is rolled back.


async def main():
    cluster = founded_by_init(3, shards=12)
    cluster.cli("topic", "set", "default", "--history", "forever", check=True)
    async with runnel.Client(cluster.servers) as client:
        described = await client.admin.describe()
        await asyncio.gather(*(client.send(name, "first") for name in CHANNELS))
        emptied, good, old = [next(node for node in cluster.ids if addr(node) == it.address) for it in described.members]
        # The copies tie only in shards that write nothing after the snapshot, so some runs pass.
        await asyncio.sleep(2.5)
        copy = snapshot(cluster, old, "copy")
        for _ in range(4):
            await client.send("other", "later")
            await asyncio.sleep(0.1)
    restarted = [old, emptied] + ([] if os.environ.get("RUNNING") else [good])
    cluster.kill(*restarted)
    empty(cluster, emptied)
    if not os.environ.get("CONTROL"):
        put_back(cluster, old, copy)
    # The operator reaches all nodes, but the one with everything is cut off from the others for now.
    for node in (emptied, old):
        drop_packets(f"ip saddr {ip(good)} ip daddr {ip(node)}")
        drop_packets(f"ip saddr {ip(node)} ip daddr {ip(good)}")
    cluster.allow_exit(old, 1)
    for node in restarted:
        cluster.start(node)
    time.sleep(4)
    # The command may wait for a minute for leaders.
    threading.Thread(target=lambda: say(salvage(cluster).stderr), daemon=True).start()
    time.sleep(3)
    sh("nft flush ruleset")
    time.sleep(6)
    cluster.show_status()
    say(cluster.log(old))
    # This is refused if every shard has a majority again.
    say("A second salvage:", salvage(cluster, *map(addr, cluster.down())).stderr)
    async with runnel.Client(cluster.servers, timeout=8) as client:
        async def lacks(name):
            try:
                return None if "first" in [message.text async for message in client.replay(name)] else "absent"
            except runnel.Error as error:
                return error.code.name

        gone = [why for why in await asyncio.gather(*map(lacks, CHANNELS)) if why]
    judge(not gone, f"{len(gone)} of {len(CHANNELS)} messages, all of which node {good} had, cannot be read: {set(gone)}.")

asyncio.run(main())
