"""A node dies while a server is uploading, and a pool takes the channels that this server holds, although it is never away.

A pool leaves a held channel alone until its holder has been gone for 3 s. After a failover the library opens the shard at once, but sends
its unanswered calls again ahead of its holds' reattaches. The leader counts the 3 s from the opening, whatever it hears meanwhile.
With CONTROL=1 no node dies, and with CONTROL=2 nothing is uploaded.
"""

import asyncio
import os

from callers import client_at
from cluster import Cluster
from links import Links, host, one_way
from verdict import judge, require, say

CONTROL, HOLDS = os.environ.get("CONTROL"), 30
BYTES_PER_S, UPLOADS = int(os.environ.get("RATE", 2_500_000)), int(os.environ.get("UPLOADS", 45))


async def main() -> None:
    links = Links()
    cluster = Cluster(3, shards=int(os.environ.get("SHARDS", 18)))
    cluster.cli("topic", "create", "files", "--no-groups", check=True)
    server, worker = client_at(2, cluster.servers, timeout=60), client_at(3, cluster.servers)
    holds, lent = [await server.attach(f"chat-{n}") for n in range(HOLDS)], []
    for hold in holds:
        await worker.send(hold.channel, "a question that takes a while")
        await hold.next()

    async def borrow() -> None:
        async for loan in worker.join(concurrency=HOLDS, deadline=120):
            lent.append(loan)

    borrowing = asyncio.create_task(borrow())
    links.harm(one_way([2], [host(node) for node in cluster.ids]), bytes_per_s=BYTES_PER_S)
    uploads = [
        server.send(f"file-{n}", os.urandom(1_000_000), topic="files")
        for n in range(0 if CONTROL == "2" else UPLOADS)
    ]
    await asyncio.sleep(0.5)
    require(not lent, "The pool took a held channel before the failover.")
    moved = sum(server.locate(hold.channel).leader == 1 for hold in holds)
    if CONTROL != "1":
        cluster.kill(1)
    began = asyncio.get_running_loop().time()
    await asyncio.gather(*uploads)
    say(
        f"All {len(uploads)} uploads were stored {asyncio.get_running_loop().time() - began:.1f} s later. {server.stats()}"
    )
    await asyncio.sleep(6)
    borrowing.cancel()
    lost = [hold.lost.code.name for hold in holds if hold.lost]
    judge(
        not lent and not lost,
        f"Of {moved} held channels that node 1 led, {len(lent)} were lent to the pool. The server lost {len(lost)} holds: {set(lost)}.",
    )


asyncio.run(main())
