"""A subject has two event streams at one node under a quota of two. The quota is raised to ten, and it opens four more at another node.

docs/operate/quotas.md ends only live reads that pass the quota. With CONTROL=1 the quota is ten from the start.
"""

import os
import threading
import time

from verdict import judge, require, say
from wire import URL, https, secure_cluster, token

cluster = secure_cluster(disk_mib=900)
cluster.cli("topic", "set", "chat", "--quota-connections", 10 if os.environ.get("CONTROL") else 2, check=True)
time.sleep(1)
headers, problems = {"Authorization": "Bearer " + token("ada", "read", "chat", prefix="")}, []


def watch(node):
    connection = https(node, timeout=60)
    connection.request("GET", URL + "?offset=now&live=sse", headers=headers)
    response = connection.getresponse()
    require(response.status == 200, f"A live read within the quota got {response.status}.")

    def read():
        while data := response.read1():
            if b"event: problem" in data:
                say(f"At node {node}:", data)
                problems.append(data)

    threading.Thread(target=read, daemon=True).start()


for _ in range(2):
    watch(1)
cluster.cli("topic", "set", "chat", "--quota-connections", 10, check=True)
time.sleep(2)
for _ in range(4):
    watch(2)
time.sleep(20)
judge(not problems, f"{len(problems)} of 6 live reads were ended under a quota of 10.")
