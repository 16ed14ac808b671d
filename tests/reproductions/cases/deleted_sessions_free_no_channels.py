"""The topic `streams` is at its `max_channels` of 200, and its owner deletes 150 Claude sessions. New sessions are still refused, for a day.

Each deletion leaves a mark, which takes the place that the one before it has freed. CONTROL=1 deletes the channels without the store.
"""

# Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
import asyncio
import glob
import os
import pathlib
import sys

from cluster import Cluster
from verdict import judge, require, say

import runnel

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))
try:
    from runnel.adapters.claude import RunnelSessionStore
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")


async def main():
    cluster = Cluster(3, shards=4)
    cluster.cli("topic", "set", "streams", "--max-channels", "200", check=True)
    async with runnel.Client(cluster.servers) as client:
        store = RunnelSessionStore(client)
        key = lambda number: {"project_key": "project", "session_id": f"session-{number}"}

        async def begin(number):
            try:
                await store.append(key(number), [{"type": "user", "uuid": f"u{number}", "parentUuid": None}])
            except runnel.Refused as error:
                return error.code

        require(not any([await begin(it) for it in range(200)]), "The first sessions were refused.")
        await asyncio.sleep(3)
        for number in range(150):
            if os.environ.get("CONTROL"):
                await client.delete(store._channel(key(number)), topic="streams")
            else:
                await store.delete(key(number))
            await asyncio.sleep(0.1)
        await asyncio.sleep(10)
        say("Sessions left:", len(await store.list_sessions("project")))
        refusals = []
        for number in range(200, 300):
            refusals += filter(None, [await begin(number)])
            await asyncio.sleep(0.1)
        judge(
            not refusals,
            f"After 150 of 200 sessions were deleted, {len(refusals)} of 100 new ones are refused: {set(refusals)}.",
        )


asyncio.run(main())
