"""A fork of a compacted Claude session is not in the store. It is resumed, and then imported as the guide says. The store must take it."""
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


async def outcome(client, name, first):
    """Makes the calls of version 0.2.205 of the SDK: a `resume`, and `import_session_to_store` after its `mirror_error`."""
    key, store = {"project_key": "project", "session_id": name}, RunnelSessionStore(client)
    whole = [first, {"type": "user", "uuid": "2", "parentUuid": "1"}, {"type": "user", "uuid": "3", "parentUuid": "2"}]
    require(await store.load(key) is None, "The session is stored.")
    for batch in (whole[2:], whole):
        try:
            await store.append(key, batch)
        except runnel.Refused as error:
            say(error)
    return await RunnelSessionStore(client).load(key) == whole


async def main():
    async with runnel.Client(Cluster(3, shards=3).servers) as client:
        require(await outcome(client, "plain", {"type": "user", "uuid": "1", "parentUuid": None}), "A plain import failed too.")
        is_stored = await outcome(client, "fork", {"type": "system", "uuid": "1", "parentUuid": None, "logicalParentUuid": "0"})
    judge(is_stored, f"The import of a fork's whole file was {'stored' if is_stored else 'refused'}.")

asyncio.run(main())
