"""Disks take 1 ms for a read, and a topic has `max_unread_bytes` and no groups. A shorter `history` must take its old messages, and hold up no other topic's."""
# LIMIT_MIB=0 is the control.
import asyncio, os, time
import runnel
from cluster import Cluster, Knob, shim
from probes import connect
from verdict import judge, say

LIMIT_MIB, MESSAGES, READ_US = (int(os.environ.get(*it)) for it in [("LIMIT_MIB", 16), ("MESSAGES", 100_000), ("READ_US", 1000)])


async def shorten(client, topic):
    began = time.time()
    try:
        await client.admin.set_topic(topic, history=30)
        outcome = "ok"
    except runnel.Error as error:
        outcome = error.code.name
    say(f"The change of {topic} ended with {outcome} after {time.time() - began:.1f} s.")
    return outcome


async def main():
    delay = Knob()
    client, _ = await connect(Cluster(3, shards=3, env=lambda node: shim(SHIM_READ=delay)))
    for topic in "big", "small":
        await client.admin.create_topic(topic, groups=[], history=86_400)
    await client.admin.set_topic("big", max_unread_bytes=LIMIT_MIB << 20)
    for _ in range(MESSAGES // 500):
        await client.append("log", [b"word" * 10] * 500, topic="big")
    await client.append("log", [b"old"] * 2, topic="small")
    await asyncio.sleep(40)

    async def keep_sending():
        while True:
            await asyncio.gather(*[client.send("log", "new", topic=topic) for topic in ("big", "small")])
            await asyncio.sleep(1)
    sending = asyncio.create_task(keep_sending())
    await asyncio.sleep(1)
    delay.set(READ_US)
    began, big = time.time(), asyncio.create_task(shorten(client, "big"))
    await asyncio.sleep(1)
    small = asyncio.create_task(shorten(client, "small"))
    while (await client.inspect("log", topic="big")).first.seq == 1:
        await asyncio.sleep(0.2)
    stayed = time.time() - began
    outcomes = await asyncio.gather(big, small)
    await client.admin.set_topic("big", max_unread_bytes=100_000)
    try:
        await client.send("log", "new", topic="big")
    except runnel.Error as error:
        judge(False, f"The messages that have gone still count: {error}")
    judge(outcomes == ["ok", "ok"], f"The changes ended with {outcomes}, and messages older than the history stayed for {stayed:.0f} s.")

asyncio.run(main())
