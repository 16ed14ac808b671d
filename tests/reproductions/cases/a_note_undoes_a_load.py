"""A Claude store loads the new session under a key, just as the deleted one appends a batch without a message."""
import asyncio, sys, types
from cluster import Cluster
from verdict import judge, require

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


async def is_refused(client, session, overlap):
    key, store = {"project_key": "project", "session_id": session}, RunnelSessionStore(client)
    await store.append(key, [message("old", None)])
    await store.delete(key)
    await RunnelSessionStore(client).append(key, [message("new 1", None)])
    noting = asyncio.create_task(store.append(key, [{"type": "last-prompt"}]))
    await (asyncio.sleep(0) if overlap else noting)
    require(message("new 1", None) in await store.load(key), "The new session was not loaded.")
    await noting
    try:
        await store.append(key, [message("new 2", "new 1")])
    except runnel.Refused:
        return True
    return False


async def main():
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        control, refused = [sum([await is_refused(client, f"{overlap} {number}", overlap) for number in range(20)]) for overlap in (False, True)]
    require(not control, "A session was refused without the overlap too.")
    judge(not refused, f"The next message of {refused} of 20 sessions was refused, although their store had just loaded them.")

asyncio.run(main())
