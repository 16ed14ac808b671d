"""A full topic must stay full, although the only running replica of its fullest shard had missed the sends."""
# With CONTROL=1 that replica has missed nothing.
import asyncio, os

import runnel
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from descriptions import Description
from verdict import judge, require, say


async def send(client, name, body=b"x"):
    try:
        await client.send(name, body, topic="jobs", timeout=3)
        return "ok"
    except runnel.Error as error:
        return error.code.name


async def main():
    links, cluster = Links(), Cluster(7, shards=14)
    client, _ = await connect(cluster)
    await client.admin.create_topic("jobs", max_topic_unread_bytes=100_000)
    description = Description(await client.admin.describe())
    names = {description.shard_of(b"jobs", f"c{n}".encode()): f"c{n}" for n in range(300)}
    control, *shards = (await client.admin.describe()).shards
    shard = next(it for it in shards if not set(it.nodes) & set(control.nodes))
    *lost, survivor = shard.nodes
    await asyncio.sleep(2)
    if not os.environ.get("CONTROL"):
        links.cut(both_ways([host(survivor)], [host(it) for it in lost]))
    for _ in range(100):
        if (outcome := await send(client, names[shard.id], bytes(20_000))) == "TOPIC_FULL":
            break
        await asyncio.sleep(0.3)
    require(outcome == "TOPIC_FULL", f"The topic did not fill: {outcome}")
    await asyncio.sleep(3)
    say(f"The topic is full in the shard of {shard.nodes}. Nodes {lost} die, and node {survivor} runs.")
    cluster.kill(*lost)
    await asyncio.sleep(12)
    outcomes = await asyncio.gather(*[send(client, name) for name in names.values()])
    say(outcomes)
    judge("ok" not in outcomes, f"{outcomes.count('ok')} of {len(names)} shards took sends for a full topic.")

asyncio.run(main())
