"""A message interrupts a postponed turn, and the nodes freeze for 11 s just after it has been stored."""
import asyncio, signal
import runnel
from cluster import Cluster
from runnel.turns import Turns
from turn_servers import Fleet, comes_to, statuses, until
from verdict import judge, require, say


async def interrupt(cluster, client, turns, name, outage):
    """Gives the turns' statuses, 20 s after the outage at the latest, or None if the send was not ok."""
    await turns.send(name, "postpone 3600")

    async def is_suspended():
        return (await client.inspect(name, topic="turns")).groups["default"].paused.suspended_until_ms
    require(await until(is_suspended, 10), "The turn was not postponed.")
    info = await client.inspect(name, topic="turns")
    stored = client.follow(name, info.last, wait=10, topic="turns")
    sending = asyncio.create_task(turns.send(name, "count 1", when_busy="interrupt"))
    await stored
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(outage)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGCONT)
    try:
        await sending
    except runnel.Error as error:
        return say(f"{name}: the send failed, so its caller would repeat it: {error}")
    await comes_to(turns, name, ["interrupted", "completed"], 20)
    say(f"{name}: after an outage of {outage} s the send was ok, and the turns are {await statuses(turns, name)}.")
    return await statuses(turns, name)


async def main():
    cluster = Cluster(3, shards=6)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        require(await Fleet(cluster, 2).ready(), "The servers did not start.")
        require(await interrupt(cluster, client, turns, "control", 3) == ["interrupted", "completed"], "A short outage did harm too.")
        for number in range(3):
            if (seen := await interrupt(cluster, client, turns, f"chat{number}", 11)) not in (None, ["interrupted", "completed"]):
                judge(False, f"An interrupting message was accepted, and 20 s after the outage the turns are still {seen}.")
    judge(True, "Every interrupting message that was accepted was answered.")

asyncio.run(main())
