"""The page of docs/build/http.md reads through a proxy. Its node is killed, and the proxy answers 502 until it notices, five seconds later.

The guide says that the page "reconnects by itself, and stops when another tab takes over, the channel is closed or its token
expires". None of those happens, so it must show the next message.
"""

# CONTROL=1 has the proxy notice at once. It needs Chromium.
import contextlib
import http.server
import os
import pathlib
import re
import shutil
import socket
import socketserver
import subprocess
import threading
import time
import urllib.parse

from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require

import runnel

CONTROL = bool(os.environ.get("CONTROL"))
require(
    BROWSER := os.environ.get("CHROMIUM") or shutil.which("chromium"),
    "This needs Chromium, on the path or in CHROMIUM.",
)
cluster = Cluster(3, shards=3, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
guide = (pathlib.Path(runnel.__file__).parents[4] / "docs/build/http.md").read_text()
require(
    example := re.search(r"## Browsers.*?```js\n(.*?)```", guide, re.S),
    "docs/build/http.md has no example for browsers.",
)
shown = []


class Site(http.server.BaseHTTPRequestHandler):
    """Serves the pages, and hears what the example shows."""

    def do_GET(self):
        path, _, query = self.path.partition("?")
        if path == "/show":
            shown.append(urllib.parse.unquote(query))
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(PAGES.get(path, "").encode())

    def log_message(self, *_):
        pass


def page(node):
    return f"""<script type="module">const [node, channel, token] = ["{node}", "chat", "none"];
const show = (text) => fetch("/show?" + encodeURIComponent(text));
{example[1]}</script>"""


def browse():
    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Site).serve_forever, daemon=True
    ).start()
    flags = "--headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking --remote-debugging-port=0"
    command = [BROWSER, *flags.split(), f"--user-data-dir={os.getcwd()}/profile", "http://127.0.0.1:8000/"]
    subprocess.Popen(
        command, stderr=subprocess.DEVNULL, env=os.environ | {"HOME": os.getcwd(), "TMPDIR": os.getcwd()}
    )


def comes(condition, seconds):
    end = time.time() + seconds
    while not condition() and time.time() < end:
        time.sleep(0.1)
    return condition()


def send(text):
    cluster.cli("send", "chat", text, check=True)


class Proxy(socketserver.BaseRequestHandler):
    """Passes each connection on to the node that it lists."""

    node, open_sockets = 1, []

    def handle(self):
        try:
            upstream = socket.create_connection((ip(Proxy.node), HTTP_PORT))
        except OSError:
            self.request.recv(65536)
            return self.request.sendall(
                b"HTTP/1.1 502 Bad Gateway\r\nAccess-Control-Allow-Origin: *\r\nContent-Length: 0\r\n\r\n"
            )
        Proxy.open_sockets += [self.request, upstream]
        threading.Thread(target=copy, args=(self.request, upstream), daemon=True).start()
        copy(upstream, self.request)


def copy(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


threading.Thread(
    target=socketserver.ThreadingTCPServer(("127.0.0.1", 8001), Proxy).serve_forever, daemon=True
).start()
PAGES = {"/": page("http://127.0.0.1:8001")}
send("before")
browse()
require(comes(lambda: shown == ["before"], 60), f"The page did not start: {shown}")
time.sleep(1)
Proxy.node = 2 if CONTROL else 1
cluster.kill(1)
time.sleep(5)
Proxy.node = 2
send("after")
judge(comes(lambda: "after" in shown, 20), f"The page has shown {shown}.")
