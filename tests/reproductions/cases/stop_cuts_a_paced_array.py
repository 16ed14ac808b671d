"""A node gets SIGTERM one second after a producer with a quota of 1,000 messages a second has posted an array of 20,000 to it.

docs/build/http.md promises that a node that gets SIGTERM fails no append. CONTROL=1 leaves the signal out.
"""

import json
import os
import signal
import threading
import time

from verdict import judge
from wire import Http, admin, https, secure_cluster, token

URL, COUNT = "/v1/topics/chat/import", 20_000
cluster = secure_cluster(disk_mib=900, shards=3)
cluster.cli("topic", "set", "chat", "--quota-messages-per-second", 1000, check=True)
time.sleep(1)
agent = Http(1, token("agent", "send", "chat", prefix=""))
agent.connection = https(1, timeout=60)
if not os.environ.get("CONTROL"):
    threading.Timer(1, cluster.processes[1].send_signal, [signal.SIGTERM]).start()
headers, began = (
    {"Content-Type": "application/json", "Producer-Id": "p", "Producer-Epoch": "0", "Producer-Seq": "0"},
    time.time(),
)
status, _ = agent("POST", URL, json.dumps(list(range(COUNT))), headers)
took = time.time() - began
stored = json.loads(Http(2, admin())("GET", URL)[1])
judge(
    status == 200 and len(stored) == COUNT,
    f"After {took:.0f} s the append got {status}, and {len(stored)} of {COUNT} elements are stored.",
)
