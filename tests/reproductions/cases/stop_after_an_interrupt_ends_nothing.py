"""A turn's server dies. The user interrupts the turn with a new message, and then stops. The stop is ok, so it must end a turn."""
import asyncio, collections

from runnel.turns import Turns
from cluster import Cluster
from probes import connect
from turn_servers import Fleet, statuses, until
from verdict import judge, require, say

CONVERSATIONS = 20
cluster = Cluster(3, shards=6)


async def interrupt_and_stop(turns, name):
    await turns.send(name, "count 30", when_busy="interrupt")
    await asyncio.sleep(0.2)
    await turns.stop(name)

    async def has_ended():
        return (await statuses(turns, name))[-1] not in ("queued", "running")
    require(await until(has_ended, 30), "The second turn did not end.")
    return ", ".join(await statuses(turns, name))


async def outcomes(turns, fleet, label, kills):
    names = [f"{label}-{number}" for number in range(CONVERSATIONS)]
    for name in names:
        await turns.send(name, "count 300")
    require(await until(lambda: all(map(fleet.attempts, names)), 20), "The first turns did not start.")
    server = fleet.attempts(names[0])[0][1]
    if kills:
        fleet.kill(server)
    its = [name for name in names if fleet.attempts(name)[0][1] == server]
    tally = collections.Counter(await asyncio.gather(*(interrupt_and_stop(turns, name) for name in its)))
    say(f"{label}: {dict(tally)}")
    return tally


async def main():
    client, _ = await connect(cluster)
    turns, fleet = await Turns.open(client), Fleet(cluster, 2)
    require(await fleet.ready(), "The servers did not start.")
    require(set(await outcomes(turns, fleet, "control", False)) == {"interrupted, stopped"}, "Stops ended no turn without a death too.")
    tally = await outcomes(turns, fleet, "death", True)
    lost = tally["interrupted, completed"]
    judge(not lost, f"{lost} of {tally.total()} stops were ok and ended no turn, so the new message was answered to its end.")


asyncio.run(main())
