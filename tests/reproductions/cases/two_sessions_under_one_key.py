"""A running Claude session expires. Its store begins a new session under that key, and the old one then goes on."""
import asyncio, sys, types
from cluster import Cluster
from verdict import judge, require, say

# The store uses only these names of `claude-agent-sdk`, so a stand-in will do where that is not installed.
try:
    import claude_agent_sdk
except ImportError:
    stand_in = sys.modules["claude_agent_sdk"] = types.ModuleType("claude_agent_sdk")
    for name in "Key ListSubkeysKey Store StoreEntry StoreListEntry SummaryEntry".split():
        setattr(stand_in, f"Session{name}", object)
    stand_in.fold_session_summary = lambda previous, key, entries: {"data": {}}
import runnel
from runnel.adapters.claude import RunnelSessionStore


def message(uuid, parent):
    return {"type": "user", "uuid": uuid, "parentUuid": parent}


async def loaded(client, session, has_successor):
    key, store = {"project_key": "project", "session_id": session}, RunnelSessionStore(client, expires=2)
    await store.append(key, [message("old 1", None)])
    await asyncio.sleep(4)
    require(await store.load(key) is None, "The session has not expired.")
    await store.append(key, [message("new 1", None)] * has_successor)
    try:
        await store.append(key, [message("old 2", "old 1")])
    except runnel.Refused as error:
        say(error)
    return [entry["uuid"] for entry in await store.load(key) or []]


async def main():
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        control, mixed = await asyncio.gather(loaded(client, "control", False), loaded(client, "chat", True))
    require(not control, "The rest was stored without a new session too.")
    judge(mixed == ["new 1"], f"The messages that load as the new session: {mixed}.")

asyncio.run(main())
