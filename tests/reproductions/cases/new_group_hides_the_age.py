"""A group is added to a topic with old messages. The age of the oldest unread message is then reported as next to nothing."""
import asyncio, json, os, re, time, urllib.request
import runnel
from cluster import HTTP_PORT, ip
from operator_steps import founded_by_init
from verdict import judge, require, say

# With CONTROL=1 the second group is there from the start.
CONTROL = os.environ.get("CONTROL")


def reported_age(cluster):
    pages = [urllib.request.urlopen(f"http://{ip(node)}:{HTTP_PORT}/metrics").read().decode() for node in cluster.ids]
    return max(map(float, re.findall(r'^runnel_oldest_unread_age_seconds\{topic="jobs"\} (\S+)', "".join(pages), re.M)))


async def main():
    cluster = founded_by_init(3, shards=3, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
    cluster.cli("topic", "create", "jobs", "--group", "default,audit" if CONTROL else "default", check=True)
    async with runnel.Client(cluster.servers) as client, client.attach("order", topic="jobs") as hold:
        await client.send("order", "old", topic="jobs")
        sent_at = time.time()
        await hold.commit(await hold.next())
        await asyncio.sleep(20)
        cluster.cli("topic", "set", "jobs", "--add-group", "audit", check=True)
        await client.send("order", "new", topic="jobs")
        await asyncio.sleep(3)
    channel = json.loads(cluster.cli("channel", "inspect", "order", "--topic", "jobs", "--json").stdout)
    require(max(group["unread"] for group in channel["groups"]) == 2, "The old message is not unread.")
    age, metric, since = time.time() - sent_at, reported_age(cluster), time.time() - channel["unread_since"] / 1000
    judge(min(metric, since) > age - 2,
          f"The oldest unread message is {age:.0f} s old. The metric says {metric:.0f} s, and `unread_since` {since:.0f} s.")

asyncio.run(main())
