"""While a client reads a backlog over a narrow link, it can use no shard that it has not opened before, however long it waits.

The library gives an `Open` up after 3 s, although the node keeps sending, and ignores the `Opened` of any attempt but its last.
If what the node has queued for the connection takes over 3 s, each answer comes too late. With CONTROL=1 the shards were opened earlier.
"""

import asyncio
import os
import time

from callers import client_at
from cluster import Cluster
from links import Links, host, one_way
from verdict import judge, require, say

import runnel

CONTROL, MBIT, BODY = (
    os.environ.get("CONTROL"),
    float(os.environ.get("MBIT", 3)),
    int(os.environ.get("BODY", 20_000)),
)
TIMEOUT = 30


async def main() -> None:
    links = Links(mtu=9000)
    cluster = Cluster(3, shards=18)
    # The link to the client has a short queue, so only the node's own buffers delay an answer.
    links.harm(one_way([host(1)], [2]), bytes_per_s=int(MBIT * 125_000))
    near, far = client_at(3, cluster.servers), client_at(2, cluster.servers, timeout=TIMEOUT)
    await near.ready(), await far.ready()
    by_shard = {}
    for n in range(3000):
        if (place := near.locate(f"chat-{n}")).leader == 1:
            by_shard.setdefault(place.shard, []).append(f"chat-{n}")
    require(len(by_shard) > 1, "Node 1 does not lead two shards.")
    behind, *others = by_shard.values()
    behind, others = behind[:20], [names[0] for names in others]
    for name in behind:
        await asyncio.gather(
            *[near.send(name, os.urandom(BODY)) for _ in range(int(MBIT * 400_000 / BODY) + 1)]
        )
    if CONTROL:
        await asyncio.gather(*map(far.inspect, others))
    got = 0

    async def read(hold: runnel.Hold) -> None:
        nonlocal got
        async for message in hold:
            got += len(message.body)
            hold.commit(message).add_done_callback(lambda it: it.cancelled() or it.exception())

    async def send(name: str) -> str:
        began = time.time()
        try:
            await far.send(name, "hello")
            return f"ok after {time.time() - began:.1f} s"
        except runnel.Error as error:
            return f"{error.code.name} after {time.time() - began:.1f} s"

    holds = await asyncio.gather(*map(far.attach, behind))
    readers = [asyncio.create_task(read(hold)) for hold in holds]
    await asyncio.sleep(3)
    opened, *results = await asyncio.gather(send(next(iter(by_shard.values()))[-1]), *map(send, others))
    say(f"A send to the open shard: {opened}. The client has read {got >> 20} MiB. {far.stats()}")
    require(
        opened.startswith("ok") and not any(it.done() for it in readers),
        "The link is too narrow for any call.",
    )
    judge(all(it.startswith("ok") for it in results), f"Sends to the node's other shards: {results}.")


asyncio.run(main())
