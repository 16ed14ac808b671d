"""A new Claude session's messages meet an outage, and its closing `last-prompt` note is stored afterwards. It is not listed, though it loads whole.

docs/build/adapters.md: "This server's listings count it, if anything of its session is stored", and it is tried again every 2 s. CONTROL=1 leaves the outage out.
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
    async with runnel.Client(cluster.servers, timeout=3) as client:
        store = RunnelSessionStore(client)
        old, new = ({"project_key": "p", "session_id": it} for it in ("old", "new"))
        await store.append(old, message(0))
        if not os.environ.get("CONTROL"):
            cluster.kill(1)
        say(await asyncio.gather(store.append(new, message(0) + message(1)), return_exceptions=True))
        if cluster.down():
            cluster.start(1)
        require(cluster.comes_to_rest(), "The node did not start again.")
        await asyncio.sleep(float(os.environ.get("GAP", 5)))
        await store.append(new, [{"type": "last-prompt", "lastPrompt": "prompt 1", "sessionId": "new"}])
        await asyncio.sleep(6)
        listed = [
            it["session_id"] for it in sorted(await store.list_sessions("p"), key=lambda it: -it["mtime"])
        ]
        elsewhere = await RunnelSessionStore(client).load(new)
        loaded = await store.load(new)
        judge(
            listed == ["new", "old"],
            f"The sessions are {listed}. The new one loads with {len(elsewhere or [])} entries elsewhere, and then {len(loaded or [])} here.",
        )


asyncio.run(main())
