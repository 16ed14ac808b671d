"""Chromium prerenders the page of docs/build/http.md, as it may from its address bar or for a site's speculation rules. The user then opens it.

Every request of such a page says `Sec-Purpose: prefetch;prerender`. Once the page is open, it must show its channel.
"""

# CONTROL=1 opens the page without prerendering it. It needs Chromium.
import http.server
import os
import pathlib
import re
import shutil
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


RULES = "" if CONTROL else """<script type="speculationrules">{"prerender": [{"urls": ["/chat"]}]}</script>"""
NOTE = """<script>fetch("/show?prerendering=" + document.prerendering);
document.onprerenderingchange = () => fetch("/show?opened");
onerror = (message) => fetch("/show?" + message);</script>"""
PAGES = {
    "/": RULES + """<script>setTimeout(() => (location = "/chat"), 5000)</script>""",
    "/chat": NOTE + page(f"http://{ip(1)}:{HTTP_PORT}"),
}
send("hello")
browse()
require(
    comes(lambda: shown, 60) and shown[0] == f"prerendering={str(not CONTROL).lower()}",
    f"The page began with {shown}.",
)
require(CONTROL or comes(lambda: "opened" in shown, 20), "The prerendered page was not the one that opened.")
judge(comes(lambda: "hello" in shown, 20), f"The page has shown {shown[1:]}.")
