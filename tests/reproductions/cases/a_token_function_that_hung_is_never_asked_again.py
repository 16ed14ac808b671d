"""A token function hangs once, as when its service drops packets. It is never asked again. CONTROL=1 makes it async."""

import asyncio
import logging
import os
import threading
import time

from cluster import Cluster
from verdict import judge

import runnel
import runnel.blocking

logging.disable(logging.ERROR)
cluster = Cluster(1, shards=1, secure=True)
asked = []


def plain():
    asked.append(time.monotonic())
    if len(asked) <= 1:
        threading.Event().wait()
    return cluster.access["RUNNEL_TOKEN"]


async def awaited():
    asked.append(time.monotonic())
    if len(asked) <= 1:
        await asyncio.sleep(9999)
    return cluster.access["RUNNEL_TOKEN"]


client = runnel.blocking.Client(
    cluster.servers,
    tls=cluster.access["RUNNEL_TLS_CA"],
    token=awaited if os.environ.get("CONTROL") else plain,
)
while len(asked) < 1 or time.monotonic() < asked[0] + 60:
    try:
        client.send("a", "b", timeout=2)
        judge(True, f"A send worked after {len(asked)} calls and {time.monotonic() - asked[0]:.0f} s.")
    except runnel.Error as error:
        last = error
        time.sleep(1)
judge(
    False,
    f"The function was asked {len(asked)} times in {asked[-1] - asked[0]:.0f} s, and not once in the next 60 s: {last}",
)
