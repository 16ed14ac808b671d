"""A conversation is parked and has room for one record. A later turn has an unsettled stop, and the parked turn is stopped."""
# ROOM=2 is the control.
import asyncio, json, os

import runnel
from cluster import Cluster
from runnel.turns import Turns
from turn_races import PythonCaller, TypeScriptCaller
from turn_servers import statuses
from verdict import judge, say


async def main():
    cluster, stuck = Cluster(3, shards=1), []
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client, max_attempts=1)
        await client.admin.set_topic("turns", max_unread_messages=3 + int(os.environ.get("ROOM", 1)))
        for caller in PythonCaller(turns), TypeScriptCaller(cluster):
            for call in "stop", "interrupt":
                name = f"{caller.language}/{call}"
                for id in "ab":
                    await turns.send(name, "?", id=id)
                async with client.attach(name, topic="turns") as hold:
                    await hold.next()
                    while not (await hold.fail()).parked:
                        pass
                # This is what a token that may only send stores for a stop.
                await client.append(name, json.dumps({"type": "stop", "id": "b", "tentative": True}), topic="turns")
                try:
                    await caller.call(call, name)
                except (runnel.Error, AssertionError) as error:
                    say(name, error)
                say(name, await statuses(turns, name))
                if (await client.inspect(name, topic="turns")).groups["default"].paused.parked:
                    stuck.append(name)
    judge(not stuck, f"Conversations that stayed parked: {stuck}.")

asyncio.run(main())
