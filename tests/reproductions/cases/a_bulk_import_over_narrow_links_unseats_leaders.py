"""One subject imports messages of 100 KB over links of 100 Mbit/s between three nodes, and awaits each send in many tasks.

The links have no delay of their own, and queue for 50 ms at most. Another subject sends 20 small messages a second.
The promises: a majority serves within 10 s, and whatever one subject sends, the others' calls keep succeeding.
With CONTROL=1 the import has a tenth of the tasks, which fill the links too.
"""

import asyncio
import collections
import json
import logging
import os
import subprocess
import sys
import time

import runnel

CONTROL = os.environ.get("CONTROL")
SECONDS, IMPORTERS, TASKS = 25, 3, 100 if CONTROL else 1000
LINK_BYTES_PER_S = int(os.environ.get("MIB_PER_S", 12)) << 20
logging.disable(logging.WARNING)
outcomes = collections.Counter()


async def send(client: runnel.Client, channel: str, body: bytes) -> None:
    try:
        await client.send(f"{os.getpid()}-{channel}", body)
        outcomes["ok"] += 1
    except runnel.Error as error:
        outcomes[error.code.name] += 1
        await asyncio.sleep(0.1)


async def bulk() -> None:
    body, end = os.urandom(100_000), time.time() + SECONDS

    async def keep_sending(channel: str) -> None:
        while time.time() < end:
            await send(client, channel, body)

    async with runnel.Client() as client:
        await asyncio.gather(*(keep_sending(f"import{it}") for it in range(TASKS)))


async def chat() -> None:
    async with runnel.Client() as client, asyncio.TaskGroup() as tasks:
        for number in range(20 * SECONDS):
            tasks.create_task(send(client, f"chat{number}", b"hello"))
            await asyncio.sleep(0.05)


if len(sys.argv) > 1:
    asyncio.run(globals()[sys.argv[1]]())
    print(json.dumps(outcomes))
    sys.exit()

from cluster import BIN, Cluster, sh
from links import Links, host, one_way
from verdict import judge, say

links = Links(mtu=9000)
cluster = Cluster(3, secure=True, shards=int(os.environ.get("SHARDS", 60)))
hosts = list(map(host, cluster.ids))
links.harm(one_way(hosts, hosts), bytes_per_s=LINK_BYTES_PER_S)


def start(subject: str) -> subprocess.Popen:
    token = sh(f"cd {cluster.root} && '{BIN}' token create {subject} --send").strip()
    env = os.environ | cluster.access | {"RUNNEL_SERVERS": cluster.servers, "RUNNEL_TOKEN": token}
    return subprocess.Popen([sys.executable, __file__, subject], env=env, stdout=subprocess.PIPE)


processes = [start("chat"), *(start("bulk") for _ in range(IMPORTERS))]
light, *heavy = [collections.Counter(json.loads(it.communicate()[0])) for it in processes]
logs = "".join(cluster.log(node, 100_000) for node in cluster.ids)
stepped_down, given_up = logs.count("a majority is out of reach"), logs.count("the leader has fallen silent")
say("The import's sends:", dict(sum(heavy, collections.Counter())))
say("The other subject's:", dict(light))
failed = light.total() - light["ok"]
judge(
    not failed and not stepped_down,
    f"{failed} of the other subject's {light.total()} sends failed. Leaders stepped down {stepped_down} times, "
    f"and were given up {given_up} times.",
)
