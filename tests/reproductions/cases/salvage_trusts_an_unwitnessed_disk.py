"""Three of five nodes are lost, and a survivor was rolled back. Shards that the salvage does not name lose acknowledged messages."""
import asyncio, os, re, time
import runnel
from descriptions import Description
from cluster import addr
from operator_steps import founded_by_init, put_back, salvage, snapshot
from verdict import judge, require, say

NODES, SHARDS = int(os.environ.get("NODES", 5)), int(os.environ.get("SHARDS", 24))
CHANNELS = [f"chat{n}" for n in range(max(8 * SHARDS, 40))]


async def main():
    cluster = founded_by_init(NODES, shards=SHARDS)
    cluster.cli("topic", "set", "default", "--history", "forever", check=True)
    async with runnel.Client(cluster.servers) as client:
        described = await client.admin.describe()
    number = {it.id: next(node for node in cluster.ids if addr(node) == it.address) for it in described.members}
    witnesses = {number[it.id]: {number[id] for id in it.witnesses} for it in described.members}
    placed = {it.id: {number[id] for id in it.nodes} for it in described.shards[1:]}
    shard_of = {name: Description(described).shard_of(b"default", name.encode()) for name in CHANNELS}

    def worth(pair):
        # Best are shards whose third copy survives, on a node that is no witness of the old one.
        thirds = [nodes - set(pair) for nodes in placed.values() if set(pair) <= nodes]
        return sum(not third <= witnesses[pair[0]] for third in thirds), len(thirds)

    old, behind = max(((node, other) for node in cluster.ids for other in witnesses[node]), key=worth)
    if os.environ.get("SWAP"):
        old, behind = behind, old
    lost, *emptied = sorted(witnesses[old] - {behind})
    say(f"Node {old} is rolled back, {behind} is behind, and {[lost, *emptied]} are lost.")

    async def send_to_all(body, names=CHANNELS):
        async with runnel.Client(cluster.servers) as client:
            return dict(zip(names, await asyncio.gather(*(client.send(name, body) for name in names))))

    # The other half of the channels are born after the copy is made.
    await send_to_all("first", CHANNELS[::2])
    cluster.kill(behind)
    time.sleep(2)
    copy = snapshot(cluster, old, "copy")
    acknowledged = await send_to_all("second")
    time.sleep(3)
    cluster.kill(*set(cluster.ids) - {behind})
    if not os.environ.get("CONTROL"):
        put_back(cluster, old, copy)
    cluster.ids = [old, behind]
    for node in cluster.ids:
        cluster.start(node)
    time.sleep(5)
    cluster.show_status()
    result = salvage(cluster, *map(addr, [lost, *emptied]))
    say(result.stderr + result.stdout)
    require("will be removed" in result.stderr, "No salvage was ordered.")
    named = {int(id) for ids in re.findall(r"These shards .*: ([\d, ]+)\.", result.stderr) for id in ids.split(",")}
    cluster.comes_to_rest(20)
    cluster.show_status()

    async with runnel.Client(cluster.servers, timeout=5) as client:
        async def lacks(name):
            try:
                return acknowledged[name] not in [message.position async for message in client.replay(name) if message.text == "second"]
            except runnel.Error as error:
                return error.code.name == "NO_SUCH_CHANNEL"

        kept = [name for name in CHANNELS if shard_of[name] not in named]
        gone = [name for name, is_gone in zip(kept, await asyncio.gather(*map(lacks, kept))) if is_gone]
    again = await send_to_all("third", [name for name in CHANNELS[1::2] if name in gone])
    reused = sum(position.life <= acknowledged[name].life for name, position in again.items())
    shards = {shard_of[name]: placed[shard_of[name]] for name in gone}
    had_a_copy = [shard for shard, nodes in shards.items() if nodes - {old, behind, lost, *emptied}]
    judge(not gone, f"The salvage ended with status {result.returncode}. Shards that it did not name lost {len(gone)} acknowledged messages. "
                    f"{len(had_a_copy)} of those {len(shards)} shards had them on a sound disk, and {reused} channels were born again with no higher life.")

asyncio.run(main())
