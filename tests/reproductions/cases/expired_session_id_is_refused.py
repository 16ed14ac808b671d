"""A chat's Claude session expires. Its server later finds no session, and begins a new one under the same id."""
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


async def begin_again(client, session, is_same_server):
    key, entries = {"project_key": "project", "session_id": session}, [{"type": "user", "uuid": "new"}]
    store = RunnelSessionStore(client, expires=2)
    await store.append(key, [{"type": "user", "uuid": "old"}])
    await asyncio.sleep(4)
    store = store if is_same_server else RunnelSessionStore(client, expires=2)
    require(await store.load(key) is None, "The session has not expired.")
    try:
        await store.append(key, entries)
    except runnel.Refused as error:
        say(error)
    return await store.load(key) == entries


async def main():
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        require(await begin_again(client, "control", False), "Another server could not begin the session either.")
        is_stored = await begin_again(client, "chat", True)
    judge(is_stored, f"`load` gave no session, and the new one was {'stored' if is_stored else 'refused'}.")

asyncio.run(main())
