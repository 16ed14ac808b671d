"""Node 1 has no --join, and nodes 2 and 3 name it. `cluster init` makes it one of three, and it then exits and refuses its own folder.

a6452b6b refuses the command with status 3 and changes nothing. With CONTROL=1 node 1 has --join too.
"""

import os
import subprocess
import time

from cluster import BIN, addr
from verdict import judge, say


def serve(node):
    join = ["--join", addr(1)] if node > 1 or os.environ.get("CONTROL") else []
    return subprocess.Popen(
        [BIN, "serve", "--listen", addr(node), "--data", f"d{node}", *join], stderr=open(f"log{node}", "a")
    )


nodes = [serve(node) for node in (1, 2, 3)]
time.sleep(2)
init = subprocess.run(
    [BIN, "cluster", "init", "--servers", ",".join(map(addr, (1, 2, 3)))], capture_output=True, text=True
)
say(init.returncode, init.stdout, init.stderr)
time.sleep(2)
for node in (1, 2):
    say(open(f"log{node}").readlines()[-1:])
statuses = [it.poll() for it in nodes]
judge(
    init.returncode in (0, 3) and statuses == [None] * 3,
    f"`cluster init` ended with {init.returncode}, and the nodes with {statuses}.",
)
