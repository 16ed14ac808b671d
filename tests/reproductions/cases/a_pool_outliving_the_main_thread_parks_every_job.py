"""A blocking worker runs its pool in a thread, and its main thread returns. Every job is then parked, and no handler sees one.

The promises: "`pool.run(handler)` gives each loan a thread", and any thread may use a blocking client (clients/python/README.md).
Only a handler that raises, a `fail` or a death counts as an attempt (docs/build/pools.md). The trigger is a script that starts an
ordinary thread, and a second later has nothing more to do. With CONTROL=1 its main thread joins that thread.
"""

import subprocess
import sys
import time

from cluster import Cluster
from verdict import judge, say

import runnel.blocking

JOBS = [f"job-{n}" for n in range(10)]
WORKER = """
import os, sys, threading, time, runnel.blocking

def handle(loan):
    for message in loan:
        loan.commit(message)

client = runnel.blocking.Client(sys.argv[1])
thread = threading.Thread(target=lambda: client.join().run(handle))
thread.start()
time.sleep(1)
if os.environ.get("CONTROL"):
    thread.join()
"""

servers = Cluster(3, shards=3).servers
with open("worker.log", "w") as log, runnel.blocking.Client(servers) as client:
    # Without `max_attempts` the jobs fail for ever instead.
    client.admin.set_topic("default", max_attempts=3)
    worker = subprocess.Popen([sys.executable, "-c", WORKER, servers], stderr=log)
    time.sleep(4)
    for job in JOBS:
        client.send(job, "a harmless job")
    for _ in range(30):
        time.sleep(1)
        groups = [client.inspect(job).groups["default"] for job in JOBS]
        if all(group.paused.parked or not group.unread for group in groups):
            break
say("The worker is", "running." if worker.poll() is None else "gone.", groups[0])
done, parked = sum(not group.unread for group in groups), sum(group.paused.parked for group in groups)
judge(done == len(JOBS), f"Of {len(JOBS)} harmless jobs, {done} were done and {parked} were parked.")
