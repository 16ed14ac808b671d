"""A producer posts an array of 8,000 under a quota of 100 messages a second, gets 504, and repeats it after the quota has been raised.

docs/build/http.md promises that a 2xx means that the append is stored, and that a producer's repeat adds exactly what is missing.
With CONTROL=1 the array has 10,001 elements, so that it is stored in parts under either quota.
"""

import json
import os
import time

from verdict import judge, require, say
from wire import Http, admin, secure_cluster, token

URL, COUNT = "/v1/topics/chat/import", 10_001 if os.environ.get("CONTROL") else 8_000
cluster = secure_cluster(disk_mib=900)
cluster.cli("topic", "set", "chat", "--quota-messages-per-second", 100, check=True)
time.sleep(1)
agent = Http(1, token("agent", "send", "chat", prefix=""))


def post(seq, elements):
    headers = {
        "Content-Type": "application/json",
        "Producer-Id": "p",
        "Producer-Epoch": "0",
        "Producer-Seq": str(seq),
    }
    status, body = agent("POST", URL, json.dumps(elements), headers)
    say(f"Seq {seq}:", status, body[:150])
    return status


first = post(0, list(range(COUNT)))
require(first in (200, 413, 429, 504), "The array got an unexpected status.")
cluster.cli("topic", "set", "chat", "--quota-messages-per-second", 100_000, check=True)
end = time.time() + 70
while (repeat := post(0, list(range(COUNT)))) not in (200, 204):
    require(time.time() < end, "The repeat was never accepted.")
    time.sleep(5)
stored = json.loads(Http(1, admin())("GET", URL)[1])
time.sleep(1)
following = post(1, ["next"])
judge(
    stored == list(range(COUNT)) and following == 200,
    f"The array got {first} and its repeat {repeat}, and {len(stored)} of {COUNT} elements are stored. The producer's next append got {following}.",
)
