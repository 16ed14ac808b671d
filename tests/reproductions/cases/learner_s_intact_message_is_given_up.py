"""A damaged single node gets a second. Another message is then damaged on the first, and a third node joins. The second has it intact."""
import asyncio, glob, signal
import runnel
from cluster import Cluster
from probes import connect, fill
from verdict import judge, require


def flip_a_bit(folder, text):
    with open(min(glob.glob(f"{folder}/log/*.log")), "r+b") as segment:
        segment.seek(segment.read().index(text))
        segment.write(bytes([text[0] ^ 1]))


async def is_readable(client, name):
    try:
        return bool((await client.read(name)).messages)
    except runnel.Error:
        return False


async def main():
    cluster = Cluster(1, shards=1, disk_mib=600)
    cluster.allow_growth()
    client, _ = await connect(cluster)
    for name in "first", "second":
        await client.send(name, f"body of the {name}")
    # This and the pause put them behind a checkpoint.
    await fill(cluster, client, 0.2)
    await asyncio.sleep(5)
    flip_a_bit(cluster.data(1), b"body of the first")
    cluster.start(2, join=True)
    await asyncio.sleep(15)
    require(not await is_readable(client, "first"), "The damage was not found.")
    flip_a_bit(cluster.data(1), b"body of the second")
    cluster.start(3, join=True)
    await asyncio.sleep(15)
    require(cluster.comes_to_rest(25), "The cluster did not grow.")
    refusals = []
    for node in 1, 2, 3:
        cluster.kill(node, sig=signal.SIGTERM)
        if not await is_readable(client, "second"):
            refusals.append(node)
        cluster.start(node)
        require(cluster.comes_to_rest(25), "The cluster did not recover.")
    judge(not refusals, f"The message was refused while these nodes were down: {refusals}.")

asyncio.run(main())
