"""A distant server stops a conversation's oldest unfinished turn, while near ones answer or stop one turn after another."""
import asyncio, json, os, time
import runnel
from cluster import Cluster, sh
from links import Links, both_ways, host
from runnel.turns import Turns
from turn_races import PythonCaller, TypeScriptCaller
from turn_servers import Fleet, statuses
from verdict import judge, require, say

# A turn takes a tenth of a second for each. `COUNT=30` leaves the trigger out.
COUNT = int(os.environ.get("COUNT", 1))
ROUND_TRIP_MS, DISTANT_HOST, TURNS = 200, 2, 60
# A stop that may have come too late for its turn proves nothing, so it is tried again this often.
MAX_EXCUSES = 8


def connect_from(source):
    sh(f"ip route change default dev links src 127.0.0.{source} table 100")


def came_during_a_turn(records):
    """Whether a stop that names no turn lies between a turn's `start` and its `end`."""
    running = None
    for each in records:
        if each["type"] == "start":
            running = each["id"]
        elif each["type"] == "end" and each["id"] == running:
            running = None
        elif each["type"] == "stop" and each["id"] is None and running is not None:
            return True
    return False


async def is_lost(client, turns, caller, excuses=MAX_EXCUSES):
    name = f"{caller.language} {excuses}"
    for number in range(TURNS):
        record = {"type": "message", "id": str(number), "content": f"count {COUNT}", "interrupt": False}
        await client.append(name, json.dumps(record), topic="turns")
    began = time.time()
    await caller.call("stop", name)
    took = time.time() - began
    await asyncio.sleep(1)
    found = await statuses(turns, name)
    say(f"{name}: the stop was ok after {took:.1f} s.", {status: found.count(status) for status in set(found)})
    require(took > 2 * ROUND_TRIP_MS / 1000, "The caller was not distant.")
    require("queued" in found, "The queue ran out.")
    # A stop that names no turn was for the one that ran, which may have completed before its worker saw it.
    records = [json.loads(message.body) async for message in client.replay(name, topic="turns")]
    if "stopped" not in found and excuses and came_during_a_turn(records):
        return await is_lost(client, turns, caller, excuses - 1)
    return "stopped" not in found


async def is_outrun(client, turns, caller):
    """A near server keeps adding a turn, and then stops the one before it."""
    name, number = f"{caller.language} beside other stops", 0
    await turns.send(name, "count 10000", id="0")
    stopping = asyncio.create_task(caller.call("stop", name))
    while not (await asyncio.wait([stopping], timeout=COUNT / 10))[0]:
        await turns.send(name, "count 10000", id=str(number + 1))
        await turns.stop(name, str(number))
        number += 1
    await stopping
    records = [json.loads(message.body) async for message in client.replay(name, topic="turns")]
    is_for_no_turn = any(each["type"] == "stop" and each["id"] == "" for each in records)
    say(f"{name}: the stop was ok after {number} others, and was for {'no' if is_for_no_turn else 'a'} turn.")
    return is_for_no_turn


async def main():
    links, cluster, lost = Links(), Cluster(3, shards=3), set()
    connect_from(DISTANT_HOST)
    callers = [PythonCaller(await Turns.open(runnel.Client(cluster.servers))), TypeScriptCaller(cluster)]
    # These calls open a connection to each leader.
    for caller in callers:
        for number in range(20):
            await caller.call("stop", f"other-{number}")
    connect_from(1)
    links.harm(both_ways([DISTANT_HOST], [host(node) for node in cluster.ids]), delay_ms=ROUND_TRIP_MS // 2)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        require(await Fleet(cluster, 1).ready(), "The server did not start.")
        for check in (is_lost, is_outrun):
            results = await asyncio.gather(*(check(client, turns, caller) for caller in callers))
            lost |= {caller.language for caller, is_so in zip(callers, results) if is_so}
    judge(not lost, f"Clients whose stop was ok, but ended no turn, although some were always unfinished: {sorted(lost)}.")

asyncio.run(main())
