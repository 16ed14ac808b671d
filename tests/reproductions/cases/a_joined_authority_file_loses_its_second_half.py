"""Of two authorities' files that are joined with `cat`, the second is silently ignored if it has a byte-order mark, or if the first
has no last newline. Each file works by itself.

With CONTROL=1 both are clean. The promise: a file as people really save it works like a clean one, or is refused with its cause.
"""

import os
from pathlib import Path

from cluster import Cluster
from verdict import judge

cluster = Cluster(1, shards=1, secure=True)
cluster.cli("certs", "create", "host", "--dir", "other", check=True)
first, second = (Path(folder, "ca.pem").read_bytes() for folder in ("other", f"{cluster.root}/certs"))
joined = {"mark": first + "\ufeff".encode() + second, "no newline": first.rstrip() + second}
misread = {}
for name, contents in joined.items():
    Path("both.pem").write_bytes(first + second if os.environ.get("CONTROL") else contents)
    sent = cluster.cli("send", "chat", "hello", "--tls-ca", "both.pem", "--deadline", "3s")
    if sent.returncode and "both.pem" not in sent.stderr:
        misread[name] = sent.stderr.strip()
judge(not misread, f"Taken, but without the second authority: {misread}")
