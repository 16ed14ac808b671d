"""Bob has a conversation open. The application takes it from him, so that `authorize` refuses him, and Ada goes on in it.

docs/build/turns.md: `authorize` says "Who may use a conversation". A node's event stream "ends when its token expires" (docs/build/http.md).
Bob's new requests get 403, so the stream that he has open must not get Ada's later messages for ever.
"""

# CONTROL=1 has Bob open his stream only after the change.
import http.server
import json
import os
import subprocess
import threading
import time
import urllib.error
import urllib.parse
import urllib.request

from cluster import BIN, Cluster
from verdict import judge, require

PATIENCE, SECRET, members, seen = 65, "my new password is", {"ada", "bob"}, []


class Application(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(204 if self.headers["Authorization"] in members else 403)
        self.end_headers()

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'"ok"\n{"done": true}\n')

    def log_message(self, *_):
        pass


def ask(user, route, body=None):
    headers = {"Authorization": user, "Content-Type": "application/json"}
    try:
        return urllib.request.urlopen(
            urllib.request.Request(
                f"http://127.0.0.1:7500/chat/42/{route}", body and json.dumps(body).encode(), headers
            )
        )
    except urllib.error.HTTPError as error:
        return error


def watch():
    threading.Thread(target=lambda stream=ask("bob", "events"): seen.extend(stream), daemon=True).start()  # noqa: B008


cluster = Cluster(3, shards=1)
threading.Thread(
    target=http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Application).serve_forever, daemon=True
).start()
command = [
    BIN,
    "turns",
    "serve",
    "--handler",
    "http://127.0.0.1:8080",
    "--authorize",
    "http://127.0.0.1:8080/may",
]
server = subprocess.Popen(
    command, env=os.environ | {"RUNNEL_SERVERS": cluster.servers}, stdout=subprocess.PIPE
)
require(
    server.stdout.readline() and ask("ada", "messages", {"content": "hello"}).status == 202,
    "The server took no message.",
)
if not os.environ.get("CONTROL"):
    watch()
members.remove("bob")
if os.environ.get("CONTROL"):
    watch()
require(ask("bob", "turns").status == 403, "Bob is still let in.")
time.sleep(PATIENCE)
require(ask("ada", "messages", {"content": SECRET}).status == 202, "The server took no second message.")
time.sleep(3)
has_leaked = any(SECRET.encode() in line for line in seen)
judge(
    not has_leaked,
    f"Bob has {'read' if has_leaked else 'not read'} a message that Ada sent {PATIENCE} s after `authorize` began to refuse him.",
)
