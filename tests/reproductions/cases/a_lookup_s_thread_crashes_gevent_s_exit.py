"""Under gevent, a process sends through a blocking client whose server has a name, closes that, and exits.

It must end with status 0. About one in 25 crashes on busy cores, and fewer on idle ones. CONTROL=1 gives the server's address in numbers.
"""

import collections
import concurrent.futures
import os
import subprocess
from pathlib import Path

from cluster import Cluster
from verdict import judge, require

import runnel

SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all()
import sys, runnel.blocking

client = runnel.blocking.Client(sys.argv[1])
client.send("a", "x")
client.close()
"""
RUNS, HOST = int(os.environ.get("RUNS", 100)), "127.0.0.1" if os.environ.get("CONTROL") else "localhost"
PYTHON = Path(runnel.__file__).parents[2] / ".venv/bin/python"


def address(node: int) -> str:
    return "127.0.0.1:22000"


def status(_: int) -> int:
    return subprocess.run([PYTHON, "-c", SCRIPT, f"{HOST}:22000"], timeout=60).returncode


require(PYTHON.exists(), "This needs the environment of Python's tests, which has gevent.")
cluster = Cluster(1, shards=1, listen=address, advertise=address)
with concurrent.futures.ThreadPoolExecutor(3) as pool:
    statuses = collections.Counter(pool.map(status, range(RUNS)))
judge(set(statuses) == {0}, f"The exit statuses were {dict(statuses)}.")
