"""A node is damaged in a move that has been aimed back, while another is down. It must wait for that one, and then be rebuilt."""

import asyncio
import os
from collections.abc import Callable
from typing import Any

from assumptions import RECOVERY_SECONDS, RecordingClient, conclude, flaws_afterwards
from links import Links, host, one_way
from operator_steps import founded_by_init
from probes import connect
from verdict import require

import runnel


async def moving(client: runnel.Client, is_wanted: Callable[[Any], object]) -> Any:
    for _ in range(200):
        for shard in (await client.admin.describe()).shards[1:]:
            if is_wanted(shard):
                return shard
        await asyncio.sleep(0.3)
    require(False, "No such move began.")


async def main() -> None:
    links, cluster = Links(mtu=1500), founded_by_init(3, shards=4)
    client, channels = await connect(cluster, RecordingClient)
    cluster.cli("cluster", "set", "--heal-after", "10s", check=True)
    for _ in range(40):
        await asyncio.gather(*[client.send(name, os.urandom(500_000)) for name in channels.values()])
    # The slow link stands for shards that take minutes to copy.
    mend = links.harm(one_way(map(host, (1, 2, 3)), [host(4)]), bytes_per_s=200_000)
    cluster.start(4, join=True)
    shard = await moving(client, lambda it: it.joining == [4] and it.leaving)
    damaged, away = sorted(set(shard.nodes) - {4})
    cluster.kill(away)
    await moving(client, lambda it: it.id == shard.id and away in it.leaving)
    cluster.start(away)
    await asyncio.sleep(6)
    await moving(client, lambda it: it.id == shard.id and len(it.joining) == 2)

    cluster.allow_exit(damaged, 1, "fewer than three nodes")
    cluster.kill(damaged, away)
    with open(f"{cluster.data(damaged)}/identity", "r+b") as file:
        file.seek(20)
        file.write(b"\xff" * 8)
    cluster.start(damaged)
    await asyncio.sleep(20)
    flaws = [f"Node {damaged} has exited"] * (damaged in cluster.down())
    mend()
    for node in cluster.down():
        cluster.start(node)
    if not await asyncio.to_thread(cluster.comes_to_rest, RECOVERY_SECONDS) or cluster.down():
        flaws.append(f"Node {damaged} was not rebuilt")
    conclude(flaws + await flaws_afterwards(client, channels), f"Node {away} was down for 20 s.")


asyncio.run(main())
