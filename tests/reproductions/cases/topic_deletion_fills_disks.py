"""Three nodes have 96 shards, large topics and almost no room. One topic is deleted, and every shard must log that."""
import contextlib, os, shutil, time
from concurrent.futures import ThreadPoolExecutor
from cluster import Cluster
from verdict import judge, require, say

SHARDS, TOPICS, FREE = (int(os.environ.get(*it)) for it in [("SHARDS", 96), ("TOPICS", 200), ("FREE_MIB", 64)])
cluster = Cluster(3, shards=SHARDS, disk_mib=1024)


def create(number):
    groups = [word for group in range(32) for word in ["-g", f"{group:060}"]]
    while "exists" not in (result := cluster.cli("topic", "create", f"t{number}", *groups)).stderr and result.returncode:
        time.sleep(1)


def free(node):
    """What is free, with the node's reserve."""
    reserve = f"{cluster.data(node)}/reserve"
    return shutil.disk_usage(cluster.disk(node)).free + (os.stat(reserve).st_blocks * 512 if os.path.exists(reserve) else 0)


def leave_little(node):
    """Another program takes the room, and with it the reserve, as it does when the node has had to release that."""
    with open(f"{cluster.disk(node)}/filler", "ab") as filler, contextlib.suppress(OSError):
        if os.path.exists(reserve := f"{cluster.data(node)}/reserve"):
            os.remove(reserve)
        if (excess := free(node) - (FREE << 20)) > 0:
            os.posix_fallocate(filler.fileno(), filler.tell(), excess)


with ThreadPoolExecutor(50) as pool:
    list(pool.map(create, range(TOPICS)))
time.sleep(25)
for _ in range(30):
    for node in cluster.ids:
        leave_little(node)
    time.sleep(0.5)
say("MiB free:", [free(node) >> 20 for node in cluster.ids])
require(not any("writes wait" in cluster.log(node, 1000) for node in cluster.ids), "A disk was full before the deletion.")

with ThreadPoolExecutor() as pool:
    began, least = time.time(), FREE << 20
    deletion = pool.submit(lambda: (cluster.cli("topic", "delete", "t0", "--yes", "--deadline", "60s"), time.time() - began))
    while not deletion.done() or time.time() < began + 20:
        least = min(least, *map(free, cluster.ids))
        time.sleep(0.02)
result, took = deletion.result()
full = [node for node in cluster.ids if "writes wait" in cluster.log(node, 1000)]
say("MiB free:", [free(node) >> 20 for node in cluster.ids], result.stderr)
judge(not result.returncode and not full, f"The deletion ended with status {result.returncode} after {took:.0f} s. "
                                          f"At least {least >> 20} MiB stayed free, and {len(full)} nodes ran out of space.")
