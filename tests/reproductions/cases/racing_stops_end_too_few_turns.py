"""Several servers each stop a conversation's oldest unfinished turn at once. It has as many queued turns."""
import asyncio, os
import runnel
from runnel.turns import Turns
from turn_races import PythonCaller, TypeScriptCaller, distant_cluster
from turn_servers import statuses
from verdict import judge, say

# `STOPS=3` leaves the trigger out.
STOPS = int(os.environ.get("STOPS", 8))


async def main():
    cluster, short = distant_cluster(), []
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        in_python = [PythonCaller(await Turns.open(runnel.Client(cluster.servers))) for _ in range(STOPS)]
        for callers in (in_python, [TypeScriptCaller(cluster) for _ in range(STOPS)]):
            for number in range(3):
                name = f"{callers[0].language}-{number}"
                for _ in callers:
                    await turns.send(name, "count 1")
                await asyncio.gather(*(caller.call("stop", name) for caller in callers))
                stopped = (await statuses(turns, name)).count("stopped")
                say(f"{name}: {STOPS} stops were ok, and {stopped} turns are stopped.")
                short += [name] * (stopped < STOPS)
    judge(not short, f"Conversations in which a stop was ok, but ended no turn: {short}.")

asyncio.run(main())
