"""A is restored as B, which is backed up to an archive of its own, and B as C. A's machines come back, and serve for good.

The promise (guarantee 15, and the plan's own words): the restored nodes call the named cluster "and any that it was calling".
The trigger: B's backups go to another archive than the one that it was restored from. With CONTROL=1 they go to the same.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import back_up, founded_by_init, restore
from verdict import judge


def restored(offset: int, archive: str) -> Cluster:
    def address(node: int) -> str:
        return addr(node + offset)

    cluster = Cluster(3, shards=3, start=False, inits=False, listen=address, advertise=address)
    os.symlink(archive, f"{cluster.root}/archive")
    restore(cluster)
    cluster.found()
    return cluster


old = founded_by_init(3, shards=3)
old.cli("send", "chat", "before", check=True)
back_up(old)
old.kill(*old.ids)
second = restored(20, f"{old.root}/archive")
name = "archive" if os.environ.get("CONTROL") else "own-archive"
back_up(second, archive=name)
second.kill(*second.ids)
new = restored(40, f"{second.root}/{name}")

for node in old.ids:
    old.allow_exit(node, 5)
    old.start(node)
time.sleep(15)
sent = old.cli("send", "chat", "after", "--deadline", "2s")
stored = new.cli("read", "chat", "--raw", check=True).stdout.split()
judge(
    sent.returncode != 0,
    f"After 15 s, {3 - len(old.down())} of A's nodes run, and a send to them ended with {sent.returncode}. The cluster in service has {stored}.",
)
