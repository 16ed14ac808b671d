"""One of five nodes is down, with healing off. `node remove` of another neither ends nor says which node holds it up.

Like `removing-a-lost-zone-s-first-node-never-ends`, it may end by saying what to do first. With CONTROL=1 no node is down.
"""

import os
import subprocess
import time

from cluster import BIN
from operator_steps import founded_by_init
from verdict import judge

cluster = founded_by_init(5, shards=12)
cluster.cli("cluster", "set", "--heal-after", "never", check=True)
cluster.allow_exit(4, 5, "removed")
if not os.environ.get("CONTROL"):
    cluster.kill(2)
    time.sleep(15)
command = ["timeout", "75", BIN, "node", "remove", "4", "--servers", cluster.servers]
removed = subprocess.run(command, capture_output=True, text=True, check=False)
print(cluster.cli("cluster", "status").stdout)
judge(
    removed.returncode == 0 or "node 2" in removed.stderr.lower(),
    f"The command ended with {removed.returncode}. It last said: {removed.stderr.splitlines()[-1:]}",
)
