"""`runnel cluster split` ends with status 3 and "refused" after it has ordered the split, which then happens and can't be undone.

docs/reference/cli.md: status 3 means that "the call certainly had no effect". With CONTROL=1 the control group keeps its majority.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from operator_steps import founded_by_init
from verdict import judge, require

cluster = founded_by_init(5, shards=5)
control, *shards = cluster.status()["shards"]
outsiders = set(cluster.ids) - set(control["nodes"])
shard = next(it["shard"] for it in shards if outsiders <= set(it["nodes"]))
cluster.kill(*outsiders)
time.sleep(12)
command = ThreadPoolExecutor().submit(cluster.cli, "cluster", "split", shard, "--json")
time.sleep(3)
if os.environ.get("CONTROL") != "1":
    cluster.kill(*control["nodes"][:2])
result = command.result()
for node in cluster.down():
    cluster.start(node)
require(cluster.comes_to_rest(), "The cluster did not come back.")
has_split = len(cluster.status()["shards"]) - 1 > len(shards)
judge(
    not (has_split and result.returncode == 3),
    f"Status {result.returncode}, {result.stdout}. The shard has split: {has_split}.",
)
