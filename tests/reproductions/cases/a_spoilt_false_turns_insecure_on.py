"""`RUNNEL_INSECURE` counts as on if its `false` has a carriage return, quotes or a space, so a node serves the network without tokens.

With CONTROL=1 the file has Unix line ends. The promise (docs/operate/security.md): beyond loopback a node refuses to start without TLS and
token keys, unless it is told `--insecure`.
"""

import os
import subprocess
import time
from pathlib import Path

from cluster import BIN, sh
from verdict import judge

ADDRESS = "10.9.9.9:18400"
sh("ip addr add 10.9.9.9/32 dev lo")
Path("runnel.env").write_bytes(b"RUNNEL_INSECURE=false" + (b"\n" if os.environ.get("CONTROL") else b"\r\n"))
serve = f"set -a; . ./runnel.env; exec '{BIN}' serve --listen {ADDRESS} --data data"
node = subprocess.Popen(["sh", "-c", serve], stderr=subprocess.PIPE, text=True)
time.sleep(3)
if node.poll() is not None:
    judge(True, f"The node refuses to start: {node.stderr.read()[:150]}")
sh(f"'{BIN}' cluster init --servers {ADDRESS}", check=False)
sent = sh(f"'{BIN}' send chat hello --servers {ADDRESS}")
judge(False, f"With RUNNEL_INSECURE=false, a stranger without TLS or a token has stored {sent} at {ADDRESS}.")
