"""A single node has one damaged message, and no room for a second copy of that shard. The operator adds two nodes."""
import asyncio, glob, os
import runnel
from cluster import Cluster
from probes import connect, failing, fill, probe, tally
from verdict import judge, require, say

# With CONTROL=1 no bit is flipped.
CONTROL = os.environ.get("CONTROL")
SHARDS, SHARE = int(os.environ.get("SHARDS", 1)), float(os.environ.get("SHARE", 0.6))
JOINERS = [int(node) for node in os.environ.get("JOINERS", "2,3").split(",")]


def flip_a_bit(folder, text):
    with open(min(glob.glob(f"{folder}/log/*.log")), "r+b") as segment:
        segment.seek(segment.read().index(text))
        segment.write(bytes([text[0] ^ 1]))


async def readable(client, channels):
    async def one(name):
        try:
            return bool((await asyncio.wait_for(client.read(name), 5)).messages)
        except (runnel.Error, asyncio.TimeoutError):
            return False
    return sum(await asyncio.gather(*map(one, channels.values())))


async def main():
    cluster = Cluster(1, shards=SHARDS, disk_mib=int(os.environ.get("DISK_MIB", 600)))
    cluster.allow_growth()
    client, channels = await connect(cluster)
    await client.send("victim", "body of the victim")
    await fill(cluster, client, SHARE)
    await asyncio.sleep(5)
    if not CONTROL:
        flip_a_bit(cluster.data(1), b"body of the victim")
    require(await readable(client, channels) == SHARDS, "The node did not serve.")
    say("MiB used:", cluster.used_mib(), "Sends:", tally(await probe(client, channels)))
    cluster.disk_mib *= 3
    for node in JOINERS:
        cluster.start(node, join=True)
    for _ in range(3):
        await asyncio.sleep(12)
        outcomes, read = await probe(client, channels), await readable(client, channels)
        say("MiB used:", cluster.used_mib(), "Sends:", tally(outcomes), f"Shards that can be read: {read}.")
    cluster.show_status()
    judge(read == SHARDS, f"After the growth, {SHARDS - read} of {SHARDS} shards answer no read, and {len(failing(outcomes))} take no send.")

asyncio.run(main())
