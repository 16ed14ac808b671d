"""A blocking client's token function is slow at a renewal. No call of any thread ends meanwhile, whatever its timeout.

The promises: "Every call ends by its deadline" (docs/guarantees.md), and the function is "asked again before the token expires,
and holds go on" (clients/python/README.md). The trigger is an identity service that takes 15 s to answer once, while the old
token is still good. With CONTROL=1 the function is async, and just as slow.
"""

import asyncio
import os
import time

from cluster import Cluster
from verdict import judge, require, say

import runnel
import runnel.blocking

SLOW, TIMEOUT = 15, 2
cluster, asked = Cluster(3, shards=3, secure=True), []


def new_token():
    asked.append(time.monotonic())
    arguments = ["token", "create", "app", "--admin", "--topic", "*", "--expires", "40s"]
    return cluster.cli(*arguments, check=True).stdout, SLOW * (len(asked) == 2)


def blocking_function():
    token, delay = new_token()
    time.sleep(delay)
    return token


async def async_function():
    token, delay = new_token()
    await asyncio.sleep(delay)
    return token


os.chdir(cluster.root)
function, longest, outcomes = async_function if os.environ.get("CONTROL") else blocking_function, 0, set()
with runnel.blocking.Client(cluster.servers, tls=cluster.access["RUNNEL_TLS_CA"], token=function) as client:
    end = time.monotonic() + 22 + SLOW
    while (began := time.monotonic()) < end:
        try:
            client.send("chat", "hello", timeout=TIMEOUT)
            outcomes.add("ok")
        except runnel.Error as error:
            outcomes.add(f"{type(error).__name__} {error.code.name}")
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.1)
require(len(asked) >= 2, "The function was not asked again.")
say("The sends ended as", outcomes)
judge(longest < 3 * TIMEOUT, f"The slowest send with a timeout of {TIMEOUT} s took {longest:.1f} s.")
