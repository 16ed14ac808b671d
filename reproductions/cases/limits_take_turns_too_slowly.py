"""A node has very many shards and 250 topics with `max_channels`, and channels are born in some at a steady rate."""
import asyncio, os, time
import runnel
from cluster import Cluster
from verdict import judge, require, say

LIMIT, TOPICS, LIMITED = 5, 250, int(os.environ.get("LIMITED", 250))


async def main():
    cluster = Cluster(int(os.environ.get("NODES", 1)), shards=int(os.environ.get("SHARDS", 3500)))
    client = runnel.Client(cluster.servers)
    for at in range(0, TOPICS, 50):
        await asyncio.gather(*[client.admin.create_topic(f"t{n}", max_channels=LIMIT if n < LIMITED else 0, timeout=90)
                               for n in range(at, at + 50)])
    await asyncio.sleep(10)

    async def overrun(topic, delay):
        """For how long births were still accepted after the one that reached the limit had been answered."""
        await asyncio.sleep(delay)
        await asyncio.gather(*[client.send(f"c{n}", b"x", topic=topic, timeout=30) for n in range(LIMIT)])
        reached = accepted = time.time()
        while time.time() < reached + 20:
            asked = time.time()
            try:
                await client.send(f"at{asked}", b"x", topic=topic, timeout=30)
            except runnel.Error as error:
                require(error.code.name == "TOO_MANY_CHANNELS", f"A send failed: {error}")
                break
            accepted = asked
            await asyncio.sleep(0.05)
        return round(accepted - reached, 1)

    overruns = await asyncio.gather(*[overrun(f"t{n}", 0.7 * n) for n in range(8)])
    say("Seconds of births beyond the limit:", overruns, cluster.rss_mib())
    judge(max(overruns) <= 2, f"`max_channels` was passed by up to {max(overruns)} s of births.")

asyncio.run(main())
