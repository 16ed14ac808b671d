"""Under gevent, a plain token function runs in a greenlet on the client's own thread, and not in a thread of its own.

clients/python/README.md: the blocking client works under gevent, and a plain function "runs in a thread of its own, so it may block".
`select` and `uvloop` worked at a6452b6b. `native` is the original bug. CONTROL=1 leaves gevent out.
GEVENT_PYTHON names a Python with gevent and protobuf. Without uvloop, that variant is passed over.
"""

import os
import subprocess
import sys

from cluster import Cluster
from verdict import judge, require

PYTHON = os.environ.get("GEVENT_PYTHON", sys.executable)
PROGRAM = """
import os, sys
variant, servers, authority, token = sys.argv[1:]
if not os.environ.get("CONTROL"):
    from gevent import monkey; monkey.patch_all(select=variant != "select")
if variant == "uvloop":
    import uvloop; uvloop.install()
import ctypes, time, runnel.blocking

def provide():
    # A driver in C, such as psycopg2, or a file on a hung mount, blocks without gevent's knowledge.
    ctypes.CDLL(None).sleep(8) if variant == "native" else time.sleep(0.05)
    return token

began = time.monotonic()
client = runnel.blocking.Client(servers, tls=authority, token=provide)
try:
    client.send("chat", "hello", timeout=2 if variant == "native" else 25)
    outcome = "ok"
except runnel.Error as error:
    outcome = error.code.name
print(outcome, round(time.monotonic() - began, 1), flush=True)
os._exit(0)
"""


def has(module: str) -> bool:
    return subprocess.run([PYTHON, "-c", f"import {module}"], capture_output=True).returncode == 0


require(has("gevent, runnel"), "Name a Python with gevent in GEVENT_PYTHON.")
cluster = Cluster(1, shards=1, secure=True)
arguments = [cluster.servers, cluster.access["RUNNEL_TLS_CA"], cluster.access["RUNNEL_TOKEN"]]
runs = {
    variant: subprocess.Popen([PYTHON, "-c", PROGRAM, variant, *arguments], stdout=subprocess.PIPE, text=True)
    for variant in ["select", "native", *["uvloop"] * has("uvloop")]
}
seen = {variant: run.communicate()[0].split() for variant, run in runs.items()}
judge(
    all(
        float(took) < 5 if variant == "native" else outcome == "ok"
        for variant, (outcome, took) in seen.items()
    ),
    f"Outcomes and seconds of a send, whose timeout is 2 s for `native`: {seen}",
)
