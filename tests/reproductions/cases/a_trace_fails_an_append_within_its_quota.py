"""A subject that has stored nothing posts an array that takes half of its quota of stored bytes. A proxy has added a `traceparent`.

docs/build/http.md promises that tracing never makes a request fail. CONTROL=1 leaves the header out.
"""

import json
import os
import time

from verdict import judge
from wire import Http, secure_cluster, token

cluster = secure_cluster(disk_mib=900, shards=2)
cluster.cli("topic", "set", "chat", "--quota-stored-bytes", "100kB", check=True)
time.sleep(1)
headers = {"Content-Type": "application/json"}
if not os.environ.get("CONTROL"):
    headers["traceparent"] = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
status, body = Http(1, token("ada", "send", "chat", prefix=""))(
    "POST", "/v1/topics/chat/import", json.dumps(list(range(1000))), headers
)
judge(status == 204, f"The array got {status} {body.decode()}")
