"""A topic's limit must hold, and end, although a seat of the control group is cut off from the other replicas of a shard that it follows."""
# With CUT=0 no link is cut, which is the control.
import asyncio, json, os, time

import runnel
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from descriptions import Description
from verdict import judge, require, say

LIMIT_BYTES, PATIENCE = 100_000, int(os.environ.get("PATIENCE", 25))


async def send(client, topic, name, body=b"x"):
    try:
        await client.send(name, body, topic=topic, timeout=4)
        return "ok"
    except runnel.Error as error:
        return error.code.name


async def fill(client, topic, name):
    for _ in range(100):
        if (outcome := await send(client, topic, name, bytes(20_000))) != "ok":
            break
        await asyncio.sleep(0.3)
    require(outcome == "TOPIC_FULL", f"The topic did not fill: {outcome}")


async def main():
    links, cluster = Links(), Cluster(5, shards=10)
    client, _ = await connect(cluster)
    for topic in ("read", "filled"):
        await client.admin.create_topic(topic, max_topic_unread_bytes=LIMIT_BYTES)
    description = Description(await client.admin.describe())
    names = {topic: {description.shard_of(topic.encode(), f"c{n}".encode()): f"c{n}" for n in range(300)} for topic in ("read", "filled")}
    control, *shards = (await client.admin.describe()).shards
    leader = lambda shard: json.loads(cluster.cli("channel", "inspect", names["read"][shard.id], "--topic", "read", "--json", check=True).stdout)["leader"]
    # The seat follows `shard`, and leads another whose replicas it still reaches.
    seat, shard = next((seat, shard) for seat in control.nodes[::-1] for shard in shards for other in shards
                       if set(shard.nodes) & set(other.nodes) == {seat} and leader(other) == seat)
    others = set(shard.nodes) - {seat}
    say(f"The seats are {control.nodes}. Node {seat} will be cut off from {others}, with which it shares shard {shard.id}.")
    await fill(client, "read", names["read"][shard.id])
    await asyncio.sleep(2)
    if os.environ.get("CUT") != "0":
        links.cut(both_ways([host(seat)], [host(it) for it in others]))
    await asyncio.sleep(5)

    lease = await client.lease(names["read"][shard.id], 60, topic="read")
    await lease.commit((await client.inspect(names["read"][shard.id], topic="read")).last)
    await fill(client, "filled", names["filled"][shard.id])
    say("One topic has been read to its end, and the other has been filled.")
    end = time.time() + PATIENCE
    while time.time() < end:
        await asyncio.sleep(5)
        refusing = {id: it for id, name in names["read"].items() if (it := await send(client, "read", name)) != "ok"}
        taking = [id for id, name in names["filled"].items() if await send(client, "filled", name) == "ok"]
        say("Shards that refuse a send to the empty topic:", refusing, "Shards that take one for the full topic:", taking)
        if not (refusing or taking):
            break
    cluster.show_status()
    judge(not (refusing or taking), f"Of {len(shards)} shards, {len(refusing)} refused sends to an empty topic, and {len(taking)} took sends for a full one.")

asyncio.run(main())
