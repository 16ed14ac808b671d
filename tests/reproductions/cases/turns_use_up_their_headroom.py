"""Turns have a backlog of 80 MB when an operator limits the topic's unread bytes to 1 MiB."""
import asyncio
from runnel.turns import Turns
from cluster import Cluster
from probes import connect
from turn_servers import Fleet, statuses, until
from verdict import judge, require, say

NAMES = [f"chat{n}" for n in range(80)]


async def main():
    cluster = Cluster(3, shards=6)
    client, _ = await connect(cluster)
    turns = await Turns.open(client)
    for name in NAMES:
        await turns.send(name, "ignore " + "x" * 1_000_000)
    cluster.cli("topic", "set", "turns", "--max-topic-unread-bytes", "1MiB", check=True)
    await asyncio.sleep(5)
    fleet = Fleet(cluster, 2)
    require(await fleet.ready(), "The servers did not start.")

    async def are_ended():
        await asyncio.sleep(1)
        return all([await statuses(turns, name) in (["completed"], ["failed"]) for name in NAMES])

    ended_at_limit = await until(are_ended, 20)
    calls = sum(len(fleet.attempts(name)) for name in NAMES)
    cluster.cli("topic", "set", "turns", "--max-topic-unread-bytes", "100MiB", check=True)
    require(await until(are_ended, 60), "The turns did not end after the limit was raised either.")
    say("All turns had ended once the limit was raised.")
    judge(ended_at_limit, f"In 20 s at the limit, the handler was called {calls} times for {len(NAMES)} accepted messages.")

asyncio.run(main())
