"""A node has very many shards and 250 topics with `max_channels`. The limit may bite late, but it bites, and drops nothing."""
import asyncio, os, time
import runnel
from assumptions import RECOVERY_SECONDS, RecordingClient, conclude
from cluster import Cluster
from verdict import require, say

LIMIT, TOPICS, LIMITED = 5, 250, int(os.environ.get("LIMITED", 250))


async def main():
    cluster = Cluster(int(os.environ.get("NODES", 1)), shards=int(os.environ.get("SHARDS", 3500)))
    client = RecordingClient(cluster.servers)
    for at in range(0, TOPICS, 50):
        await asyncio.gather(*[client.admin.create_topic(f"t{n}", max_channels=LIMIT if n < LIMITED else 0, timeout=90)
                               for n in range(at, at + 50)])
    await asyncio.sleep(10)

    async def overrun(topic, delay):
        """For how long births were still accepted after the one that reached the limit had been answered, or None if they never ended."""
        await asyncio.sleep(delay)
        await asyncio.gather(*[client.send(f"c{n}", b"x", topic=topic, timeout=30) for n in range(LIMIT)])
        reached = accepted = time.time()
        while time.time() < reached + RECOVERY_SECONDS:
            asked = time.time()
            try:
                await client.send(f"at{asked}", b"x", topic=topic, timeout=30)
            except runnel.Error as error:
                require(error.code.name == "TOO_MANY_CHANNELS", f"A send failed: {error}")
                return round(accepted - reached, 1)
            accepted = asked
            await asyncio.sleep(0.05)
        return None

    overruns = await asyncio.gather(*[overrun(f"t{n}", 0.7 * n) for n in range(8)])
    say("Seconds of births beyond the limit:", overruns, cluster.rss_mib())
    flaws = [f"A limit was never enforced in {RECOVERY_SECONDS} s"] * (None in overruns) + await client.read_back()
    await client.admin.set_topic("t0", max_channels=0, timeout=RECOVERY_SECONDS)
    await client.send("afterwards", b"x", topic="t0", timeout=RECOVERY_SECONDS)
    conclude(flaws, f"`max_channels` was passed by {overruns} s of births.")

asyncio.run(main())
