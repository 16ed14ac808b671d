"""All four nodes are told to stop at once, and one of them has been drained. It must still answer its HTTP request under way."""
import http.client, os, signal, time
from cluster import HTTP_PORT, ip
from operator_steps import founded_by_init
from verdict import judge, require, say

# The case passes with DRAIN=0.
DRAIN, EMPTY = int(os.environ.get("DRAIN", 1)), 4
cluster = founded_by_init(4, shards=8, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
cluster.cli("send", "chat", "first", check=True)
if DRAIN:
    cluster.cli("node", "drain", EMPTY, check=True)
    time.sleep(3)
    require(cluster.comes_to_rest(), "The node was not drained.")
cluster.show_status()
connection = http.client.HTTPConnection(ip(EMPTY), HTTP_PORT, timeout=15)
connection.request("POST", "/v1/topics/default/chat", None, {"Content-Type": "text/plain", "Content-Length": "4"})
time.sleep(0.3)
for process in cluster.processes.values():
    process.send_signal(signal.SIGTERM)
time.sleep(1.5)
try:
    connection.send(b"last")
    outcome = connection.getresponse().status
except (OSError, http.client.HTTPException) as error:
    outcome = repr(error)
judge(outcome == 204, f"The append under way ended with {outcome}.")
