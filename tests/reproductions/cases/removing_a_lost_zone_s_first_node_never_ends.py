"""A zone's two nodes are lost and replaced, with healing off. `node remove` of the first, which status advises, never ends.

With CONTROL=1 only one is lost. The promise (docs/reference/cli.md): `remove` works on a node that is down, too.
It may instead end by saying what to do first, and must then work.
"""

import os
import subprocess
import time

from cluster import BIN
from operator_steps import founded_by_init
from verdict import judge

cluster = founded_by_init(4, shards=6, zone=lambda node: "abcaaa"[node - 1])
cluster.cli("cluster", "set", "--heal-after", "never", check=True)
cluster.kill(*([1] if os.environ.get("CONTROL") else [1, 4]))
for node in (5, 6):
    cluster.start(node, join=True)
time.sleep(5)
command = ["timeout", "60", BIN, "node", "remove", "1", "--servers", cluster.servers]
removed = subprocess.run(command, capture_output=True, text=True, check=False)
if removed.returncode == 1 and "`runnel node remove 4` first" in removed.stderr:
    subprocess.run([*command[:5], "4", *command[6:]], check=False)
    removed = subprocess.run(command, capture_output=True, text=True, check=False)
cluster.show_status()
judge(
    removed.returncode == 0,
    f"The command ended with {removed.returncode}. It last said: {removed.stderr.splitlines()[-1:]}",
)
