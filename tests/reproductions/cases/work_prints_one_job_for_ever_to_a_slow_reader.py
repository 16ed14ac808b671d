"""`runnel work | while read job; do ...; done`, where a job takes 35 s. The second job is printed again and again, and the third never.

The command commits a message once the reader has taken it, and by then its loan has overrun. The promise (K47): no channel is starved.
With CONTROL=1 a job takes 20 s.
"""

import os
import subprocess
import time

from cluster import BIN, Cluster
from verdict import judge

cluster, jobs, read = Cluster(3, shards=3), ["a", "b", "c"], []
for job in jobs:
    cluster.cli("send", "jobs", job, check=True)
command = [BIN, "work", "--raw", "--servers", cluster.servers]
worker = subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0)
for _ in jobs:
    if read:
        time.sleep(20 if os.environ.get("CONTROL") else 35)
    read.append(worker.stdout.readline().decode().strip())
judge(read == jobs, f"The reader got {read}.")
