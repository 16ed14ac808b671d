"""A plain read ends inside a character, and its reader goes on with events. It gets that character's first bytes again.

A reader that changes the other way never gets them.
docs/guarantees.md, 2: no gaps and no repeats. CONTROL=1 cuts the text between two characters.
"""

import json
import os
import urllib.request
from http.client import HTTPResponse

from cluster import HTTP_PORT, Cluster, ip
from verdict import judge

TEXT, CUT = "明日".encode(), 3 if os.environ.get("CONTROL") else 4


def call(method: str, query: str = "", body: bytes | None = None, **headers: str) -> HTTPResponse:
    url, headers = (
        f"http://{ip(1)}:{HTTP_PORT}/v1/stream/text?{query}",
        {"Content-Type": "text/plain"} | headers,
    )
    return urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method))


cluster = Cluster(1, shards=1, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
call("PUT", body=TEXT[:CUT])
first = call("GET", "offset=-1")
with call("GET", "offset=-1&live=sse") as live:
    early, control = (next(line[5:].strip() for line in live if line.startswith(b"data:")) for _ in range(2))
call("POST", body=TEXT[CUT:], **{"Stream-Closed": "true"})
events = call("GET", f"offset={first.headers['Stream-Next-Offset']}&live=sse").read()
got = first.read() + events.split(b"data:")[1].split(b"\n")[0].strip()
back = early + call("GET", f"offset={json.loads(control)['streamNextOffset']}").read()
judge(got == back == TEXT, f"For {TEXT!r}, a change to events gave {got!r}, and one from events {back!r}.")
