"""`certs drop-old-authority` succeeds and drops nothing if `ca.pem` has Windows' line ends, so a leaked node key keeps every right.

With CONTROL=1 the file keeps its line ends. The promise (docs/operate/security.md): replacing the authority and restarting ends a leaked key.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from cluster import Cluster, ip
from verdict import judge, require, say

cluster = Cluster(3, shards=2, secure=True)
certs, leaked = Path(cluster.root, "certs"), f"{cluster.root}/leaked"
cluster.cli("send", "alice/chat", "a-secret", check=True)
shutil.copytree(certs / ip(1), leaked)
for step in ("new-authority", "renew", "drop-old-authority"):
    if step == "drop-old-authority" and not os.environ.get("CONTROL"):
        (certs / "ca.pem").write_bytes((certs / "ca.pem").read_bytes().replace(b"\n", b"\r\n"))
    say(cluster.cli("certs", step, "--dir", certs, check=True).stdout.splitlines()[-1])
    time.sleep(2)
for node in cluster.ids:
    cluster.kill(node, sig=signal.SIGTERM)
    cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
cluster.access = {}
read = cluster.cli("read", "alice/chat", "--tls", leaked, "--deadline", "3s")
if read.returncode:
    # The holder of the old key can trust whom they like.
    with open(f"{leaked}/ca.pem", "ab") as file:
        file.write((certs / "ca.pem").read_bytes())
    read = cluster.cli("read", "alice/chat", "--tls", leaked, "--deadline", "3s")
trusted = (certs / ip(1) / "ca.pem").read_text().count("BEGIN CERTIFICATE")
judge(
    "a-secret" not in read.stdout,
    f"The nodes trust {trusted} authorities. The old key, without a token, gets: {(read.stdout or read.stderr)[:150]}",
)
