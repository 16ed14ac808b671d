"""A topic's limit is raised, and a send follows the answer at once."""
import asyncio
import runnel
from cluster import Cluster
from probes import connect
from verdict import judge, require, say

ROUNDS = 10


async def outcome(client, name, topic):
    try:
        await client.send(name, b"x" * 1000, topic=topic)
        return "ok"
    except runnel.Refused as error:
        return error.code.name


async def after_raising(client, topic, setting, low, pause):
    """Fills a new topic, raises its limit a thousandfold, and gives the outcome of the next send."""
    await client.admin.create_topic(topic, **{setting: low})
    for n in range(4):
        await outcome(client, f"chat{n}", topic)
    await asyncio.sleep(1.5)
    require(await outcome(client, "late", topic) != "ok", "The limit was not reached.")
    await client.admin.set_topic(topic, **{setting: low * 1000})
    await asyncio.sleep(pause)
    return await outcome(client, "late", topic)


async def main():
    cluster = Cluster(3, shards=6)
    client, _ = await connect(cluster)
    refused = {}
    for pause in [1, 0]:
        for setting, low in [("max_channels", 4), ("max_topic_unread_bytes", 4000)]:
            outcomes = [await after_raising(client, f"{setting}-{pause}-{n}", setting, low, pause) for n in range(ROUNDS)]
            say(f"{pause} s after {setting} was raised:", outcomes)
            refused[pause] = refused.get(pause, 0) + sum(it != "ok" for it in outcomes)
    require(not refused[1], "Sends were refused even a second after the change.")
    judge(not refused[0], f"{refused[0]} of {2 * ROUNDS} sends were refused for a limit whose raising had been answered.")

asyncio.run(main())
