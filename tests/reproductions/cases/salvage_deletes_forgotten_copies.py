"""All nodes lose power. One stays off, and one loses its disk. A salvage deletes two good copies of a shard, and keeps one with a bad sector."""
import asyncio, glob, os, time
import runnel
from descriptions import Description
from cluster import addr
from operator_steps import empty, founded_by_init, salvage
from verdict import judge, require, say

CHANNELS = [f"chat{n}" for n in range(120)]
body = "precious-{}-".format


async def main():
    cluster = founded_by_init(5, shards=10)
    cluster.cli("topic", "set", "default", "--history", "forever", check=True)
    async with runnel.Client(cluster.servers) as client:
        described = await client.admin.describe()
        await asyncio.gather(*(client.send(name, body(name)) for name in CHANNELS))
        # These take the first messages out of the part of the log that a start reads.
        for _ in range(12):
            await asyncio.gather(*(client.send(name, os.urandom(100_000)) for name in CHANNELS))
    number = {it.id: next(node for node in cluster.ids if addr(node) == it.address) for it in described.members}
    by_id = [number[id] for id in sorted(number)]
    lost, kept = by_id[:2], by_id[2:]
    copies = {it.id: {number[id] for id in it.nodes} - set(lost) for it in described.shards[1:]}
    shard_of = {name: Description(described).shard_of(b"default", name.encode()) for name in CHANNELS}
    names = [name for name in CHANNELS if len(copies[shard_of[name]]) >= 2]
    time.sleep(12)
    cluster.kill(*cluster.ids)

    # One message on one disk has a flipped bit, in the shard of which most copies survive.
    bad = kept[-1]
    victim = max((name for name in names if bad in copies[shard_of[name]]), key=lambda name: len(copies[shard_of[name]]))
    flips = 0
    for path in glob.glob(f"{cluster.data(bad)}/log/*") if not os.environ.get("CONTROL") else []:
        with open(path, "r+b") as file:
            if (at := file.read().find(body(victim).encode())) >= 0:
                file.seek(at)
                flips += file.write(b"q")
    require(flips or os.environ.get("CONTROL"), "The message was not found.")
    say(f"Nodes {lost} are lost. Shard {shard_of[victim]} survives on {copies[shard_of[victim]]}. Node {bad} has the flipped bit.")
    # One of the lost machines is back with an empty disk.
    emptied = lost.pop(0)
    empty(cluster, emptied)
    cluster.ids = kept + [emptied]
    for node in cluster.ids:
        cluster.start(node)
    time.sleep(3)
    result = salvage(cluster, *map(addr, lost))
    say(result.stderr + result.stdout)
    require(result.returncode == 0, "The salvage failed.")
    time.sleep(2)

    async with runnel.Client(cluster.servers, timeout=8) as client:
        async def lacks(name):
            try:
                return None if body(name).encode() in [message.body async for message in client.replay(name)] else "absent"
            except runnel.Error as error:
                return error.code.name

        gone = {name: why for name, why in zip(names, await asyncio.gather(*map(lacks, names))) if why}
    judge(not gone, f"Of {len(names)} channels in shards whose majority survived, these lack their first message: {gone}.")

asyncio.run(main())
