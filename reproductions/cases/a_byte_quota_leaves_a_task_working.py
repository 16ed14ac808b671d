"""An A2A replica has a quota of 2 KiB a second. Its agent gives 260 artifacts of 1 kB, each half a second's worth. Nothing fails.

docs/adapters.md: "A running task waits through an outage, a quota, a full disk or an expired token, however long". Only a task whose
replica has died "stays `WORKING`". So this task must come to an end.
"""

# CONTROL=1 gives the replica a quota whose minute's worth is above the whole task.
import os
import time

from a2a_replicas import call, send, start_replicas
from cluster import BIN, Cluster, sh
from verdict import judge

RATE = "20KiB" if os.environ.get("CONTROL") else "2KiB"
cluster = Cluster(3, shards=1, secure=True)
token = sh(
    f"cd {cluster.root} && '{BIN}' token create agents --send --consume --topic streams --quota-bytes-per-second {RATE}"
)
os.environ.update(cluster.access, RUNNEL_TOKEN=token.strip())
[url] = start_replicas(cluster, 1)
id, count, changed_at = send(url, "count 260 0 1000", wait=False), 0, time.time()
ENDS = ("TASK_STATE_COMPLETED", "TASK_STATE_FAILED")
while (task := call(url, "GetTask", id=id))["status"]["state"] not in ENDS and time.time() < changed_at + 80:
    if len(task.get("artifacts", [])) != count:
        count, changed_at = len(task["artifacts"]), time.time()
    time.sleep(1)
judge(
    task["status"]["state"] in ENDS,
    f"The task is {task['status']['state']}, with {len(task.get('artifacts', []))} of 260 artifacts.",
)
