"""A running Claude session expires. Its store loads it for a page before and after a batch that has no message."""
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


async def tail_of(client, session, has_note):
    key, store = {"project_key": "project", "session_id": session}, RunnelSessionStore(client, expires=2)
    await store.append(key, [{"type": "user", "uuid": "1", "parentUuid": None}])
    await asyncio.sleep(4)
    require(await store.load(key) is None, "The session has not expired.")
    try:
        await store.append(key, [{"type": "queue-operation"}] * has_note)
        await store.load(key)
        await store.append(key, [{"type": "user", "uuid": "2", "parentUuid": "1"}])
    except runnel.Refused as error:
        say(error)
    return [entry for entry in await store.load(key) or [] if "uuid" in entry]


async def main():
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        control, tail = await asyncio.gather(tail_of(client, "control", False), tail_of(client, "chat", True))
    require(not control, "The rest was stored without that batch too.")
    judge(not tail, f"The messages that load as the whole session: {tail}.")

asyncio.run(main())
