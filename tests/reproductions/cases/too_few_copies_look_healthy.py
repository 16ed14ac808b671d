"""After a salvage, status says healthy and names no shard, although shards have one copy."""
import time
from cluster import addr
from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

cluster = founded_by_init(4, shards=12)
cluster.kill(2, 3)
time.sleep(5)
result = salvage(cluster, addr(2), addr(3))
require(result.returncode == 0, f"The salvage failed: {result.stderr}")
say(result.stdout.strip())
wrong = []
for when in ["at once", "at rest"]:
    status, text = cluster.status(), cluster.cli("cluster", "status").stdout
    print(text)
    fewest = min(len(shard["nodes"]) for shard in status["shards"])
    if fewest < 3 and "is healthy." in text and "SHARD" not in text and "cop" not in text:
        wrong.append(f"{when}, with {fewest} of 3 copies")
    may_stop = cluster.cli("cluster", "wait", "--timeout", "20s").returncode == 0
judge(not wrong, f"Status said healthy and named no shard: {'; '.join(wrong) or 'never'}. "
                 f"`cluster wait` {'ended well' if may_stop else 'did not end'}, with two nodes of which every shard needs both.")
