"""An array of 10,000 elements and 0.3 MB goes to a stream with a name of 210 bytes. It fits one append, as its twin with `Stream-Seq` shows.

docs/build/http.md: one append may have 2 MiB in 10,000 messages, all stored or none, and only an array beyond that needs parts.
a6452b6b stores it. So a subject with a roomy quota must not get 413, and a refused producer must not leave half of it.
"""

# CONTROL=1 uses names of 100 bytes.
import json
import os
import time

from verdict import judge, require, say
from wire import Http, admin, secure_cluster, token

NAME = 100 if os.environ.get("CONTROL") else int(os.environ.get("NAME", 210))
JSON = {"Content-Type": "application/json"}
PRODUCER = {"Producer-Id": "p", "Producer-Epoch": "0", "Producer-Seq": "0"}
ARRAY = json.dumps(
    [str(n).zfill(int(os.environ.get("SIZE", 30)) - 2) for n in range(10_000)], separators=(",", ":")
)
cluster = secure_cluster(disk_mib=900)
cluster.cli("topic", "set", "streams", "--quota-messages-per-second", 1_000_000, check=True)
cluster.cli("topic", "create", "jobs", "--max-unread-messages", 12_000, check=True)
time.sleep(1)
agent = Http(1, token("agent", "send", "*", prefix=""))


def post(topic, letter, body, more={}):
    time.sleep(2)
    status, text = agent("POST", f"/v1/{topic}/{letter * NAME}", body, JSON | more)
    say(topic, letter, status, text[:170])
    return status


for letter in "ab":
    agent("PUT", f"/v1/stream/{letter * NAME}", None, JSON)
require(post("stream", "a", ARRAY, {"Stream-Seq": "1"}) == 204, "The array does not fit one append.")
plain = post("stream", "b", ARRAY)
post("topics/jobs", "c", json.dumps([0] * 4_000))
refused = post("topics/jobs", "c", ARRAY, PRODUCER)
left = len(json.loads(Http(1, admin())("GET", f"/v1/topics/jobs/{'c' * NAME}")[1])) - 4_000
judge(
    plain == 204 and left == 0,
    f"Under a quota the array got {plain}. At an unread limit it got {refused}, and left {left} of 10,000 elements.",
)
