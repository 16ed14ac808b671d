"""A large topic's `history` is shortened twice, and the second change comes during the first one's pass. What has gone must count towards no limit."""
# OVERLAP=0 is the control.
import asyncio, math, os, time
import runnel
from cluster import Cluster
from probes import connect
from verdict import judge, require, say

OVERLAP = int(os.environ.get("OVERLAP", 1))
# A message with this body, in a channel with this name, takes 55 bytes.
BUSY, BODY, STORED = "zz", b"x" * 40, 55


async def main():
    client, _ = await connect(Cluster(3, shards=1))
    await client.admin.create_topic("logs", groups=[], history=86_400, max_unread_bytes=1 << 20)
    await client.send(BUSY, BODY, topic="logs")
    for first in range(0, 15_000, 1000):
        await asyncio.gather(*[client.send(f"c{first + n}", "x", topic="logs") for n in range(1000)])

    async def keep_sending():
        while True:
            await client.send(BUSY, BODY, topic="logs")
            await asyncio.sleep(0.02)
    sending = asyncio.create_task(keep_sending())
    await asyncio.sleep(30)
    sending.cancel()

    # Stamps are split at multiples of a quarter of the history. Under the first one, that is about 2 s ago.
    quarter = next(ms for ms in range(60_000, 10**7, 250) if 1000 < time.time() * 1000 % ms < 3000)
    earlier = asyncio.ensure_future(client.admin.set_topic("logs", history=quarter / 250, timeout=30))
    await asyncio.sleep(0.5)
    require(not earlier.done(), "The first pass was over too soon.")
    if not OVERLAP:
        await earlier
    await asyncio.gather(earlier, client.admin.set_topic("logs", history=16, timeout=30))
    await client.admin.set_topic("logs", history=math.inf)

    state = await client.inspect(BUSY, topic="logs")
    held = (state.last.seq - state.first.seq + 1) * STORED
    say(f"The channel holds {held} bytes, and {(state.first.seq - 1) * STORED} have gone.")
    for limit in range(held + 1, state.last.seq * STORED + 2000, 1000):
        await client.admin.set_topic("logs", max_unread_bytes=limit)
        try:
            await client.send(BUSY, BODY, topic="logs")
            break
        except runnel.Error as error:
            require(error.code.name == "LIMIT_REACHED", str(error))
    judge(limit == held + 1, f"The channel holds {held} bytes, and took a send only under a limit of {limit}.")

asyncio.run(main())
