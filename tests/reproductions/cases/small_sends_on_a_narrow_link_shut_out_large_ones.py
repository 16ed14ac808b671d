"""One subject imports small messages over links of 100 Mbit/s, and awaits each. Another sends five prompts of 40 KB a second.

The import has about 18 MB on its way, which is half a second for each link, so no leader is in danger.
Whatever one subject sends, the others' calls must keep succeeding. With CONTROL=1 the prompts have 20 KB.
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

SECONDS, IMPORTERS = 22, 2
CLIENTS, TASKS, BYTES = (
    int(os.environ.get(name, usual)) for name, usual in (("CLIENTS", 16), ("TASKS", 70), ("BYTES", 8_000))
)
PROMPT = 20_000 if os.environ.get("CONTROL") else int(os.environ.get("PROMPT", 40_000))
logging.disable(logging.WARNING)
outcomes, waits = collections.Counter(), []


async def send(client: runnel.Client, channel: str, body: bytes) -> None:
    began = time.monotonic()
    try:
        await client.send(f"{os.getpid()}-{channel}", body)
        outcomes["ok"] += 1
    except runnel.Error as error:
        outcomes[error.code.name] += 1
        await asyncio.sleep(0.1)
    waits.append(time.monotonic() - began)


async def bulk() -> None:
    body, end = os.urandom(BYTES), time.time() + SECONDS

    async def keep_sending(client: runnel.Client, name: str) -> None:
        number = 0
        while time.time() < end:
            await send(client, f"import{name}-{(number := number + 1) % 4}", body)

    clients = [runnel.Client() for _ in range(CLIENTS)]
    await asyncio.gather(
        *(keep_sending(it, f"{index}-{task}") for index, it in enumerate(clients) for task in range(TASKS))
    )


async def chat() -> None:
    async with runnel.Client() as client, asyncio.TaskGroup() as tasks:
        await asyncio.sleep(3)
        for number in range(50):
            tasks.create_task(send(client, f"chat{number}", os.urandom(PROMPT)))
            await asyncio.sleep(0.2)


if len(sys.argv) > 1:
    asyncio.run(globals()[sys.argv[1]]())
    print(
        f"{sys.argv[1]}: median {sorted(waits)[len(waits) // 2]:.2f} s, slowest {max(waits):.2f} s",
        file=sys.stderr,
    )
    print(json.dumps(outcomes))
    sys.exit()

from cluster import BIN, Cluster, sh
from links import Links, host, one_way
from verdict import judge, say

links = Links(mtu=9000)
cluster = Cluster(3, secure=True, shards=int(os.environ.get("SHARDS", 60)))
hosts = list(map(host, cluster.ids))
links.harm(one_way(hosts, hosts), bytes_per_s=int(os.environ.get("MIB_PER_S", 12)) << 20)


def start(subject: str) -> subprocess.Popen:
    token = sh(f"cd {cluster.root} && '{BIN}' token create {subject} --send").strip()
    env = os.environ | cluster.access | {"RUNNEL_SERVERS": cluster.servers, "RUNNEL_TOKEN": token}
    return subprocess.Popen([sys.executable, __file__, subject], env=env, stdout=subprocess.PIPE)


processes = [start("chat"), *(start("bulk") for _ in range(IMPORTERS))]
light, *heavy = [collections.Counter(json.loads(it.communicate()[0])) for it in processes]
logs = "".join(cluster.log(node, 100_000) for node in cluster.ids)
say("The import's sends:", dict(sum(heavy, collections.Counter())))
say("Leaders stepped down", logs.count("a majority is out of reach"), "times.")
judge(light["ok"] == light.total(), f"The other subject's prompts ended as {dict(light)}.")
