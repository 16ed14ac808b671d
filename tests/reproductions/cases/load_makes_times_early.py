"""With right clocks and round trips of 200 ms, large sends make messages' times early by more than the 400 ms that is allowed."""
import asyncio, contextlib, os, time
from datetime import datetime, timezone

import runnel
from cluster import Cluster
from links import Links
from probes import connect
from verdict import judge, require, say

ROUND_TRIP_MS, ALLOWED, SECONDS = 200, 0.4, 15
WRITERS, BODY = 900, os.urandom(60_000)


async def write(client, name):
    while True:
        with contextlib.suppress(runnel.Error):
            await client.send(name, BODY, topic="ballast", timeout=10)


async def measure(client, channels):
    """Sends to every shard ten times a second, and gives the moment before each send by its channel and position."""
    sent, tasks, end = {}, [], time.time() + SECONDS

    async def send(name):
        began = time.time()
        with contextlib.suppress(runnel.Error):
            sent[name, await client.send(name, b"x", timeout=20)] = began

    while time.time() < end:
        tasks += [asyncio.create_task(send(name)) for name in channels]
        await asyncio.sleep(0.1)
    await asyncio.gather(*tasks)
    return sent


async def left_out(client, channels, sent, what):
    """Of the 20 messages whose times are the earliest, counts those that a read since 400 ms before their send leaves out."""
    errors = sorted([(message.time.timestamp() - sent[name, message.position], name, message.position)
                     for name in channels async for message in client.replay(name) if (name, message.position) in sent])
    require(len(errors) > 500, "Too few sends succeeded.")
    missed = 0
    for _, name, position in errors[:20]:
        since = datetime.fromtimestamp(sent[name, position] - ALLOWED, timezone.utc)
        missed += position not in [message.position async for message in client.replay(name, since)]
    say(f"{what}: {sum(error < -ALLOWED for error, *_ in errors)} of {len(errors)} times were over 400 ms early, "
        f"the worst by {-errors[0][0]:.2f} s. Reads left out {missed} of the worst 20.")
    return missed, -errors[0][0]


async def main():
    links, cluster = Links(), Cluster(3, shards=12)
    (client, channels), (bulk, _) = await connect(cluster), await connect(cluster)
    channels = list(channels.values())
    await client.admin.create_topic("ballast", groups=[], idle=5, history=1)
    mend = links.slow_down(cluster.ids, ROUND_TRIP_MS)
    await asyncio.sleep(3)
    quiet = await measure(client, channels)
    writers = [asyncio.create_task(write(bulk, f"ballast{n}")) for n in range(WRITERS)]
    loaded = await measure(client, channels)
    for writer in writers:
        writer.cancel()
    mend()
    require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not come to rest.")
    control, _ = await left_out(client, channels, quiet, "Without the large sends")
    require(not control, "Times were early without the large sends too.")
    missed, worst = await left_out(client, channels, loaded, "With them")
    judge(not missed, f"Beside large sends, a message's time was {worst:.2f} s early, and {missed} of 20 reads since 400 ms before a send left it out.")

asyncio.run(main())
