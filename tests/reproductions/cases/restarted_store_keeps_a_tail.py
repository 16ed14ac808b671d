"""A Claude session expires or is deleted. Its server restarts, and resumes it from the file that the SDK has left on its disk."""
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


async def loaded(client, loss, restarts):
    """Makes the calls of version 0.2.205 of the SDK, which resumes from its own file if `load` gives None."""
    key = {"project_key": "project", "session_id": f"{loss} {restarts}"}
    store = RunnelSessionStore(client, expires=3 if loss == "expiry" else None)
    await store.append(key, [message("1", None), message("2", "1")])
    await (asyncio.sleep(5) if loss == "expiry" else RunnelSessionStore(client).delete(key))
    if restarts:
        store = RunnelSessionStore(client)
    require(await store.load(key) is None, "The session has not gone.")
    try:
        await store.append(key, [{"type": "queue-operation"}, message("3", "2"), message("4", "3")])
    except runnel.Refused as error:
        say(error)
    return [entry["uuid"] for entry in await RunnelSessionStore(client).load(key) or [] if "uuid" in entry]


async def main():
    cluster, tails = Cluster(3, shards=3), {}
    async with runnel.Client(cluster.servers) as client:
        for loss in ("expiry", "deletion"):
            require(not await loaded(client, loss, False), "The rest was stored without a restart too.")
            tails[loss] = await loaded(client, loss, True)
    judge(not any(tails.values()), f"Of the messages 1 to 4, another server loads these as the whole session: {tails}.")

asyncio.run(main())
