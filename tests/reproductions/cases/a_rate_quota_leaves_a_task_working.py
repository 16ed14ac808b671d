"""An A2A replica's token has a quota of 20 messages a second, and its agent gives 60 artifacts at once. Nothing fails.

docs/build/adapters.md: a running task waits through what passes, and one that reaches a limit "ends as `FAILED`". Only a task whose
replica has died "stays `WORKING`". So this task must come to an end.
"""

# CONTROL=1 gives the replica a quota that it does not reach.
import os
import time

from a2a_replicas import call, send, start_replicas
from cluster import BIN, Cluster, sh
from verdict import judge

RATE = 10_000 if os.environ.get("CONTROL") else 20
cluster = Cluster(3, shards=1, secure=True)
token = sh(
    f"cd {cluster.root} && '{BIN}' token create agents --send --consume --topic streams --quota-messages-per-second {RATE}"
).strip()
os.environ.update(cluster.access, RUNNEL_TOKEN=token)
[url] = start_replicas(cluster, 1)
id, end = send(url, "count 60 0", wait=False), time.time() + 20
ENDS = ("TASK_STATE_COMPLETED", "TASK_STATE_FAILED")
while (task := call(url, "GetTask", id=id))["status"]["state"] not in ENDS and time.time() < end:
    time.sleep(0.5)
judge(
    task["status"]["state"] in ENDS,
    f"The task is {task['status']['state']}, with {len(task.get('artifacts', []))} of 60 artifacts.",
)
