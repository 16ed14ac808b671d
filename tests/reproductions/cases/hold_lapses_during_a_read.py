"""An HTTP holder on a slow link reads one large message without a pause. Its hold must not lapse while that read goes on."""
import http.client, json, os, re, socket, time
from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require, say

# In milliseconds. `LEASE=60000` is the default lease, and takes a link of 80 kbit/s.
LEASE, SIZE = int(os.environ.get("LEASE", 4000)), 1_000_000
cluster = Cluster(3, shards=3, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})


def post(path, body=None):
    connection = http.client.HTTPConnection(ip(1), HTTP_PORT, timeout=15)
    connection.request("POST", path, body, {"Content-Type": "text/plain"})
    answer = connection.getresponse()
    text = answer.read()
    return "ok" if answer.status < 300 else f"{answer.status} {json.loads(text)['code']}"


def commit_after_reading(name, seconds):
    """Takes the message from an event stream at an even pace over so many seconds, and commits it at once."""
    path = f"/v1/topics/default/{name}"
    require(post(path, "x" * SIZE) == "ok", "The message was not stored.")
    reader = socket.socket()
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    reader.connect((ip(1), HTTP_PORT))
    reader.sendall(f"GET {path}?group=default&live=sse&lease={LEASE} HTTP/1.1\r\nHost: {ip(1)}\r\n\r\n".encode())
    began, received = time.time(), b""
    while not (offset := re.search(rb'"streamNextOffset":"([^"]+)"', received[-500:])):
        piece = reader.recv(4096)
        require(piece, "The stream ended early.")
        received += piece
        time.sleep(max(0, began + seconds * len(received) / SIZE - time.time()))
    outcome = post(f"{path}?call=commit&offset={offset[1].decode()}")
    say(f"After a read of {time.time() - began:.1f} s, the commit was {outcome}.")
    return outcome


require(commit_after_reading("control", 1) == "ok", "The hold lapsed during a quick read too.")
outcome = commit_after_reading("slow", 1.5 * LEASE / 1000 + 5)
judge(outcome == "ok", f"The holder never stopped reading, and its commit was {outcome}.")
