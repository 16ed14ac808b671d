"""A turn's server is killed. Before another starts, an operator skips the turn's message and then its `start` record."""
import asyncio
import runnel
from cluster import Cluster
from runnel.turns import Turns
from turn_servers import Fleet, comes_to, statuses
from verdict import judge, require


async def main():
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        turns, fleet = await Turns.open(client), Fleet(cluster, 1)
        for name in ("once", "twice"):
            await turns.send(name, "count 1000")
            require(await comes_to(turns, name, ["running"], 20), "The turn did not start.")
        fleet.processes[0].kill()
        await asyncio.sleep(2)
        for name, count in (("once", 1), ("twice", 2)):
            for message in (await client.read(name, topic="turns")).messages[:count]:
                await client.skip(name, message.position, topic="turns")
        require(await Fleet(cluster, 1).ready(), "The server did not start.")
        require(await comes_to(turns, "once", ["failed"], 10), "One skip did not end the turn either.")
        has_failed = await comes_to(turns, "twice", ["failed"], 10)
        judge(has_failed, f"With a server running, the turn is {await statuses(turns, 'twice')}.")

asyncio.run(main())
