"""A user interrupts a postponed or poisonous turn during an operator's suspension of 2 s."""
import asyncio, json, subprocess, time
import runnel
from cluster import Cluster
from runnel.turns import Turns
from turn_servers import Fleet, comes_to, statuses, until
from typescript_client import next_report, start_script
from verdict import judge, require, say
import os

async def main():
    cluster, stuck = Cluster(3, shards=3), []
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client, max_attempts=1)
        fleet = Fleet(cluster, 3)
        require(await fleet.ready(), "The servers did not start.")
        supervisor = asyncio.create_task(fleet.supervise())

        async def in_python(name):
            await turns.send(name, "count 1", when_busy="interrupt")

        async def in_typescript(name):
            script = start_script("stoppers.mjs", cluster.servers, stdin=subprocess.PIPE)
            next_report(script)
            script.stdin.write(json.dumps(["interrupt", name, "next"]) + "\n")
            script.stdin.flush()
            require(next_report(script) == "ok", "The send failed.")

        cases = [(0, in_python), (2, in_python), (2, in_typescript)][:1 + int(os.environ.get("LANGS", 2))]
        for message in ("postpone 3600", "crash 1"):
            for seconds, interrupt in cases:
                name = f"{message.split()[0]}-{seconds}-{interrupt.__name__}"

                async def paused():
                    return (await client.inspect(name, topic="turns")).groups["default"].paused

                async def is_paused():
                    return (pause := await paused()).retry_at_ms > 1000 * (time.time() + 15) or pause.suspended_until_ms
                await turns.send(name, message)
                require(await until(is_paused, 90), "The conversation was not paused.")
                if seconds:
                    await client.suspend(name, seconds, topic="turns")
                await interrupt(name)
                is_well = await comes_to(turns, name, ["interrupted", "completed"], 8)
                require(is_well or seconds, "The turn was not answered without a suspension either.")
                say(f"{name}: the send was ok, and the turns are {await statuses(turns, name)}. {await paused()}")
                stuck += [name] * (not is_well)
    judge(not stuck, f"Conversations that were still paused 6 s after the operator's suspension had ended: {stuck}.")

asyncio.run(main())
