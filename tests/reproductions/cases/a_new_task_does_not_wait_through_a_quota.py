"""An A2A replica is at its quota of stored bytes for 25 s. Meanwhile it accepts a message, and its agent does the work.

The promise (docs/reference/applications.md): a task waits through a quota from the moment that a replica accepts its message.
So does its caller, for up to the client's `timeout`, which is a minute here.
"""

# CONTROL=1 sends the message to a task that exists.
import os
import threading
import time

from a2a_replicas import call, send, start_replicas
from cluster import BIN, Cluster, sh
from verdict import judge

cluster = Cluster(3, shards=1, secure=True)
token = sh(f"cd {cluster.root} && '{BIN}' token create agents --send --consume --topic streams").strip()
os.environ.update(cluster.access, RUNNEL_TOKEN=token, CLIENT_TIMEOUT="60")
[url] = start_replicas(cluster, 1)
earlier = send(url, "hello")
cluster.cli("topic", "set", "streams", "--quota-stored-bytes", 100, check=True)
time.sleep(3)
threading.Timer(22, cluster.cli, ("topic", "set", "streams", "--quota-stored-bytes", 0)).start()
began = time.time()
message = {"messageId": "m", "role": "ROLE_USER", "parts": [{"text": "count 3 0"}]}
try:
    answer = call(
        url,
        "SendMessage",
        timeout=90,
        message=message | ({"taskId": earlier} if os.environ.get("CONTROL") else {}),
    )
    outcome = answer["task"]["status"]["state"]
except KeyError:
    outcome = "an error"
judge(outcome == "TASK_STATE_COMPLETED", f"After {time.time() - began:.0f} s the caller got {outcome}.")
