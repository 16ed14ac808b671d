"""A topic that has been read to its end must take sends again, although one link between two nodes is cut."""
# With CUT=0 no link is cut, which is the control.
import asyncio, json, os, time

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
    links, cluster = Links(), Cluster(3, shards=6)
    client, _ = await connect(cluster)
    await client.admin.create_topic("jobs", max_topic_unread_bytes=LIMIT_BYTES)
    description = Description(await client.admin.describe())
    names = {description.shard_of(b"jobs", f"c{n}".encode()): f"c{n}" for n in range(60)}
    inspect = lambda name: json.loads(cluster.cli("channel", "inspect", name, "--topic", "jobs", "--json", check=True).stdout)
    backlog = next(name for name in names.values() if inspect(name)["leader"] == 1)
    for _ in range(100):
        if (outcome := await send(client, backlog, bytes(20_000))) != "ok":
            break
        await asyncio.sleep(0.1)
    require(outcome == "TOPIC_FULL", f"The topic did not fill: {outcome}")
    await asyncio.sleep(2)

    if os.environ.get("CUT") != "0":
        links.cut(both_ways([host(1)], [host(2)]))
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
