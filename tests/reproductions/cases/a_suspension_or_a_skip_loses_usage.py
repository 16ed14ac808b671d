"""An operator suspends running conversations for half a second, or skips their turns. Nothing is killed, stopped or deleted.

The promise (T41): an event's `usage` has "all that its attempts have added, however the turn ended", and only a killed server or a
deletion loses the last `flush_interval`. The handler adds each token's usage, and the response's `input_tokens` as it leaves the
model's stream. With CONTROL=1 the user stops the turns instead.
"""

import asyncio
import collections
import os

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

COUNT = 10
KINDS = ("suspend", "skip")
added = {kind: collections.Counter() for kind in KINDS}


async def answer(turn):
    def add(**amounts):
        turn.add_usage(**amounts)
        added[turn.content].update(amounts)

    try:
        for _ in range(200):
            await asyncio.sleep(0.02)
            add(output_tokens=1)
            yield "word "
    finally:
        add(input_tokens=1000)


async def main():
    cluster = Cluster(3, shards=3)
    client, events = await runnel.Client(cluster.servers), {}
    turns, server = await Turns.open(client), await Turns.open(await runnel.Client(cluster.servers))
    await turns.subscribe("billing")
    asyncio.create_task(server.serve(answer))
    asyncio.create_task(
        turns.consume("billing", lambda batch: events.update({it["key"]: it for it in batch}))
    )
    names = {f"{kind}/{number}": kind for kind in KINDS for number in range(COUNT)}
    await asyncio.gather(*(turns.send(name, kind) for name, kind in names.items()))
    await asyncio.sleep(1)
    for name, kind in names.items():
        if os.environ.get("CONTROL"):
            await turns.stop(name)
        elif kind == "suspend":
            await client.suspend(name, 0.5, topic="turns")
        else:
            await client.skip(name, (await client.inspect(name, topic="turns")).first, topic="turns")
        await asyncio.sleep(0.013)
    require(await until(lambda: len(events) == len(names), 40), "The turns did not end.")
    billed = {kind: collections.Counter() for kind in KINDS}
    for event in events.values():
        billed[names[event["conversation"]]].update(event["usage"])
    judge(
        billed == added,
        " ".join(
            f"At a {it}, handlers added {dict(added[it])}, and the feed has {dict(billed[it])}."
            for it in KINDS
        ),
    )


asyncio.run(main())
