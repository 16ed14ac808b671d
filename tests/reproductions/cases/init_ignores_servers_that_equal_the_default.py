"""Three nodes wait with --join naming the first. `cluster init --servers` names all three, at the usual local ports.

docs/reference/cli.md: "`cluster init` founds a cluster of the nodes at `--servers` and all those that they name." CONTROL=1 lists them in another order.
"""

import os
import subprocess
import time

from cluster import BIN
from verdict import judge

NODES = [f"127.0.0.1:{port}" for port in (7400, 7401, 7402)]
for node in NODES:
    subprocess.Popen(
        [BIN, "serve", "--listen", node, "--data", node[-4:], "--join", NODES[0]], stderr=subprocess.DEVNULL
    )
time.sleep(2)
servers = ",".join(reversed(NODES) if os.environ.get("CONTROL") == "1" else NODES)
result = subprocess.run([BIN, "cluster", "init", "--servers", servers], capture_output=True, text=True)
judge(
    all(node in result.stdout for node in NODES),
    f"It ended with {result.returncode}: {result.stdout} {result.stderr}",
)
