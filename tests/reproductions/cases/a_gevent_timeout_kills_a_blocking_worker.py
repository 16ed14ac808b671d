"""A pool's handlers under gevent bound their waits with `gevent.Timeout`. Sooner or later `pool.run` raises `LoopExit`.

The promises (clients/python/README.md): the blocking client works under gevent, where "only the calling greenlet waits", and
"a wait that is ended by a timeout or by a signal loses no message, and its iterator can go on". The trigger is a timeout that
ends a wait just as its answer comes. With CONTROL=1 the same timeouts are given to `loan.next` instead. It needs a Python that
has gevent and protobuf. Name it in GEVENT_PYTHON.
"""

import os
import subprocess
import sys
import time

from cluster import Cluster
from verdict import judge, require, say

import runnel.blocking

PYTHON, WORKERS, SECONDS = os.environ.get("GEVENT_PYTHON", sys.executable), 2, 60
PROGRAM = """
from gevent import monkey; monkey.patch_all()
import os, random, sys, gevent, runnel, runnel.blocking

def take(loan, seconds):
    if os.environ.get("CONTROL"):
        return loan.next(timeout=seconds)
    with gevent.Timeout(seconds, TimeoutError):
        return loan.next()

def handle(loan):
    while True:
        try:
            loan.commit(take(loan, random.choice([0.0001, 0.0003, 0.001])))
        except TimeoutError:
            pass
        except runnel.HoldLost:
            return

runnel.blocking.Client(sys.argv[1]).join().run(handle)
"""

require(
    subprocess.run([PYTHON, "-c", "import gevent, runnel"]).returncode == 0,
    "Name a Python with gevent in GEVENT_PYTHON.",
)
servers = Cluster(3, shards=3).servers
with runnel.blocking.Client(servers) as client:
    for n in range(80):
        client.append(f"jobs-{n % 16}", ["job"] * 5000)
    logs = [open(f"worker-{n}.log", "w+") for n in range(WORKERS)]
    workers, began = (
        [subprocess.Popen([PYTHON, "-c", PROGRAM, servers], stderr=log) for log in logs],
        time.monotonic(),
    )
    while time.monotonic() < began + SECONDS and all(worker.poll() is None for worker in workers):
        time.sleep(0.2)
    done = sum(channel.groups["default"].committed.seq for channel in client.channels())
errors = [line.strip() for log in logs for line in open(log.name) if "LoopExit" in line or "Error" in line]
dead = sum(worker.poll() is not None for worker in workers)
say(f"{done} jobs were done.", *errors[:3])
require(dead or done > 1000, "The workers did too little.")
judge(
    not dead,
    f"After {time.monotonic() - began:.0f} s without a fault, {dead} of {WORKERS} workers had died. {' '.join(errors[:1])}",
)
