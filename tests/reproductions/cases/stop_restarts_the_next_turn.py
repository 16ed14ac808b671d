"""Users interrupt postponed turns just as those become due. Nothing fails, so each next turn must be answered in one attempt."""
import asyncio, collections, random, time

from runnel.turns import Turns
from cluster import Cluster
from probes import connect
from turn_servers import Fleet, comes_to, statuses, until
from verdict import judge, require, say

CONVERSATIONS, ROUNDS = 20, 15
cluster = Cluster(3, shards=6)


async def attempts_at_next_turn(turns, name, first):
    """The first message is postponed for a second, or takes longer than that. The second interrupts it."""
    await turns.send(name, first)
    waiting = "postponed" if first.startswith("postpone") else "running"
    require(await comes_to(turns, name, [waiting], 20), "The first turn did not start.")
    due = (await turns.read(name))[0]["until"]
    await asyncio.sleep(due / 1000 - time.time() - random.uniform(0, 0.02) if due else 1)
    await turns.send(name, "count 3", when_busy="interrupt")

    async def has_ended():
        return (await statuses(turns, name))[-1] == "completed"
    require(await until(has_ended, 20), "The second turn did not end.")
    return (await turns.read(name))[-1]["attempt"]


async def tally(turns, label, first, rounds):
    async def user(number):
        return [await attempts_at_next_turn(turns, f"{label}-{number}-{round}", first) for round in range(rounds)]
    counts = collections.Counter(sum(await asyncio.gather(*map(user, range(CONVERSATIONS))), []))
    say(f"After `{first}`, the next turns had these attempts: {dict(counts)}")
    return counts.total() - counts[1]


async def main():
    client, _ = await connect(cluster)
    turns = await Turns.open(client)
    require(await Fleet(cluster, 2).ready(), "The servers did not start.")
    require(await tally(turns, "control", "count 100", ROUNDS) == 0, "Turns were restarted after a running turn too.")
    restarted = await tally(turns, "postponed", "postpone 1", ROUNDS)
    judge(not restarted, f"{restarted} of {CONVERSATIONS * ROUNDS} turns were cancelled and started again, although nothing had failed.")


asyncio.run(main())
