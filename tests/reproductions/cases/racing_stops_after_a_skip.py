"""An operator skips a postponed turn's message. During a flood, several servers then each stop the oldest unfinished turn."""
import asyncio
import runnel
from runnel.turns import Turns
from turn_races import PythonCaller, TypeScriptCaller, distant_cluster, flood
from turn_servers import Fleet, comes_to, statuses
from verdict import judge, require, say

STOPS = 6


async def stopped_turns(client, turns, callers, is_skipped):
    name = f"{callers[0].language}-{'skipped' if is_skipped else 'control'}"
    for content in ["postpone 1000"] + ["count 10000"] * STOPS:
        await turns.send(name, content)
    require(await comes_to(turns, name, ["postponed"] + ["queued"] * STOPS, 10), "The turn was not postponed.")
    await asyncio.sleep(0.2)
    if is_skipped:
        await client.skip(name, (await client.read(name, topic="turns")).messages[0].position, topic="turns")
    async with flood(client, name):
        await asyncio.gather(*(caller.call("stop", name) for caller in callers))
    await asyncio.sleep(0.3)
    stopped = (await statuses(turns, name)).count("stopped")
    say(f"{name}: {STOPS} stops were ok, and {stopped} turns are stopped.")
    return stopped


async def main():
    cluster, short = distant_cluster(), []
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        require(await Fleet(cluster, 1).ready(), "The server did not start.")
        in_python = [PythonCaller(await Turns.open(runnel.Client(cluster.servers))) for _ in range(STOPS)]
        for callers in (in_python, [TypeScriptCaller(cluster) for _ in range(STOPS)]):
            require(await stopped_turns(client, turns, callers, False) == STOPS, "Too few turns ended without a skip too.")
            short += [callers[0].language] * (await stopped_turns(client, turns, callers, True) < STOPS)
    judge(not short, f"Clients in which a stop was ok, but ended no turn: {short}.")

asyncio.run(main())
