"""`cluster wait` times out on a healthy cluster while a topic is created each second.

With CONTROL=1 the topics are only listed. The promise (docs/reference/cli.md): it ends with 0 once status has no problem, no shard is being
moved, and every replica has caught up.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from verdict import judge

cluster = Cluster(3, shards=2)
with ThreadPoolExecutor() as threads:
    wait = threads.submit(cluster.cli, "cluster", "wait", "--timeout", "30s")
    while not wait.done():
        cluster.cli(
            "topic",
            *(["list"] if os.environ.get("CONTROL") else ["create", f"t{time.time_ns()}"]),
            check=True,
        )
        time.sleep(1)
waited = wait.result()
judge(
    waited.returncode == 0,
    f"Status has healthy={cluster.status()['healthy']}. The wait says: {(waited.stdout or waited.stderr).splitlines()[-1]}",
)
