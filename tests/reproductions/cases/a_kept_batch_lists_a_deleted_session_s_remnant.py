"""A Claude session is deleted, and the SDK resumes it from its own file. Its first batch meets an outage, and its second is refused.

docs/build/adapters.md: the store refuses the rest of a deleted session, so no listing may show it. CONTROL=1 leaves the outage out.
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


def message(number: int) -> list[dict]:
    parent = f"u{number - 1}" if number else None
    return [
        {
            "type": "user",
            "uuid": f"u{number}",
            "parentUuid": parent,
            "message": {"content": f"prompt {number}"},
        }
    ]


async def main() -> None:
    cluster = Cluster(1, shards=1)
    async with runnel.Client(cluster.servers, timeout=5) as client:
        store, other = RunnelSessionStore(client), RunnelSessionStore(client)
        intact, deleted = ({"project_key": "p", "session_id": it} for it in ("intact", "deleted"))
        for key in intact, deleted:
            await other.append(key, message(0))
        await other.delete(deleted)
        require(await store.load(deleted) is None, "The session was not deleted.")
        if not os.environ.get("CONTROL"):
            cluster.kill(1)
        say(
            await asyncio.gather(
                asyncio.wait_for(store.append(deleted, message(1)), 10), return_exceptions=True
            )
        )
        if cluster.down():
            cluster.start(1)
        require(cluster.comes_to_rest(), "The node did not start again.")
        await asyncio.sleep(5)
        say(await asyncio.gather(store.append(deleted, message(2)), return_exceptions=True))
        loaded = await store.load(deleted)
        listed = [
            it["session_id"] for it in sorted(await store.list_sessions("p"), key=lambda it: -it["mtime"])
        ]
        judge(
            listed == ["intact"],
            f"The sessions are {listed}, newest first. The deleted one loads as {loaded}.",
        )


asyncio.run(main())
