"""A holder commits an event's offset inside a character. A successor that reads plainly never gets that character's start.

docs/guarantees.md, 2: no gaps. The successor must get every byte after the position that the commit's answer names.
That may leave out only a message of which the first holder lacks some bytes. CONTROL=1 cuts the text between two characters.
"""

import json
import os
import urllib.request
from http.client import HTTPResponse

from cluster import HTTP_PORT, Cluster, ip
from verdict import judge

TEXT, CUT = "明日".encode(), 3 if os.environ.get("CONTROL") else 4


def call(method: str, query: str = "", body: bytes | None = None) -> HTTPResponse:
    url = f"http://{ip(1)}:{HTTP_PORT}/v1/topics/default/text?{query}"
    request = urllib.request.Request(url, body, {"Content-Type": "text/plain"}, method=method)
    return urllib.request.urlopen(request)


cluster = Cluster(1, shards=1, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
call("PUT", body=b"a")
call("POST", body=TEXT[:CUT])
with call("GET", "group=default&live=sse") as live:
    early, control = (next(line[5:].strip() for line in live if line.startswith(b"data:")) for _ in range(2))
commit = call("POST", f"call=commit&offset={json.loads(control)['streamNextOffset']}")
call("POST", body=TEXT[CUT:])
late = call("GET", "group=default").read()
covered = int(commit.headers.get("Stream-Committed", "0-2").split("-")[1])
judge(
    (early, covered, late) == (b"a" + TEXT[:3], *((2, TEXT[CUT:]) if CUT == 3 else (1, TEXT))),
    f"A holder got {early!r} and committed {covered} messages, and its successor got {late!r}.",
)
