"""After a restore, a browser's offset from the lost future silently skips new messages, and an old hold commits them.

MODE=stopped (the default) restores a backup of all nodes, and MODE=snapshot one node's snapshot. MODE=salvage goes on from
a node that was down. MODE=control only restarts, and then the reader must get everything.
"""
import json, os, shutil, signal, time, urllib.error, urllib.request
from cluster import Cluster, HTTP_PORT, ip
from operator_steps import back_up, restore, salvage, snapshot
from verdict import judge, require, say

MODE = os.environ.get("MODE", "stopped")
SERVER = 1


def http(method, path, body=None):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"http://{ip(SERVER)}:{HTTP_PORT}/v1/topics/default/{path}", data, {"Content-Type": "application/json"}, method=method)
    try:
        answer = urllib.request.urlopen(request, timeout=20)
    except urllib.error.HTTPError as error:
        answer = error
    return answer.status, answer.headers.get("Stream-Next-Offset"), answer.read().decode()


def post(words):
    for word in words:
        require(http("POST", "chat", word)[0] < 300, f"{word} was not stored.")


cluster = Cluster(3, shards=2, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
post(["saved1", "saved2"])
time.sleep(1)
if MODE == "snapshot":
    copies = [snapshot(cluster, 1, "copy")]
elif MODE == "salvage":
    cluster.kill(3)
    time.sleep(3)
else:
    cluster.kill(1, 2, 3, sig=signal.SIGTERM)
    copies = [shutil.copytree(cluster.data(node), f"{cluster.root}/copy{node}") for node in cluster.ids]
    cluster.found()
post(["later3", "later4", "later5"])
reader, holder = http("GET", "chat")[1], http("GET", "chat?group=default")[1]
say("The reader is at", reader, "and the holder at", holder)

if MODE == "salvage":
    cluster.kill(1, 2)
    cluster.start(3)
    time.sleep(4)
    require(salvage(cluster, 1, 2).returncode == 0, "The salvage failed.")
    SERVER = 3
elif MODE == "control":
    cluster.kill(1, 2, 3, sig=signal.SIGTERM)
    cluster.found()
else:
    back_up(cluster, *copies)
    restore(cluster)
    cluster.found()

new = [f"new{n}" for n in range(1, 6)]
post(new)
status, _, body = http("GET", f"chat?offset={reader}")
skipped = [word for word in new if word not in body] if status == 200 else []
say("The reader gets", status, body)
say("A new holder is at", http("GET", "chat?group=default")[1])
commit = http("POST", f"chat?call=commit&offset={holder}")[0]
say("The old holder's commit gets", commit, "and the next holder gets", http("GET", "chat?group=default")[2])
judge(status == (200 if MODE == "control" else 410) and not skipped and commit >= 400, f"The reader got {status} and missed {skipped}. The displaced holder's commit got {commit}.")
