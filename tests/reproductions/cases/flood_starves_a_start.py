"""A server has room for a conversation's oldest turn, while records keep coming to that conversation."""
import asyncio
import runnel
from runnel.turns import Turns
from turn_races import PATIENCE, TypeScriptCaller, distant_cluster, flood
from turn_servers import Fleet, comes_to
from verdict import judge, require


async def is_starved(client, turns, name):
    async with flood(client, name):
        is_answered = await comes_to(turns, name, ["completed"], PATIENCE)
    require(await comes_to(turns, name, ["completed"], 10), "The turn was not answered after the flood either.")
    return not is_answered


async def main():
    cluster = distant_cluster()
    async with runnel.Client(cluster.servers) as client:
        turns, fleet = await Turns.open(client), Fleet(cluster, 1)
        require(await fleet.ready(), "The server did not start.")
        late = ["Python"] * await is_starved(client, turns, "Python")
        fleet.processes[0].kill()
        await TypeScriptCaller(cluster).call("serve", "")
        await asyncio.sleep(0.5)
        late += ["TypeScript"] * await is_starved(client, turns, "TypeScript")
    judge(not late, f"Servers that answered no turn in {PATIENCE} s: {late}.")

asyncio.run(main())
