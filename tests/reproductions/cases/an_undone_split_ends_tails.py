"""A salvage undoes a split, and loses no message. Tails of the upper half end with SESSION_FORGOTTEN.

docs/operate/disasters.md: after a salvage a `tail` "goes on, or gets `NOT_HELD` if what it had read was undone". CONTROL=1 leaves the split out.
"""

import asyncio
import collections
import os

from operator_steps import founded_by_init, salvage
from verdict import judge, require

import runnel

NAMES = [f"c{number}" for number in range(40)]
cluster = founded_by_init(3, shards=1)


async def main():
    client, got = await runnel.Client(cluster.servers, timeout=60), collections.Counter()

    async def tail(name):
        try:
            async for message in client.tail(name):
                got[message.text] += 1
        except runnel.Error as error:
            got[error.code.name] += 1

    await asyncio.gather(*(client.send(name, "before") for name in NAMES))
    tails = asyncio.gather(*map(tail, NAMES))
    await asyncio.sleep(3)
    cluster.kill(3)
    if os.environ.get("CONTROL") != "1":
        await asyncio.to_thread(cluster.cli, "cluster", "split", 1, check=True)
    await asyncio.sleep(2)
    cluster.kill(1, 2)
    cluster.start(3)
    await asyncio.sleep(4)
    require((await asyncio.to_thread(salvage, cluster, 1, 2)).returncode == 0, "The salvage failed.")
    fresh = await runnel.Client(cluster.servers)
    await asyncio.gather(*(fresh.send(name, "after") for name in NAMES))
    await asyncio.sleep(6)
    tails.cancel()
    judge(got == {"before": 40, "after": 40}, f"40 tails got {dict(got)}.")


asyncio.run(main())
