"""Of five nodes one is lost and two are emptied. A survivor that is no shard's source has been forgotten by its witnesses."""
import time
from cluster import addr
from operator_steps import empty, founded_by_init, salvage
from verdict import judge, require, say

cluster = founded_by_init(5, shards=2)
require(cluster.comes_to_rest(), "The cluster did not come to rest.")
status = cluster.status()
by_id = {it["node"]: next(node for node in cluster.ids if addr(node) == it["address"]) for it in status["nodes"]}
first, second = ([by_id[node] for node in shard["nodes"]] for shard in status["shards"][1:])
kept, (lost, *emptied) = [node for node in first if node not in second], second
require(len(kept) == 2, f"The shards are on {first} and {second}.")
cluster.kill(*cluster.ids)
for node in emptied:
    empty(cluster, node)
for node in kept + emptied:
    cluster.start(node)
time.sleep(5)
cluster.show_status()
result = salvage(cluster, addr(lost))
say(result.stderr + result.stdout)
cluster.show_status()
judge(result.returncode == 0, f"The salvage ended with status {result.returncode}.")
