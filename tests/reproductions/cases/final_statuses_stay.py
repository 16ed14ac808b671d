"""Servers send, stop and interrupt in a flood while an operator skips and workers come and go. No turn's final status may change."""
import asyncio, contextlib, os, random, time
import runnel
from runnel.turns import Turns
from turn_races import PythonCaller, TypeScriptCaller, distant_cluster, flood
from turn_servers import Fleet, statuses, until
from verdict import judge, require, say

FINAL, SECONDS = {"completed", "stopped", "interrupted", "failed"}, float(os.environ.get("SECONDS_OF_LOAD", 25))
random.seed(os.environ.get("SEED", 1))


async def main():
    cluster, final, changed = distant_cluster(), {}, set()
    async with runnel.Client(cluster.servers) as client, runnel.Client(cluster.servers) as flooder:
        turns = await Turns.open(client)
        callers = [PythonCaller(await Turns.open(runnel.Client(cluster.servers))) for _ in range(2)] + [TypeScriptCaller(cluster)]

        async def call(caller):
            await caller.call(random.choice(["queue", "queue", "queue", "stop", "stop", "interrupt"]), "c")

        async def skip():
            await asyncio.sleep(random.uniform(0, 0.5))
            # A skip takes the first unread record, which is seldom a turn's message in a flood.
            committed = (await client.inspect("c", topic="turns")).groups["default"].committed
            first = runnel.Position(committed.life, committed.seq + 1)
            with contextlib.suppress(runnel.Refused):
                await client.skip("c", first, topic="turns")

        async def read():
            for turn in await turns.read("c"):
                if turn["status"] in FINAL or turn["id"] in final:
                    if final.setdefault(turn["id"], turn["status"]) != turn["status"]:
                        changed.add((final[turn["id"]], turn["status"]))

        async def serve():
            """Servers of both languages come and go."""
            fleet = Fleet(cluster, 1)
            await asyncio.sleep(random.uniform(1, 3))
            other = TypeScriptCaller(cluster) if not others else None
            if other:
                others.append(other)
                await other.call("serve", "")
            fleet.processes[0].terminate()
            await asyncio.sleep(random.uniform(0, 2))
            if not other:
                others.pop().script.kill()

        async def repeat(work, *arguments):
            while time.time() < end:
                await work(*arguments)

        await client.admin.set_topic("turns", max_attempts=0, backoff=0.01)
        await turns.send("c", "count 1")
        others, end = [], time.time() + SECONDS
        async with flood(flooder, "c"):
            await asyncio.gather(*(repeat(call, each) for each in callers), repeat(skip), repeat(read), repeat(serve))
        require(await Fleet(cluster, 1).ready(), "The server did not start.")

        async def have_all_ended():
            return set(await statuses(turns, "c")) <= FINAL

        have_ended = await until(have_all_ended, 30)
        await read()
        bodies = [message.body async for message in client.replay("c", topic="turns")]
        say({kind: sum(kind.encode() in body for body in bodies) for kind in ("tentative", "unread", "wake", "life")})
        say({status: list(final.values()).count(status) for status in FINAL})
    require(set(final.values()) == FINAL, "Some status never came about.")
    judge(have_ended and not changed, f"Of {len(final)} turns, all ended: {have_ended}. Final statuses that changed: {sorted(changed)}.")

asyncio.run(main())
