"""A topic that has been read to its end must take sends again, although one seat of the control group is cut off from a shard."""
# With CUT=0 no link is cut, which is the control.
import asyncio, os, time

import runnel
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from descriptions import Description
from verdict import judge, require, say

LIMIT_BYTES, PATIENCE = 100_000, int(os.environ.get("PATIENCE", 25))


async def send(client, name, body=b"x"):
    try:
        await client.send(name, body, topic="jobs", timeout=4)
        return "ok"
    except runnel.Error as error:
        return error.code.name


async def main():
    links, cluster = Links(), Cluster(7, shards=14)
    client, _ = await connect(cluster)
    await client.admin.create_topic("jobs", max_topic_unread_bytes=LIMIT_BYTES)
    description = Description(await client.admin.describe())
    names = {description.shard_of(b"jobs", f"c{n}".encode()): f"c{n}" for n in range(300)}
    control, *shards = (await client.admin.describe()).shards
    shard = next(it for it in shards if not set(it.nodes) & set(control.nodes))
    backlog, seat = names[shard.id], control.nodes[-1]
    say(f"The seats are {control.nodes}. Node {seat} will be cut off from {shard.nodes}.")
    for _ in range(100):
        if (outcome := await send(client, backlog, bytes(20_000))) != "ok":
            break
        await asyncio.sleep(0.1)
    require(outcome == "TOPIC_FULL", f"The topic did not fill: {outcome}")
    await asyncio.sleep(2)

    if os.environ.get("CUT") != "0":
        links.cut(both_ways([host(seat)], [host(it) for it in shard.nodes]))
    await asyncio.sleep(3)
    lease = await client.lease(backlog, 60, topic="jobs")
    await lease.commit((await client.inspect(backlog, topic="jobs")).last)
    say("Everything has been committed. Unread bytes:", (await client.inspect(backlog, topic="jobs")).unread_bytes)
    end = time.time() + PATIENCE
    while time.time() < end:
        await asyncio.sleep(3)
        refused = {shard: it for shard, name in names.items() if (it := await send(client, name)) != "ok"}
        say("Shards that refuse a send of one byte:", refused)
        if not refused:
            break
    cluster.show_status()
    judge(not refused, f"{len(refused)} of {len(names)} shards still refused sends to a topic that had been read to its end.")

asyncio.run(main())
