"""While the cluster has no majority, one client makes seven sends and a stop in one conversation. Its timeout is 3 s.

docs/guarantees.md: "Every call ends by its deadline." A call of turns may need a few of the client's, but not those of other callers too.
"""

# CONTROL=1 makes each call in a conversation of its own.
import asyncio
import os
import time

from cluster import Cluster
from verdict import judge

import runnel
from runnel.turns import Turns

TIMEOUT, SENDS = 3, 7


async def seconds_until_failure(call):
    began = time.time()
    await asyncio.gather(call, return_exceptions=True)
    return round(time.time() - began)


async def main():
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers, timeout=TIMEOUT) as client:
        turns = await Turns.open(client)
        cluster.kill(1, 2)
        name = lambda number: f"chat-{number if os.environ.get('CONTROL') else 0}"
        calls = [*(turns.send(name(number), "hello") for number in range(SENDS)), turns.stop(name(SENDS))]
        seconds = await asyncio.gather(*map(seconds_until_failure, calls))
        judge(
            max(seconds) <= 3 * TIMEOUT, f"With a timeout of {TIMEOUT} s, the calls ended after {seconds} s."
        )


asyncio.run(main())
