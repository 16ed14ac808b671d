"""A Claude store deletes a session, and a fork of a compacted session then begins under that id."""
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


# With `fork_session`, version 0.2.205 of the SDK copies a compacted session from its last compaction on.
BOUNDARY = {"type": "system", "subtype": "compact_boundary", "uuid": "1", "parentUuid": None, "logicalParentUuid": "in the original"}


async def loaded(client, session, first):
    key, store = {"project_key": "project", "session_id": session}, RunnelSessionStore(client)
    await store.append(key, [message("old", None)])
    await store.delete(key)
    # The SDK loads the session that it is about to fork.
    original = {**key, "session_id": f"original of {session}"}
    await RunnelSessionStore(client).append(original, [message("in the original", None), first, message("2", "1")])
    await store.load(original)
    for batch in ([first, message("2", "1")], [message("3", "2")]):
        try:
            await store.append(key, batch)
        except runnel.Refused as error:
            say(error)
    return [entry["uuid"] for entry in await store.load(key) or []]


async def main():
    cluster, whole = Cluster(3, shards=3), ["1", "2", "3"]
    async with runnel.Client(cluster.servers) as client:
        require(await loaded(client, "control", message("1", None)) == whole, "A fork without a compaction was refused too.")
        fork = await loaded(client, "fork", BOUNDARY)
    judge(fork == whole, f"The messages that load as the fork: {fork}.")

asyncio.run(main())
