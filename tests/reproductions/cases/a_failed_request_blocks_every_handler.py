"""A web server's request handlers share one client and one channel. Each sends early, does its work, and then awaits the send.
Every tenth request fails in its work, before it has awaited its send. The server keeps its last 100 errors, or with KEEP=0 none. One message is too large.

Only that request, and those beside it, should be refused. With CONTROL=1 no request fails in its work.
"""

import asyncio
import collections
import logging
import os
import time

from cluster import Cluster
from verdict import judge

import runnel

errors = collections.deque(maxlen=int(os.environ.get("KEEP", 100)))


async def work(number):
    await asyncio.sleep(0.03)
    if number % 10 == 1 and not os.environ.get("CONTROL"):
        raise LookupError("no such order")


async def handle(client, number):
    audited = client.send("audit", "x" * (20 << 20) if number == 100 else str(number))
    await work(number)
    await audited


async def serve(client, number):
    try:
        # As an ASGI middleware or a task group runs it.
        async with asyncio.TaskGroup() as group:
            group.create_task(handle(client, number))
    except* runnel.Refused:
        refused.append(number)
    except* LookupError as error:
        errors.append(error)


refused = []


async def main():
    logging.disable(logging.CRITICAL)
    client = await runnel.Client(Cluster(3, shards=3).servers)
    await client.send("audit", "start")
    requests, began = set(), time.time()
    for number in range(2000):
        requests.add(request := asyncio.create_task(serve(client, number)))
        request.add_done_callback(requests.discard)
        await asyncio.sleep(0.005)
    await asyncio.gather(*requests)
    stored = len([it async for it in client.replay("audit")]) - 1
    judge(
        len(refused) < 50,
        f"Of 2000 requests in {time.time() - began:.0f} s, {stored} are stored and {len(refused)} were refused, the last being number {max(refused)}.",
    )


asyncio.run(main())
