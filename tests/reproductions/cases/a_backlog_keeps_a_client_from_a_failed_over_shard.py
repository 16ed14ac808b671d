"""While a client reads a backlog from node 1 over a narrow link, node 2 dies. The client can use no shard that node 1 takes over.

It had opened every shard before. This is `a-backlog-keeps-a-client-from-opening-a-shard` after a failover. With CONTROL=1 no node dies.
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
        by_shard.setdefault(near.locate(f"chat-{n}").shard, []).append(f"chat-{n}")
    *behind, bystander = next(it for it in by_shard.values() if near.locate(it[0]).leader == 1)[:21]
    others = [it[0] for it in by_shard.values() if near.locate(it[0]).leader == 2]
    for name in behind:
        await asyncio.gather(
            *[near.send(name, os.urandom(BODY)) for _ in range(int(MBIT * 400_000 / BODY) + 1)]
        )
    await asyncio.gather(*[far.inspect(it[0]) for it in by_shard.values()])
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
    if not CONTROL:
        cluster.kill(2)
    opened, *results = await asyncio.gather(send(bystander), *map(send, others))
    say(f"A send to the open shard: {opened}. The client has read {got >> 20} MiB. {far.stats()}")
    require(
        opened.startswith("ok") and not any(it.done() for it in readers),
        "The link is too narrow for any call.",
    )
    await asyncio.gather(*[near.send(name, "hello") for name in others])
    seen = sorted((near.locate(name).leader, it) for name, it in zip(others, results, strict=True))
    judge(
        all(it.startswith("ok") for it in results),
        f"Sends to node 2's shards, by their present leader: {seen}.",
    )


asyncio.run(main())
