"""A damaged single node gets a second, which falls behind and has no room for two copies. Another message is damaged on the first, and two nodes join."""
import asyncio, glob, os, shutil, signal, time
import runnel
from cluster import Cluster, sh
from probes import connect
from verdict import judge, require, say

# With CONTROL=1 no fourth node joins, and the second's disk is grown instead.
CONTROL = os.environ.get("CONTROL")
# With NEW_MIB=900 the new nodes have room for only one copy, and must wait for the second node.
NEW_MIB = os.environ.get("NEW_MIB", 1200)


def flip_a_bit(folder, text):
    with open(min(glob.glob(f"{folder}/log/*.log")), "r+b") as segment:
        segment.seek(segment.read().index(text))
        segment.write(bytes([text[0] ^ 1]))


async def send_mb(client, mb):
    for _ in range(mb // 10):
        await asyncio.gather(*[client.send(f"conv{n}", os.urandom(500_000), timeout=60) for n in range(20)])


async def pass_checkpoints(client, count):
    for _ in range(count):
        await client.send("other", "x", timeout=30)
        await asyncio.sleep(11)


async def gets_a_copy(cluster, node, seconds):
    for _ in range(seconds):
        if "received the shard shard=1" in cluster.log(node, 1000):
            return True
        await asyncio.sleep(1)
    return False


async def main():
    cluster = Cluster(1, shards=1, disk_mib=1200)
    sh(f"mount -o remount,size=600m {cluster.disk(2)}")
    for node in 3, 4:
        sh(f"mount -o remount,size={NEW_MIB}m {cluster.disk(node)}")
    cluster.allow_growth()
    client, _ = await connect(cluster)
    await client.send("a", "body of the victim")
    await client.send("second", "body of the second")
    await send_mb(client, 50)
    await pass_checkpoints(client, 2)
    flip_a_bit(cluster.data(1), b"body of the victim")
    cluster.start(2, join=True)
    require(await gets_a_copy(cluster, 2, 60), "The second node got no copy.")
    await send_mb(client, 280)
    await asyncio.sleep(5)
    # The first node's restart forgets the log that the second has missed.
    cluster.kill(2, sig=signal.SIGTERM)
    await send_mb(client, 10)
    await asyncio.sleep(23)
    cluster.kill(1, sig=signal.SIGTERM)
    for node in 1, 2:
        cluster.start(node)
    await asyncio.sleep(5)
    flip_a_bit(cluster.data(1), b"body of the second")
    cluster.start(3, join=True)
    await asyncio.sleep(15)
    # Status advises to grow the disk or to add a node.
    cluster.show_status()
    if not CONTROL:
        cluster.start(4, join=True)
    await asyncio.sleep(10)
    is_at_rest = cluster.comes_to_rest(40)
    say(cluster.cli("cluster", "status", "--shards").stdout)
    say("\n".join(line for line in cluster.log(1, 1000).splitlines() if "members shard=1" in line))
    if not is_at_rest:
        sh(f"mount -o remount,size=1200m {cluster.disk(2)}")
        require(cluster.comes_to_rest(60), "The cluster did not come to rest, although every disk has room.")
    try:
        outcome = (await client.read("second")).messages[0].text
    except runnel.Error as error:
        outcome = error.code.name
    judge(outcome == "body of the second", f"A read of the message that node 2 had intact gave: {outcome}.")

asyncio.run(main())
