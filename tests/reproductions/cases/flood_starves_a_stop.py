"""Messages keep coming to a conversation, and a user stops its running turn without naming it."""
import asyncio, contextlib, json, os, subprocess, sys, time
import runnel
from cluster import Cluster
from links import Links, both_ways, host
from runnel.turns import Turns
from turn_servers import Fleet, statuses, until
from typescript_client import next_report, start_script
from verdict import judge, require, say

PATIENCE = 12


async def flood(client, name, rate):
    """Sends as a POST to a node does, or a server whose token cannot read."""
    began = time.time()
    for number in range(int(rate * (PATIENCE + 3))):
        await asyncio.sleep(began + number / rate - time.time())
        record = {"type": "message", "id": f"m{number}", "content": "count 0", "interrupt": False}
        client.send(name, json.dumps(record), topic="turns").add_done_callback(lambda sent: sent.exception())


async def main():
    links = Links()
    cluster, late = Cluster(3, shards=3), []
    links.harm(both_ways([1], [host(node) for node in cluster.ids]), delay_ms=int(os.environ.get("DELAY", 5)))
    async with runnel.Client(cluster.servers) as client, runnel.Client(cluster.servers) as flooder:
        turns = await Turns.open(client)
        require(await Fleet(cluster, 2).ready(), "The servers did not start.")

        async def in_typescript(name, id):
            script.stdin.write(json.dumps(["stop", name, id]) + "\n")
            script.stdin.flush()
            await asyncio.to_thread(script.stdout.readline)

        for language, stop in (("Python", turns.stop), ("TypeScript", in_typescript))[:int(os.environ.get("LANGS", 2))]:
            for rate, id in [(int(r), None) for r in os.environ.get("RATES", "1 50 200").split()] + [(200, "long")]:
                name = f"{language}-{rate}-{id}"
                if language != "Python":
                    script = start_script("stoppers.mjs", cluster.servers, stdin=subprocess.PIPE)
                    next_report(script)
                await turns.send(name, "count 10000", id="long")
                await asyncio.sleep(0.5)
                require(await statuses(turns, name) == ["running"], "The turn did not start.")
                flooding = asyncio.create_task(flood(flooder, name, rate))
                await asyncio.sleep(0.3)
                began = time.time()
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(stop(name, id), PATIENCE)
                took = time.time() - began
                await asyncio.sleep(0.3)
                status = (await statuses(turns, name))[0]
                flooding.cancel()
                say(f"{language}, {rate} messages/s, id {id}: the stop took {took:.2f} s, and the turn is {status}.")
                late += [name] * (took >= PATIENCE)
                await asyncio.sleep(0.3)
                await client.delete(name, topic="turns", force=True)
    judge(not late, f"Stops that neither returned nor failed in {PATIENCE} s: {late}.")

asyncio.run(main())
