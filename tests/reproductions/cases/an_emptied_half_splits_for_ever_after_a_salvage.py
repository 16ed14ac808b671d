"""After splits, a salvage has no copy left of some shards that were split off and have neighbours above them.

G11: every shard must then serve, also after a further split.
"""

import asyncio

from operator_steps import founded_by_init, salvage
from verdict import judge, require

import runnel

NAMES = [f"chat-{number}" for number in range(100)]


async def main() -> None:
    cluster = founded_by_init(3, shards=1)
    for shard in 1, 1, 3:
        cluster.cli("cluster", "split", shard, check=True)
        require(cluster.comes_to_rest(), "The split did not end.")
    for node in 4, 5, 6:
        cluster.start(node, join=True)
    client = await runnel.Client(cluster.servers)
    while len((await client.admin.describe()).members) < 6:
        await asyncio.sleep(0.5)
    require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not grow.")
    described = await client.admin.describe()
    [half] = [it for it in described.shards if it.id == 4]
    address = next(it.address for it in described.members if it.id not in half.nodes)
    [survivor] = [node for node in cluster.ids if cluster.advertise(node) == address]
    lost = [node for node in cluster.ids if node != survivor]
    cluster.kill(*lost)
    await asyncio.sleep(4)
    salvaged = await asyncio.to_thread(salvage, cluster, *map(cluster.advertise, lost))
    require(salvaged.returncode == 0, salvaged.stderr)

    client = await runnel.Client(address, timeout=30)
    sends = await asyncio.gather(*(client.send(it, it) for it in NAMES), return_exceptions=True)
    failed = sum(isinstance(it, BaseException) for it in sends)
    if not failed:
        await asyncio.to_thread(cluster.cli, "cluster", "split", half.id, "--deadline", "60s", check=True)
        pages = await asyncio.gather(*map(client.read, NAMES))
        failed = sum(len(it.messages) != 1 for it in pages)
    judge(not failed, f"{failed} of {len(NAMES)} messages were not stored, or not read back after a split.")


asyncio.run(main())
