"""A gone Claude session is resumed from the SDK's own file, and gets a long answer. What the store takes of that must not load as a session."""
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
    stand_in.fold_session_summary = lambda previous, key, entries: {"data": (previous or {"data": {}})["data"] | {
        "last_prompt": entry["lastPrompt"] for entry in entries if "lastPrompt" in entry}}
import runnel
from runnel.adapters.claude import RunnelSessionStore


async def loaded(client, answer):
    """Makes the calls of version 0.2.205 of the SDK. Its CLI notes the last prompt after a long answer, and otherwise as it ends."""
    key, store = {"project_key": "project", "session_id": answer}, RunnelSessionStore(client)
    turn = [{"type": "user", "uuid": "3", "parentUuid": "2"}, {"type": "assistant", "uuid": "4", "parentUuid": "3"}]
    note, cost = [{"type": "last-prompt", "lastPrompt": "And then?", "leafUuid": "4"}], [{"type": "cost-state"}]
    require(await store.load(key) is None, "The session has not gone.")
    for batch in (turn + note, cost) if answer == "long" else (turn, note + cost):
        try:
            await store.append(key, batch)
        except runnel.Refused as error:
            say(error)
    return await RunnelSessionStore(client).load(key)


async def main():
    async with runnel.Client(Cluster(3, shards=3).servers) as client:
        require(await loaded(client, "short") is None, "Something loads after a short answer too.")
        entries = await loaded(client, "long")
    judge(entries is None, f"After a long answer, `continue_conversation` is given this as the latest session: {entries}.")

asyncio.run(main())
