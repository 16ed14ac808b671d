"""`history` is shortened after the time has been in doubt for a while."""
import asyncio, math, os, time
import runnel
from cluster import Cluster
from long_links import ADDRESSES, LongLinks
from verdict import judge, require, say

HISTORY, WIDTH, ROUND_TRIP = 40, 10, int(os.environ.get("ROUND_TRIP", 1000))
# docs/guarantees.md lets things end late by the doubt, and by 400 ms.
ALLOWED = 1.25 * HISTORY + ROUND_TRIP / 1000 + 0.4


async def main():
    links = LongLinks([1, 2, 3])
    cluster = Cluster(3, shards=1, **ADDRESSES)
    client = runnel.Client(cluster.servers)
    await client.admin.create_topic("shortened", groups=[], history=math.inf)
    await client.admin.create_topic("control", groups=[], history=HISTORY)
    topics = ["shortened", "control"]
    await asyncio.sleep(WIDTH - time.time() % WIDTH + 0.3)
    sent = time.time()
    first = {topic: await client.send("chat", b"old", topic=topic) for topic in topics}
    await asyncio.sleep(2 * WIDTH - 1)
    for topic in topics:
        await client.send("chat", b"new", topic=topic)
    links.set_round_trip(ROUND_TRIP)
    doubts = []
    while time.time() < sent + 33:
        await client.send("other", b"x", timeout=30)
        doubts.append((await client.inspect("other")).active_at_ms - (await client.read("other", last=1)).messages[0].time_ms)
        await asyncio.sleep(0.5)
    say("Milliseconds of doubt:", doubts)
    require(max(doubts) > 250 or not ROUND_TRIP, "The time was never in doubt.")
    links.set_round_trip(0)
    await asyncio.sleep(3)
    await client.admin.set_topic("shortened", history=HISTORY)

    async def held_for(topic):
        while (await client.inspect("chat", topic=topic)).first == first[topic]:
            await asyncio.sleep(0.1)
        return round(time.time() - sent, 1)

    shortened, control = await asyncio.gather(*map(held_for, topics))
    require(HISTORY <= control <= ALLOWED, f"In the topic whose history never changed, it was held for {control} s.")
    judge(HISTORY <= shortened <= ALLOWED, f"With a history of {HISTORY} s a message was held for {shortened} s, and its control for {control} s.")

asyncio.run(main())
