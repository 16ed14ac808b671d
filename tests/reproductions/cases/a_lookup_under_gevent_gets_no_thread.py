"""Under gevent with uvloop or an unpatched `select`, a client is given a host's name. CONTROL=1 gives it the address.

clients/python/README.md: the blocking client works under gevent. GEVENT_PYTHON names a Python with gevent, uvloop and protobuf.
"""

import os
import subprocess
import sys

from cluster import Cluster
from verdict import judge

PROGRAM = """
import os, sys
from gevent import monkey; monkey.patch_all(select=sys.argv[1] != "select")
if sys.argv[1] == "uvloop":
    import uvloop; uvloop.install()
import runnel.blocking
try:
    runnel.blocking.Client(sys.argv[2]).send("chat", "hello", timeout=15)
    print("ok", flush=True)
except runnel.Error as error:
    print(error.code.name, flush=True)
os._exit(0)
"""
Cluster(1, shards=1, listen=lambda _: "127.0.0.1:28000", advertise=lambda _: "127.0.0.1:28000")
server = "127.0.0.1:28000" if os.environ.get("CONTROL") else "localhost:28000"
env = os.environ | {"PYTHONPATH": os.environ.get("CLIENT", os.environ["PYTHONPATH"])}
python = os.environ.get("GEVENT_PYTHON", sys.executable)
runs = {
    it: subprocess.Popen([python, "-c", PROGRAM, it, server], stdout=subprocess.PIPE, text=True, env=env)
    for it in ["plain", "select", "uvloop"]
}
seen = {variant: run.communicate()[0].strip() for variant, run in runs.items()}
judge(set(seen.values()) == {"ok"}, f"A send to {server}: {seen}")
