"""An outage makes the Claude SDK give up one batch of a running session. What follows must not load without it."""
import asyncio, signal, sys, types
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


async def mirror(store, key, batch):
    """Makes the calls of version 0.2.205 of the SDK, which tries a batch three times and then goes on to the next."""
    for pause in (0, 0.2, 0.8):
        await asyncio.sleep(pause)
        try:
            await store.append(key, batch)
            return True
        except runnel.Error as error:
            say(error)
    return False


async def loaded(cluster, client, paused):
    key, store = {"project_key": "project", "session_id": f"{paused}"}, RunnelSessionStore(client)
    require(await mirror(store, key, [message("1", None), message("2", "1")]), "The first batch was not stored.")
    for node in paused:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    is_stored = await mirror(store, key, [message("3", "2"), message("4", "3")])
    require(is_stored != bool(paused), "The second batch must fail exactly if nodes are paused.")
    for node in paused:
        cluster.processes[node].send_signal(signal.SIGCONT)
    require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not come to rest.")
    await mirror(store, key, [message("5", "4"), message("6", "5")])
    return "".join(entry["uuid"] for entry in await RunnelSessionStore(client).load(key))


async def main():
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        require(await loaded(cluster, client, ()) == "123456", "The session is not whole without an outage.")
        messages = await loaded(cluster, client, (1, 2))
    judge(messages in ("12", "1234", "123456"), f"Of the messages 1 to 6, another server loads {list(messages)}.")

asyncio.run(main())
