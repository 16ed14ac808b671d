"""Under gevent, a token function that keeps its connection to the token service (a `requests.Session`) is asked several times.

clients/python/README.md: the blocking client works under gevent, and a plain function "may block". CONTROL=1 leaves gevent out.
GEVENT_PYTHON names a Python with gevent, requests and protobuf. CLIENT names another client's source.
"""

import http.server
import os
import subprocess
import sys
import threading

from cluster import BIN, Cluster, sh
from verdict import judge, require, say

PROGRAM = """
import os, sys
if not os.environ.get("CONTROL"):
    from gevent import monkey; monkey.patch_all()
import gc, time, requests, runnel.blocking
session, asked, failed, sends = requests.Session(), [], [], []

def provide():
    asked.append(1)
    try:
        return (requests if os.environ.get("FRESH") else session).get("http://127.0.0.1:28100/", timeout=5).text
    except BaseException as error:
        failed.append(repr(error)[:90])
        raise

client = runnel.blocking.Client(sys.argv[1], tls=sys.argv[2], token=provide)
client.send("chat", "hello")
files, end = len(os.listdir("/proc/self/fd")), time.monotonic() + 25
while time.monotonic() < end:
    try:
        client.send("chat", "hello", timeout=2)
    except runnel.Error as error:
        sends.append(error.code.name)
    time.sleep(0.2)
gc.collect()
leaked = len(os.listdir("/proc/self/fd")) - files
print("bad" if failed or sends or leaked > 3 else "good", f"{len(failed)} of {len(asked)} calls of the function failed: {set(failed)}. Failed sends: {sends}. Leaked files: {leaked}.", flush=True)
os._exit(0)
"""
cluster = Cluster(1, shards=1, secure=True)


class Tokens(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        token = sh(f"cd {cluster.root} && '{BIN}' token create ops --admin --topic '*' --expires 5s").encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(token), token))


threading.Thread(
    target=http.server.ThreadingHTTPServer(("127.0.0.1", 28100), Tokens).serve_forever, daemon=True
).start()
command = [
    os.environ.get("GEVENT_PYTHON", sys.executable),
    "-c",
    PROGRAM,
    cluster.servers,
    cluster.access["RUNNEL_TLS_CA"],
]
ran = subprocess.run(
    command,
    capture_output=True,
    text=True,
    env=os.environ | {"PYTHONPATH": os.environ.get("CLIENT", os.environ["PYTHONPATH"])},
)
say(ran.stderr[-1500:])
require(ran.stdout, "The program failed.")
judge(ran.stdout.startswith("good"), ran.stdout.partition(" ")[2].strip())
