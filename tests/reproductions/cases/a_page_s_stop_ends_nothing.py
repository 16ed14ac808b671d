"""A turn's server dies. A page interrupts the turn with a new message, and its user presses Stop. That is ok, so it must end a turn."""
import asyncio, collections, json, subprocess

from runnel.turns import Turns
from cluster import Cluster
from probes import connect
from turn_servers import Fleet, until
from typescript_client import next_report, start_script
from verdict import judge, require, say

CONVERSATIONS = 20
cluster = Cluster(3, shards=6)


async def outcomes(turns, fleet, pages, label, kills):
    names = [f"{label}-{number}" for number in range(CONVERSATIONS)]
    for name in names:
        await turns.send(name, "count 300")
    require(await until(lambda: all(map(fleet.attempts, names)), 20), "The first turns did not start.")
    server = fleet.attempts(names[0])[0][1]
    its = [name for name in names if fleet.attempts(name)[0][1] == server]
    if kills:
        fleet.kill(server)
    print(json.dumps(its), file=pages.stdin, flush=True)
    tally = collections.Counter(await asyncio.to_thread(next_report, pages))
    say(f"{label}: {dict(tally)}")
    return tally


async def main():
    client, _ = await connect(cluster)
    turns, fleet = await Turns.open(client), Fleet(cluster, 2)
    pages = start_script("a_page_s_stop_ends_nothing.mjs", cluster.servers, stdin=subprocess.PIPE)
    require(next_report(pages) and await fleet.ready(), "The servers did not start.")
    control = await outcomes(turns, fleet, pages, "control", False)
    require(set(control) == {"interrupted, stopped"}, "Stops ended no turn without a death too.")
    tally = await outcomes(turns, fleet, pages, "death", True)
    lost = tally["interrupted, completed"]
    judge(not lost, f"{lost} of {tally.total()} stops were ok and ended no turn, so the new message was answered to its end.")


asyncio.run(main())
