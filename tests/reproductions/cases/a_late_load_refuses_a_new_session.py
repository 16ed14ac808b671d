"""Pages keep loading a large Claude session while another server deletes it. A new session then begins under its key."""
import asyncio, itertools, os, sys, time, types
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

# `RACE=0` leaves the trigger out: the earlier loads end before the one that gives `None` begins.
IS_RACING = os.environ.get("RACE") != "0"


async def is_refused(store, other, number):
    key, is_shown = {"project_key": "project", "session_id": str(number)}, True
    await store.append(key, [{"type": "user", "uuid": "old", "parentUuid": None, "text": "x" * 1_500_000}])

    async def show():
        while is_shown:
            await store.load(key)

    pages = asyncio.gather(*(show() for _ in range(3)))
    await asyncio.sleep(number % 20 / 1000)
    await other.delete(key)
    is_shown = False
    if not IS_RACING:
        await pages
    require(await store.load(key) is None, "The session was not deleted.")
    await pages
    try:
        await store.append(key, [{"type": "user", "uuid": "new", "parentUuid": None}])
    except runnel.Refused as error:
        say(f"Try {number}: {error}")
        return True
    return False


async def main():
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client, runnel.Client(cluster.servers) as other_client:
        store, other, end = RunnelSessionStore(client), RunnelSessionStore(other_client), time.time() + 8
        for first in itertools.count(0, 4):
            refused = sum(await asyncio.gather(*(is_refused(store, other, first + each) for each in range(4))))
            if refused or time.time() > end:
                judge(not refused, f"Of {first + 4} new sessions, {refused} were refused after `load` had given `None`.")

asyncio.run(main())
