"""Records keep coming to a conversation, and a user sends it a plain or an interrupting message."""
import asyncio
import runnel
from runnel.turns import Turns
from turn_races import PATIENCE, PythonCaller, TypeScriptCaller, distant_cluster, is_starved
from verdict import judge


async def main():
    cluster, late = distant_cluster(), []
    async with runnel.Client(cluster.servers) as client, runnel.Client(cluster.servers) as flooder:
        for caller in (PythonCaller(await Turns.open(client)), TypeScriptCaller(cluster)):
            for call in ("queue", "interrupt"):
                name = f"{caller.language}-{call}"
                late += [name] * await is_starved(flooder, caller, call, name)
    judge(not late, f"Sends that neither returned nor failed in {PATIENCE} s: {late}.")

asyncio.run(main())
