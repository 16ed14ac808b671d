"""A user's conversations are deleted or expire, while the user goes on with another. The cluster then erases.

Promise 14: "channels' names that were deleted or have expired are gone from the nodes' data folders". The three cases:

- together: ten calls of `turns.delete` at once, as for a selection in a sidebar. No page has a caveat for this.
- command: `runnel channel delete`. It is a caveat of docs/build/turns-history.md.
- expired: the topic's `idle`, which is how every conversation ends by default. It is a caveat too.
"""

# CONTROL=1 deletes every one of them with `turns.delete`, one after the other.
import asyncio
import functools
import operator
import os

from cluster import Cluster
from searching import contents
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns

COUNT, IDLE = 10, 15
# Each case has its own folder. The end of a name is unique, since a file may share the start among neighbours.
NAMES = {
    case: [f"{case}/{os.urandom(8).hex()}" for _ in range(COUNT)]
    for case in ("together", "command", "expired")
}


async def answer(turn):
    yield "ok"


async def main():
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client, idle=IDLE)
        _serving = asyncio.create_task(turns.serve(answer))
        everything = functools.reduce(operator.iadd, NAMES.values(), [])
        for name in everything:
            await turns.send(name, "hello")
        for name in everything:
            require(await comes_to(turns, name, ["completed"], 10), "A turn did not end.")
        if os.environ.get("CONTROL"):
            for name in everything:
                await turns.delete(name)
        else:
            await asyncio.gather(*map(turns.delete, NAMES["together"]))
            for name in NAMES["command"]:
                await asyncio.to_thread(
                    cluster.cli, "channel", "delete", name, "--topic", "turns", "--force", check=True
                )
        # With more than 256 messages, each index is also compacted.
        for _ in range(300):
            await asyncio.gather(
                asyncio.sleep((IDLE + 12) / 300), *[turns.send(f"{case}/kept", "hello") for case in NAMES]
            )
        require(
            not any([(await client.inspect(name, topic="turns")).exists for name in everything]),
            "A conversation is still there.",
        )
        await asyncio.to_thread(cluster.cli, "cluster", "erase", check=True)
        files = b"".join(content for _, content in contents(*map(cluster.disk, cluster.ids)))
        left = {
            case: sum(name.partition("/")[2].encode() in files for name in names)
            for case, names in NAMES.items()
        }
        judge(
            not any(left.values()),
            f"After `cluster erase`, so many of {COUNT} names are on the disks: {left}.",
        )


asyncio.run(main())
