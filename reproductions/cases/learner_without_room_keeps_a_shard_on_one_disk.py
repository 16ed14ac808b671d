"""A damaged single node gets a second, which falls behind and has no room for two copies. A third node, which has room, must still get the shard."""
import asyncio, glob, os, shutil, signal, time
from cluster import Cluster, sh
from probes import connect
from verdict import judge, require, say

# With CONTROL=1 the second node has room.
CONTROL = os.environ.get("CONTROL")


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


async def gets_a_copy(cluster, node, seconds, count=1):
    for _ in range(seconds):
        if cluster.log(node, 1000).count("received the shard shard=1") >= count:
            return True
        await asyncio.sleep(1)
    return False


async def main():
    cluster = Cluster(1, shards=1, disk_mib=1200)
    if not CONTROL:
        sh(f"mount -o remount,size=600m {cluster.disk(2)}")
    cluster.allow_growth()
    client, _ = await connect(cluster)
    await client.send("a", "body of the victim")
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
    await client.send("late", "This is on one disk.", timeout=30)
    cluster.start(3, join=True)
    # The first is the second node's, which lacks the late message.
    has_copy = await gets_a_copy(cluster, 3, 60, count=1 if CONTROL else 2)
    say("Used MiB:", cluster.used_mib())
    say(cluster.cli("cluster", "status", "--shards").stdout)
    judge(has_copy, f"After 60 s the third node, whose disk was empty, had a copy of the shard: {has_copy}.")

asyncio.run(main())
