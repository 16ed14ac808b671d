"""A producer's append is stored and nearly fills its subject's quota of stored bytes. The answer is lost, so the producer repeats it.

docs/build/http.md promises that a repeat answers 204, and that a 4xx means that the append had no effect and never will.
With CONTROL=1 the quota has room for the append twice.
"""

import os
import time

from verdict import judge, require, say
from wire import Http, admin, https, secure_cluster, token

URL, BODY = "/v1/topics/chat/order", b"x" * 60_000
cluster = secure_cluster(disk_mib=900)
cluster.cli(
    "topic",
    "set",
    "chat",
    "--quota-stored-bytes",
    "1MB" if os.environ.get("CONTROL") else "100kB",
    check=True,
)
time.sleep(1)
access = token("agent", "send", "chat", prefix="")
headers = {"Content-Type": "text/plain", "Producer-Id": "p", "Producer-Epoch": "0", "Producer-Seq": "0"}
connection = https(1)
connection.request("POST", URL, BODY, headers | {"Authorization": "Bearer " + access})
time.sleep(3)
connection.close()
require(Http(1, admin())("GET", URL) == (200, BODY), "The append was not stored.")
statuses = []
for node in (1, 2, 3):
    status, body = Http(node, access)("POST", URL, BODY, headers)
    say(f"The repeat at node {node}:", status, body[:150])
    statuses.append(status)
judge(
    statuses == [204] * 3 and Http(1, admin())("GET", URL) == (200, BODY),
    f"The repeats of an append that is stored got {statuses}.",
)
