"""a6452b6b half stores a producer's array under a quota, and answers 504. The producer repeats it after an upgrade and a higher quota.

docs/build/http.md: a producer's repeat adds exactly what is missing. OLD_RUNNEL names a6452b6b's build. CONTROL=1 posts 10,001 elements, which both builds cut.
"""

import json
import os
import signal
import time

import cluster as harness
from verdict import judge, require
from wire import Http, admin, secure_cluster, token

URL, COUNT = "/v1/topics/chat/import", 10_001 if os.environ.get("CONTROL") else 8_000
require("OLD_RUNNEL" in os.environ, "Set OLD_RUNNEL.")
new, harness.BIN = harness.BIN, os.environ["OLD_RUNNEL"]
cluster = secure_cluster(disk_mib=900)
cluster.cli("topic", "set", "chat", "--quota-messages-per-second", 100, check=True)
time.sleep(1)


def post(seq, elements):
    headers = {
        "Content-Type": "application/json",
        "Producer-Id": "p",
        "Producer-Epoch": "0",
        "Producer-Seq": str(seq),
    }
    return Http(1, token("agent", "send", "chat", prefix=""))("POST", URL, json.dumps(elements), headers)[0]


require(post(0, list(range(COUNT))) == 504, "The array was not half stored.")
cluster.kill(1, 2, 3, sig=signal.SIGTERM)
harness.BIN = new
cluster.found()
cluster.cli("topic", "set", "chat", "--quota-messages-per-second", 100_000, check=True)
time.sleep(2)
repeat = post(0, list(range(COUNT)))
stored = json.loads(Http(1, admin())("GET", URL)[1])
judge(
    repeat not in (200, 204) or stored == list(range(COUNT)),
    f"The repeat got {repeat}, and {len(stored)} of {COUNT} are stored. The next append got {post(1, ['next'])}.",
)
