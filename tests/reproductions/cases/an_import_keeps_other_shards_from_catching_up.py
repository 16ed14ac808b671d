"""A node returns behind links of 100 Mbit/s, and has missed 6 MB in all shards but one. Another node then dies for good.

250 clients each keep one send of 30 KB on its way to the shard that has missed nothing. The other shards must soon serve again.
TASKS=0 is the control.
"""

import asyncio
import collections
import logging
import os
import time

from cluster import Cluster
from links import Links, host, one_way
from verdict import judge, say

import runnel

SHARDS, TASKS, BYTES = 18, int(os.environ.get("TASKS", 250)), int(os.environ.get("BYTES", 30_000))
logging.disable(logging.WARNING)
links = Links(mtu=9000)
cluster = Cluster(3, shards=SHARDS)
imported = collections.Counter()


async def main() -> None:
    client = runnel.Client(cluster.servers)
    await client.ready()
    names = {client.locate(name).shard: name for name in map(str, range(2000))}
    hot = names.pop(min(names))
    cluster.kill(3)
    for _ in range(int(os.environ.get("MISSED", 60))):
        await asyncio.gather(*[client.send(name, os.urandom(100_000)) for name in names.values()])
    await asyncio.sleep(3)
    links.harm(one_way([host(1), host(2)], [host(3)]), bytes_per_s=12 << 20)
    cluster.start(3)
    await asyncio.sleep(1.5)
    cluster.kill(2)
    body, began = os.urandom(BYTES), time.monotonic()

    async def keep_sending(importer: runnel.Client) -> None:
        while True:
            try:
                await importer.send(hot, body)
                imported["ok"] += 1
            except runnel.Error as error:
                imported[error.code.name] += 1
                await asyncio.sleep(0.1)

    importers = [runnel.Client(cluster.servers) for _ in range(int(os.environ.get("CLIENTS", 250)))]
    tasks = [asyncio.ensure_future(keep_sending(importers[it % len(importers)])) for it in range(TASKS)]
    waiting = set(names.values())
    while waiting and time.monotonic() < began + 50:
        results = await asyncio.gather(
            *[client.send(it, "probe", timeout=3) for it in waiting], return_exceptions=True
        )
        waiting = {name for name, it in zip(waiting, results, strict=True) if isinstance(it, Exception)}
        say(f"{len(waiting)} shards do not serve. The import: {dict(imported)}")
    took = time.monotonic() - began
    [it.cancel() for it in tasks]
    downs = cluster.log(1, 100_000).count("a majority is out of reach")
    judge(
        not waiting,
        f"After {took:.0f} s, {len(waiting)} of {len(names)} other shards do not serve. The leader stepped down {downs} times.",
    )


asyncio.run(main())
