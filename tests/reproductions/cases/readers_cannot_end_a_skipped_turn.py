"""An operator skips all the records of a turn whose server was killed. Its only reader's token cannot send."""
import asyncio, os
import runnel
from cluster import BIN, Cluster, sh
from runnel.turns import Turns
from turn_servers import Fleet, comes_to, statuses
from verdict import judge, require


async def main():
    cluster = Cluster(3, shards=3, secure=True)
    os.environ.update(cluster.access)
    token = sh(f"cd {cluster.root} && '{BIN}' token create tab --read --topic turns --topic turns.output").strip()
    async with runnel.Client(cluster.servers) as client, runnel.Client(cluster.servers, token=token) as reading:
        turns, fleet = await Turns.open(client), Fleet(cluster, 1)
        reader = await Turns.open(reading)
        await turns.send("c", "count 1000")
        require(await comes_to(reader, "c", ["running"], 20), "The turn did not start.")
        fleet.processes[0].kill()
        await asyncio.sleep(2)
        for message in (await client.read("c", topic="turns")).messages:
            await client.skip("c", message.position, topic="turns")
        require(await Fleet(cluster, 1).ready(), "The server did not start.")
        await comes_to(reader, "c", ["failed"], 5)
        shown = await statuses(reader, "c")
        require(await comes_to(turns, "c", ["failed"], 10), "A reader that may send did not end the turn either.")
    judge(shown == ["failed"], f"With a server running, the reader is shown {shown}.")

asyncio.run(main())
