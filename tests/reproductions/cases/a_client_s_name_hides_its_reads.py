"""A client that calls itself `metrics` has no line in the audit log for its reads, although it shows no certificate.

The promise (docs/operate/audit.md): each read by an administrator has a line, and without token keys every client is one.
The trigger: the client has the name of one of the clients of a node's HTTP server. With CONTROL=1 it is called `billing`.
"""

import asyncio
import json
import os
import time

from cluster import Cluster
from verdict import judge

import runnel

LOG = os.path.abspath("audit.jsonl")
NAMES = ["billing"] if os.environ.get("CONTROL") else ["http", "console", "metrics"]


async def read_as(name: str) -> None:
    async with runnel.Client(cluster.servers, name=name) as client:
        for number in range(3):
            await client.inspect(f"{name}-{number}")


cluster = Cluster(1, shards=1, env=lambda node: {"RUNNEL_AUDIT_LOG": LOG})
for name in NAMES:
    asyncio.run(read_as(name))
time.sleep(1)
with open(LOG) as file:
    lines = [line for line in map(json.loads, file) if line.get("call") == "inspect"]
judge(len(lines) == 3 * len(NAMES), f"{len(lines)} of {3 * len(NAMES)} reads have a line.")
