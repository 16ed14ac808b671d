"""All nodes lose power, and some stay off. A salvage deletes the good copies of shards whose majority survives, and keeps one with a bad sector."""
import asyncio, glob, os, signal, time
import runnel
from descriptions import Description
from cluster import addr
from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

NODES = int(os.environ.get("NODES", 5))
CHANNELS = [f"chat{n}" for n in range(120)]
body = "precious-{}-".format


async def main():
    cluster = founded_by_init(NODES, shards=10)
    cluster.cli("topic", "set", "default", "--history", "forever", check=True)
    async with runnel.Client(cluster.servers) as client:
        described = await client.admin.describe()
        await asyncio.gather(*(client.send(name, body(name)) for name in CHANNELS))
        # These take the first messages out of the part of the log that a start reads.
        for _ in range(int(os.environ.get("FILL", 12))):
            await asyncio.gather(*(client.send(name, os.urandom(100_000)) for name in CHANNELS))
    number = {it.id: next(node for node in cluster.ids if addr(node) == it.address) for it in described.members}
    by_id = [number[id] for id in sorted(number)]
    lost, kept = by_id[:NODES // 2], by_id[NODES // 2:]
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
    cluster.ids = kept
    for node in kept:
        cluster.start(node)
    time.sleep(5)
    cluster.show_status()
    result = salvage(cluster, *map(addr, lost))
    say(result.stderr + result.stdout)
    if "nothing to salvage" in result.stderr:
        for node in kept:
            cluster.cli("node", "vouch", addr(node))
    is_at_rest = cluster.comes_to_rest(25)
    cluster.show_status()

    async with runnel.Client(cluster.servers, timeout=8) as client:
        async def lacks(name):
            try:
                return None if body(name).encode() in [message.body async for message in client.replay(name)] else "absent"
            except runnel.Error as error:
                return error.code.name

        gone = {name: why for name, why in zip(names, await asyncio.gather(*map(lacks, names))) if why}
    for node in kept:
        say(f"Node {node} has", os.listdir(cluster.data(node)), cluster.log(node, 3))
    judge(not gone, f"Of {len(names)} channels in shards whose majority survived, these lack their first message: {gone}. "
                    f"The cluster {'came' if is_at_rest else 'did not come'} to rest.")

asyncio.run(main())
