"""After an upgrade, one split ends the holds that a client of 4c8de10f has in other shards too, with CLIENT_COPIED.

The harness has that commit's Python client. With CONTROL=1 nothing is split.
The promise (CHANGELOG.md): earlier clients lose their holds in the upper half.
"""

import os
import subprocess
import sys

from verdict import judge

archive = os.path.dirname(__file__) + "/../harness/python-client-4c8de10f.tar.gz"
subprocess.run(["tar", "--no-same-owner", "-xzf", archive], check=True)
sys.path.insert(0, os.getcwd())
import asyncio
import collections
import contextlib

from cluster import Cluster

import runnel

cluster = Cluster(3, shards=6)
names, ends = [f"chat{n}" for n in range(60)], {}


async def hold(client, name):
    try:
        async with client.attach(name) as held:
            async for message in held:
                await held.commit(message)
    except runnel.Error as error:
        ends[name] = error.code.name


async def send(client, name):
    for _ in range(200):
        with contextlib.suppress(runnel.Error):
            await client.send(name, "token")
        await asyncio.sleep(0.01)


async def main():
    async with runnel.Client(cluster.servers) as client:
        others = [name for name in names if client.locate(name).shard != 1]
        _holds = [asyncio.create_task(hold(client, name)) for name in names]
        sends = asyncio.gather(*[send(client, name) for name in names])
        await asyncio.sleep(1)
        if not os.environ.get("CONTROL"):
            await asyncio.to_thread(cluster.cli, "cluster", "split", 1, check=True)
        await sends
        lost = collections.Counter(ends[name] for name in others if name in ends)
        judge(
            not lost, f"Of {len(others)} holds in shards that were not split, these have ended: {dict(lost)}."
        )


asyncio.run(main())
