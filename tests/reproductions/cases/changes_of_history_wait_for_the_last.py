"""A topic's `history` is changed again and again, with no fault. The first change must be answered while more keep coming."""
# SETTING=max_channels is the control.
import asyncio, os, time
from cluster import Cluster
from probes import connect
from verdict import judge, say

SETTING, PAUSE = os.environ.get("SETTING", "history"), float(os.environ.get("PAUSE", 1))
SHARDS, TOPICS, CHANNELS = (int(os.environ.get(*it)) for it in [("SHARDS", 12), ("TOPICS", 0), ("CHANNELS", 100_000)])
SECONDS, ALLOWED = 20, 10


async def main():
    client, _ = await connect(Cluster(3, shards=SHARDS))
    await client.admin.create_topic("feeds")
    groups = [f"{group:060}" for group in range(32)]
    await asyncio.gather(*[client.admin.create_topic(f"t{n}", groups=groups, timeout=60) for n in range(TOPICS)])
    for first in range(0, CHANNELS, 1000):
        await asyncio.gather(*[client.send(f"c{first + n}", "x", topic="feeds") for n in range(1000)])
    await asyncio.sleep(8)

    async def change(number):
        await asyncio.sleep(number * PAUSE)
        began = time.time()
        await client.admin.set_topic("feeds", timeout=60, **{SETTING: 1_000_000 - number if SETTING != "history" else 1000 - number})
        return round(time.time() - began, 1)

    async def create_another():
        await asyncio.sleep(3)
        began = time.time()
        await client.admin.create_topic("another", timeout=60)
        return round(time.time() - began, 1)
    other, *waits = await asyncio.gather(create_another(), *map(change, range(int(SECONDS / PAUSE))))
    say("Seconds that the changes waited:", waits[::max(1, len(waits) // 20)])
    judge(max(other, *waits) < ALLOWED, f"With a change of {SETTING} every {PAUSE} s for {SECONDS} s, one waited for {max(waits)} s. "
                                        f"The creation of another topic waited for {other} s.")

asyncio.run(main())
