"""A running turn is parked and stopped, and is parked again before a server has ended it. Then the stop is repeated."""
# PARKINGS=1 is the control.
import asyncio, json, os

import runnel
from cluster import Cluster
from runnel.turns import Turns
from turn_servers import Fleet, comes_to, statuses
from verdict import judge, require, say


async def main():
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client, max_attempts=1)
        await turns.send("c", "count 600", id="a")
        fleet = Fleet(cluster, 1)
        require(await comes_to(turns, "c", ["running"], 30), "The turn did not start.")
        fleet.processes[0].kill()
        for _ in range(int(os.environ.get("PARKINGS", 2))):
            async with client.attach("c", topic="turns") as hold:
                await hold.next()
                while not (await hold.fail()).parked:
                    pass
            try:
                await turns.stop("c", "a")
            except runnel.Error as error:
                say(type(error).__name__, error)
        require(await Fleet(cluster, 1).ready(), "The server did not start.")
        judge(await comes_to(turns, "c", ["stopped"], 10), f"The turn is {await statuses(turns, 'c')}.")

asyncio.run(main())
