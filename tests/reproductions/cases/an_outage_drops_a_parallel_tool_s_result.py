"""The Claude SDK gives up the batch with the first of two parallel tools' results. The outage ends, and the session goes on.

The session must load with that result, or not at all. CONTROL=1 has the tools run one after the other.
"""

import asyncio
import os
import signal
import sys
import types
from importlib.util import find_spec
from typing import Any

from cluster import Cluster
from verdict import judge, require

# The store uses only these names of `claude-agent-sdk`, so a stand-in will do where that is not installed.
if not find_spec("claude_agent_sdk"):
    stand_in = sys.modules["claude_agent_sdk"] = types.ModuleType("claude_agent_sdk")
    for name in ("Key", "ListSubkeysKey", "Store", "StoreEntry", "StoreListEntry", "SummaryEntry"):
        setattr(stand_in, f"Session{name}", object)
    vars(stand_in)["fold_session_summary"] = lambda previous, key, entries: {"data": {}}
import runnel
from runnel.adapters.claude import RunnelSessionStore

KEY = {"project_key": "project", "session_id": "session"}


def entry(uuid: str, parent: str | None) -> dict[str, Any]:
    content = [{"type": "tool_result" if uuid.startswith("result") else "text"}]
    return {"type": "user", "uuid": uuid, "parentUuid": parent, "message": {"content": content}}


async def main() -> None:
    # Each result descends from its own call, so nothing descends from the first.
    start = [entry("prompt", None), entry("call 1", "prompt"), entry("call 2", "call 1")]
    rest = [entry("result 2", "call 2"), entry("answer", "result 2")]
    if os.environ.get("CONTROL"):
        start, rest = start[:2], [entry("call 2", "result 1"), *rest]
    cluster = Cluster(3, shards=3)
    store = RunnelSessionStore(await runnel.Client(cluster.servers, timeout=3))
    await store.append(KEY, start)
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    [failure] = await asyncio.gather(store.append(KEY, [entry("result 1", "call 1")]), return_exceptions=True)
    require(failure, "The batch was stored.")
    # The store's own retry runs from 2 s to 5 s. The nodes come back in the pause after it.
    await asyncio.sleep(5.05)
    for node in cluster.ids:
        cluster.start(node)
    for each in rest:
        await store.append(KEY, [each])
    await asyncio.sleep(5)
    loaded = [each["uuid"] for each in await store.load(KEY) or []]
    judge("result 1" in loaded, f"The same store loads {loaded}.")


asyncio.run(main())
