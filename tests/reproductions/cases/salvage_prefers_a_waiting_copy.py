"""A salvage goes on from a waiting node's old disk, although a serving node has the same entries. That disk is then proved old."""
import asyncio, os, threading, time
import runnel
from cluster import addr, drop_packets, ip, sh
from operator_steps import founded_by_init, put_back, salvage, snapshot
from verdict import judge, require, say

CHANNELS = [f"chat{n}" for n in range(60)]


async def main():
    cluster = founded_by_init(3, shards=12)
    cluster.cli("topic", "set", "default", "--history", "forever", check=True)
    async with runnel.Client(cluster.servers) as client:
        described = await client.admin.describe()
        await asyncio.gather(*(client.send(name, "first") for name in CHANNELS))
    lost, good, old = [next(node for node in cluster.ids if addr(node) == it.address) for it in described.members]
    # Shards that are idle from now on have the same entries on both disks.
    time.sleep(int(os.environ.get("IDLE", 35)))
    copy = snapshot(cluster, old, "copy")
    for _ in range(4):
        cluster.cli("send", "other", "later", check=True)
        time.sleep(1)
    cluster.kill(lost, old)
    cluster.ids.remove(lost)
    if not os.environ.get("CONTROL"):
        put_back(cluster, old, copy)
    # The operator reaches both survivors, but they do not reach each other yet.
    drop_packets(f"ip saddr {ip(good)} ip daddr {ip(old)}")
    drop_packets(f"ip saddr {ip(old)} ip daddr {ip(good)}")
    cluster.allow_exit(old, 1)
    cluster.start(old)
    time.sleep(5)
    cluster.show_status()
    threading.Timer(15, sh, ["nft flush ruleset"]).start()
    result = salvage(cluster, addr(lost))
    say(result.stderr + result.stdout)
    time.sleep(15 if "nothing to salvage" in result.stderr else 0)
    cluster.show_status()
    for node in cluster.ids:
        say(f"Node {node} has", os.listdir(cluster.data(node)), cluster.log(node, 4))
    if not cluster.comes_to_rest(5):
        result = salvage(cluster, *map(addr, set(cluster.down()) - {lost}), *[addr(lost)] * ("nothing to salvage" in result.stderr))
        say("A second salvage:", result.stderr + result.stdout)
    async with runnel.Client(cluster.servers, timeout=5) as client:
        async def lacks(name):
            try:
                return None if "first" in [message.text async for message in client.replay(name)] else "absent"
            except runnel.Error as error:
                return error.code.name

        gone = [why for why in await asyncio.gather(*map(lacks, CHANNELS)) if why]
    judge(not gone, f"{len(gone)} of {len(CHANNELS)} messages, all of which node {good} had, cannot be read: {set(gone)}.")

asyncio.run(main())
