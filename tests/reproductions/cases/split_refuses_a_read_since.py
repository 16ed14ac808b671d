"""After `history` is shortened, a channel is read since a time after its only message that has gone."""
import asyncio, datetime, math, time
import runnel
from cluster import Cluster
from probes import connect
from verdict import judge, require, say

HISTORY = 8


async def main():
    cluster = Cluster(3, shards=3)
    client, _ = await connect(cluster)
    await client.admin.create_topic("shortened", groups=[], history=math.inf)
    await client.admin.create_topic("control", groups=[], history=HISTORY)
    topics = ["shortened", "control"]
    for topic in topics:
        await client.send("chat", b"old", topic=topic)
    await asyncio.sleep(3)
    since = datetime.datetime.now(datetime.timezone.utc)
    await asyncio.sleep(2 * HISTORY)
    for topic in topics:
        await client.send("chat", b"new", topic=topic)
    await client.admin.set_topic("shortened", history=HISTORY)
    await asyncio.sleep(HISTORY / 2)

    async def read(topic):
        try:
            return [message.text for message in (await client.read("chat", since, topic=topic)).messages]
        except runnel.Error as error:
            return error.code.name

    answers = {topic: await read(topic) for topic in topics}
    say(answers)
    require(answers["control"] == ["new"], "The topic whose history never changed did not answer.")
    judge(answers["shortened"] == ["new"], f"Every message since that time is held, and the read gave {answers['shortened']}.")

asyncio.run(main())
