"""A plain token function keeps one HTTP connection to an identity service that takes 12 s. The client never gets a token.

Programs written to the docs of a6452b6b keep working, and there a function was never run twice at once. CONTROL=1 takes 8 s.
"""

import http.client
import http.server
import logging
import os
import threading
import time

from cluster import Cluster
from verdict import judge

import runnel.blocking

logging.disable(logging.ERROR)
cluster, given = Cluster(1, shards=1, secure=True), []


class Identity(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        time.sleep(8 if os.environ.get("CONTROL") else 12)
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + cluster.access["RUNNEL_TOKEN"].encode())


def provide() -> str:
    connection.request("GET", "/token")
    given.append(connection.getresponse().read().decode())
    return given[-1]


server = http.server.ThreadingHTTPServer(("127.0.0.1", 26100), Identity)
threading.Thread(target=server.serve_forever, daemon=True).start()
connection = http.client.HTTPConnection("127.0.0.1", 26100)
client = runnel.blocking.Client(cluster.servers, tls=cluster.access["RUNNEL_TLS_CA"], token=provide)
began = time.monotonic()
while time.monotonic() < began + 50:
    try:
        client.send("chat", "hello", timeout=5)
        judge(True, f"A send worked after {time.monotonic() - began:.0f} s.")
    except runnel.Error as error:
        last = error
        time.sleep(1)
judge(False, f"No send worked in 50 s, though the function returned {len(given)} good tokens: {last}")
