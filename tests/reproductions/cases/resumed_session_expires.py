"""A server resumes a Claude session shortly before it expires, and makes its first append shortly after."""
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

EXPIRES = 6


def entries(*numbers):
    return [{"type": "user", "uuid": str(number)} for number in numbers]


async def resume(client, session, after):
    """Gives what a third server loads, or None if an error or an absent session shows that the transcript is not whole."""
    key = {"project_key": "project", "session_id": session}
    first, second, third = (RunnelSessionStore(client, expires=EXPIRES) for _ in range(3))
    await first.append(key, entries(1, 2, 3))
    await asyncio.sleep(after)
    require(await second.load(key) == entries(1, 2, 3), "The session had expired before it was resumed.")
    await asyncio.sleep(3)
    try:
        await second.append(key, entries(4))
        loaded = await third.load(key)
    except runnel.Refused:
        return None
    return loaded and [entry["uuid"] for entry in loaded]


async def main():
    cluster = Cluster(3, shards=6)
    async with runnel.Client(cluster.servers) as client:
        control, late = await asyncio.gather(resume(client, "control", 1), resume(client, "late", EXPIRES - 1.5))
    require(control == list("1234"), f"A session that was resumed early gave {control}.")
    judge(late in (None, list("1234")), f"A server loaded entries 1 to 3 and appended 4 without an error, and `load` then gives {late}.")

asyncio.run(main())
