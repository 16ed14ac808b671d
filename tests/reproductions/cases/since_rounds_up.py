"""A Python client notes the time, sends a message, and reads since that time. No fault is needed."""
import asyncio
from datetime import datetime, timezone
import runnel
from cluster import Cluster
from verdict import judge, require

ROUNDS = 300


async def misses(client, channel, adjust):
    missed = 0
    for _ in range(ROUNDS):
        before = adjust(datetime.now(timezone.utc))
        sent = await client.send(channel, "x")
        missed += sent not in [message.position async for message in client.replay(channel, before)]
        await asyncio.sleep(0.003)
    return missed


async def main():
    cluster = Cluster(3, shards=6)
    async with runnel.Client(cluster.servers) as client:
        control = await misses(client, "control", lambda time: time.replace(microsecond=time.microsecond // 1000 * 1000))
        missed = await misses(client, "plain", lambda time: time)
    judge(not missed, f"{missed} of {ROUNDS} reads since `datetime.now()` left out the message that was sent after it. "
                      f"With the time cut to whole milliseconds, {control} did.")

asyncio.run(main())
