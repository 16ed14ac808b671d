"""An operator suspends running conversations, and resumes them at once. Nothing is killed or deleted.

The promise (T41): `usage` has all that a turn's attempts have added. The handler takes 0.3 s to leave the model's stream,
and then adds its `input_tokens`. CONTROL=1 resumes after 3 s.
"""

import asyncio
import collections
import os

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

NAMES = [f"ada/{number}" for number in range(5)]
added: collections.Counter[str] = collections.Counter()


async def answer(turn):
    try:
        yield "A word"
        await asyncio.sleep(60 if turn.attempt == 1 else 0)
    finally:
        await asyncio.sleep(0.3)
        turn.add_usage(input_tokens=1000)
        added.update(input_tokens=1000)


async def main():
    cluster = Cluster(1, shards=2)
    turns, events = await Turns.open(await runnel.Client(cluster.servers)), {}
    await turns.subscribe("billing")
    serving = asyncio.create_task(turns.serve(answer))

    async def interrupt(name):
        async def has_begun():
            return (await turns.read(name))[0]["text"]

        await turns.send(name, "Hi")
        require(await until(has_begun, 20), "A turn did not begin.")
        await asyncio.to_thread(cluster.cli, "channel", "suspend", name, "--topic", "turns", "--for", "1h")
        await asyncio.sleep(3 if os.environ.get("CONTROL") else 0)
        await asyncio.to_thread(cluster.cli, "channel", "resume", name, "--topic", "turns")

    await asyncio.gather(*map(interrupt, NAMES))
    sink = asyncio.create_task(turns.consume("billing", lambda it: events.update({e["key"]: e for e in it})))
    require(await until(lambda: len(events) == len(NAMES), 30), "The turns did not end.")
    await asyncio.sleep(1)
    billed = sum((collections.Counter(event["usage"]) for event in events.values()), collections.Counter())
    serving.cancel(), sink.cancel()
    judge(billed == added, f"The handlers added {dict(added)}, and the feed has {dict(billed)}.")


asyncio.run(main())
