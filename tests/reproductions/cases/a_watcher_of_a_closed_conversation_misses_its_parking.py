"""Somebody closes a conversation's channel, so its turn is parked. A watcher that takes 20 ms for an event must see that."""
import asyncio, logging
import runnel
from cluster import Cluster
from runnel.turns import Turns
from typescript_client import next_report, start_script
from verdict import judge, require, say

SECONDS = 25
logging.disable(logging.CRITICAL)
cluster = Cluster(1, shards=2)


async def answer(turn):
    yield "hello"


async def main():
    async with runnel.Client(cluster.servers) as client:
        turns, seen = await Turns.open(client), {}

        async def watch(name, delay):
            async for event in turns.watch(name):
                if event["type"] == "turn":
                    seen["Python", name, delay] = event["turn"]["status"]
                if delay:
                    await asyncio.sleep(delay / 1000)

        watchers = [("closed", 0), ("closed", 20), ("open", 20)]
        tasks = [asyncio.create_task(watch(*each)) for each in watchers]
        scripts = {each: start_script("a_watcher_of_a_closed_conversation_misses_its_parking.mjs", cluster.servers, *each, SECONDS) for each in watchers}
        for script in scripts.values():
            await asyncio.to_thread(next_report, script)
        await turns.send("closed", "hello")
        # Only an earlier release lets a conversation be closed while its topic is marked.
        await client.admin.set_topic("turns", holds_turns=False)
        await client.append("closed", close=True, topic="turns")
        await client.admin.set_topic("turns", holds_turns=True)
        # The control is parked by hand, and stays open.
        await turns.send("open", "hello")
        while not (await client.inspect("open", topic="turns")).groups["default"].paused.parked:
            async with client.attach("open", topic="turns") as hold:
                await anext(hold)
                await hold.fail("by hand")
        tasks.append(asyncio.create_task(turns.serve(answer)))
        for each, script in scripts.items():
            seen["TypeScript", *each] = await asyncio.to_thread(next_report, script)
        say(seen)
        require((await turns.read("closed"))[0]["status"] == "parked", "The closed conversation was not parked.")
        require(all(status == "parked" for (_, name, _), status in seen.items() if name == "open"), "The control saw no parking.")
        wrong = [f"{language} with {delay} ms shows {status}" for (language, _, delay), status in seen.items() if status != "parked"]
        judge(not wrong, f"A read gives parked. Watchers: {'; '.join(wrong) or 'the same'}.")

asyncio.run(main())
