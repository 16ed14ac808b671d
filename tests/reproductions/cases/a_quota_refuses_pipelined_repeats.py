"""A producer's four appends are stored, the nodes restart, and it repeats all four at once. Its quota has room for one more.

docs/operate/quotas.md: a producer's repeat "gets its verdict as if there were no quota". docs/build/http.md: a 4xx "had no effect and never will".
With CONTROL=1 it repeats them one at a time.
"""

import asyncio
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Knob, shim
from verdict import judge, require, say
from wire import TEXT, Http, admin, secure_cluster, token

import runnel

CONTROL, BODY, SEQS = os.environ.get("CONTROL") == "1", b"x" * 20_000, range(4)
sync = Knob()
cluster = secure_cluster(disk_mib=900, env=lambda _: shim(SHIM_SYNC=sync))
cluster.cli("topic", "set", "chat", "--quota-stored-bytes", "110kB", check=True)
os.environ.update(cluster.access | {"RUNNEL_TOKEN": token("native", "send", "chat", prefix="")})


async def natively(at_once):
    async with runnel.Client(cluster.servers) as client:

        async def append(seq):
            try:
                return (
                    await client.append("native", BODY, producer=runnel.Producer("p", 0, seq), topic="chat")
                ).verdict.name
            except runnel.Refused as error:
                return error.code.name

        return await asyncio.gather(*map(append, SEQS)) if at_once else [await append(seq) for seq in SEQS]


def over_http(at_once):
    callers = [Http(1, token("http", "send", "chat", prefix="")) for _ in SEQS]
    for caller in callers:
        caller("GET", "/readyz")

    def post(seq):
        time.sleep(0.003 * seq)
        headers = TEXT | {"Producer-Id": "p", "Producer-Epoch": "0", "Producer-Seq": str(seq)}
        return callers[seq]("POST", "/v1/topics/chat/http", BODY, headers)[0]

    return list(ThreadPoolExecutor(len(SEQS) if at_once else 1).map(post, SEQS))


require(
    asyncio.run(natively(False)) == ["CREATED"] + ["ADDED"] * 3 and over_http(False) == [200] * 4,
    "The appends failed.",
)
time.sleep(12)
cluster.kill(1, 2, 3, sig=signal.SIGTERM)
cluster.found()
time.sleep(6)
sync.set(20)
verdicts, statuses = asyncio.run(natively(not CONTROL)), over_http(not CONTROL)
say(verdicts, statuses)
require(Http(1, admin())("GET", "/v1/topics/chat/native") == (200, BODY * 4), "The appends are not stored.")
judge(
    verdicts == ["REPEATED"] * 4 and statuses == [204] * 4,
    f"Repeats of stored appends got {verdicts}, and over HTTP {statuses}.",
)
