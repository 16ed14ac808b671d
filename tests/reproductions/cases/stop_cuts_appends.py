"""A node that is told to stop ends without answering the HTTP appends that it is carrying out."""
import http.client, itertools, os, signal, threading, time
from cluster import HTTP_PORT, ip
from operator_steps import founded_by_init
from verdict import judge, require, say

WRITERS = 16
cluster = founded_by_init(3, shards=6, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
unanswered, answered, done = [], [], threading.Event()


def write(writer):
    """Appends through one node for as long as it takes connections, and then goes on at the next."""
    node, connection = 1, None
    for n in itertools.count():
        if done.is_set():
            return
        if connection is None or connection.sock is None:
            connection = http.client.HTTPConnection(ip(node), HTTP_PORT, timeout=15)
            try:
                connection.connect()
            except OSError:
                node, connection = node % 3 + 1, None
                continue
        try:
            connection.request("POST", f"/v1/topics/default/chat{writer}", f"{writer}:{n}", {"Content-Type": "text/plain"})
            response = connection.getresponse()
            response.read()
            answered.append(response.status)
        except (OSError, http.client.HTTPException):
            unanswered.append(f"{writer}:{n}")
            connection = None


for writer in range(WRITERS):
    cluster.cli("send", f"chat{writer}", "first", check=True)
threads = [threading.Thread(target=write, args=(writer,), daemon=True) for writer in range(WRITERS)]
for thread in threads:
    thread.start()
time.sleep(2)
require(answered and set(answered) <= {200, 201, 204} and not unanswered, f"Appends failed before any restart: {set(answered)}")
for node in [] if os.environ.get("CONTROL") else [1, 2, 3] * 2:
    cluster.kill(node, sig=signal.SIGTERM)
    cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not come to rest after a restart.")
    say(f"After the restart of node {node}, {len(unanswered)} appends have had no answer.")
done.set()
for thread in threads:
    thread.join()
held = {line for writer in range(WRITERS) for line in cluster.cli("read", f"chat{writer}", "--raw", check=True).stdout.split()}
stored = held.intersection(unanswered)
judge(not stored, f"In two rolling restarts, {len(answered)} appends were answered, with {sorted(set(answered))}, and {len(unanswered)} were not. "
                  f"{len(stored)} of those had been stored.")
