"""A topic's history is shortened, and a channel that is still in use is read."""
import asyncio, math, time
from cluster import Cluster
from probes import connect
from verdict import judge, require, say

HISTORY = 8


async def main():
    cluster = Cluster(3, shards=3)
    client, _ = await connect(cluster)
    await client.admin.create_topic("chat", groups=[], history=math.inf)
    for name in ["idle", "busy"]:
        await client.send(name, b"old", topic="chat")
    await asyncio.sleep(3 * HISTORY)
    await client.send("busy", b"new", topic="chat")
    await client.admin.set_topic("chat", history=HISTORY)
    await asyncio.sleep(HISTORY / 2)
    ages = {name: [round(time.time() - it.time_ms / 1000) for it in (await client.read(name, topic="chat")).messages]
            for name in ["idle", "busy"]}
    say("The ages of the messages that can be read:", ages)
    require(not ages["idle"], "The new history was not in force.")
    judge(max(ages["busy"]) <= 1.25 * HISTORY, f"With a history of {HISTORY} s, the oldest message was {max(ages['busy'])} s old.")

asyncio.run(main())
