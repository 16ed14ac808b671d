"""A producer with a quota of 450 messages a second posts an array of 10,001, which is 23 s' worth, and repeats it as it is told to.

docs/build/http.md promises that a producer's repeat adds exactly what is missing. With CONTROL=1 the quota is 600, so a part is under 10 s' worth.
"""

import json
import os
import time

from verdict import judge, require, say
from wire import Http, admin, https, secure_cluster, token

URL, COUNT = "/v1/topics/chat/import", 10_001
cluster = secure_cluster(disk_mib=900)
cluster.cli(
    "topic",
    "set",
    "chat",
    "--quota-messages-per-second",
    600 if os.environ.get("CONTROL") else 450,
    check=True,
)
time.sleep(1)
headers = {
    "Authorization": "Bearer " + token("agent", "send", "chat", prefix=""),
    "Content-Type": "application/json",
    "Producer-Id": "p",
    "Producer-Epoch": "0",
    "Producer-Seq": "0",
}
end, statuses = time.time() + 45, []
while time.time() < end:
    connection = https(1, timeout=40)
    connection.request("POST", URL, json.dumps(list(range(COUNT))), headers)
    answer = connection.getresponse()
    statuses.append(answer.status)
    say(answer.status, answer.getheader("Retry-After"), answer.read()[:130])
    if answer.status < 300:
        break
    require(answer.status in (429, 503, 504), "The array got an unexpected status.")
    time.sleep(max(0, min(int(answer.getheader("Retry-After", "1")), end - time.time())))
stored = json.loads(Http(1, admin())("GET", URL)[1])
judge(
    stored == list(range(COUNT)),
    f"{len(stored)} of {COUNT} elements are stored after the statuses {statuses}.",
)
