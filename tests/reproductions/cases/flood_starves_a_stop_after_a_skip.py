"""An operator skips a queued turn while no server runs. Records keep coming, and a user stops the next turn."""
import asyncio
import runnel
from runnel.turns import Turns
from turn_races import PATIENCE, PythonCaller, TypeScriptCaller, distant_cluster, is_starved
from verdict import judge, require


async def main():
    cluster, late = distant_cluster(), []
    async with runnel.Client(cluster.servers) as client, runnel.Client(cluster.servers) as flooder:
        turns = await Turns.open(client)
        for caller in (PythonCaller(turns), TypeScriptCaller(cluster)):
            name, control = caller.language, f"{caller.language}-control"
            for each in (name, name, control, control):
                await turns.send(each, "count 1")
            require(not await is_starved(flooder, caller, "stop", control), "A stop was starved without a skip too.")
            await client.skip(name, (await client.read(name, topic="turns")).messages[0].position, topic="turns")
            late += [name] * await is_starved(flooder, caller, "stop", name)
    judge(not late, f"Stops that neither returned nor failed in {PATIENCE} s: {late}.")

asyncio.run(main())
