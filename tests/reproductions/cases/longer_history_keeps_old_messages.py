"""A topic's history is made a little longer, and a message stays for more than 1.25 times either setting."""
# BEFORE=22 is the control: the history is then the same throughout.
import asyncio, os, time

from cluster import Cluster
from probes import connect
from verdict import judge, require, say

BEFORE, AFTER = int(os.environ.get("BEFORE", 20)), 22


async def sleep_until(moment):
    require(time.time() < moment, "The machine is too slow.")
    await asyncio.sleep(moment - time.time())


async def main():
    cluster = Cluster(3, shards=1)
    client, _ = await connect(cluster)
    await client.admin.create_topic("chat", groups=[], history=BEFORE)
    # Messages leave together if they share a quarter of the history. A quarter of 22 s begins 4.5 s into one of 20 s.
    start = (time.time() - 44) // 55 * 55 + 55 + 45
    await sleep_until(start + 0.1)
    await client.send("log", b"first", topic="chat")
    await sleep_until(start + 4.7)
    await client.send("log", b"second", topic="chat")
    await client.admin.set_topic("chat", history=AFTER)
    await sleep_until(start + 9.7)
    await client.send("log", b"third", topic="chat")
    oldest = 0
    while messages := (await client.read("log", topic="chat")).messages:
        oldest = max(oldest, time.time() - messages[0].time_ms / 1000)
        await asyncio.sleep(0.1)
    judge(oldest <= 1.25 * AFTER + 0.5, f"With a history of {BEFORE} s and then of {AFTER} s, a message was read at an age of {oldest:.1f} s.")

asyncio.run(main())
