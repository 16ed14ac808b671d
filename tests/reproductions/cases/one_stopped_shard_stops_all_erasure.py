"""One shard has no majority. What is deleted in a whole shard, whose three nodes are all up, then stays in the files past `erase_within`.

docs/guarantees.md 14: what was deleted leaves the data folders within `erase_within`. With CONTROL=1 only one node is down.
"""

import os
import time

from operator_steps import founded_by_init
from searching import files_with
from verdict import judge, require

cluster = founded_by_init(5, shards=5)
cluster.cli("cluster", "set", "--erase-within", "10s", check=True)
name = next(
    f"c{it}" for it in range(99) if "on nodes 1, 2, 3" in cluster.cli("channel", "inspect", f"c{it}").stdout
)
cluster.kill(*([4] if os.environ.get("CONTROL") == "1" else [4, 5]))
time.sleep(12)
cluster.cli("send", name, "a-secret-of-alice", check=True)


def files() -> list[str]:
    return files_with("a-secret-of-alice", *map(cluster.disk, cluster.ids))


require(files(), "The search does not find a stored message.")
cluster.cli("channel", "delete", name, "--force", check=True)
began = time.time()
while (left := files()) and time.time() < began + 40:
    time.sleep(2)
cluster.show_status()
judge(not left, f"{time.time() - began:.0f} s after the deletion, these files have the message: {left}.")
