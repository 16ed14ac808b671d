"""The release a6452b6b restores a cluster from its first backup. After the upgrade a user is erased.

docs/operate/backups.md: once a cluster "has been restored or salvaged, `cluster erase` is refused without --archive or --ignore-backups".
OLD_RUNNEL names a build of a6452b6b. With CONTROL=1 this build makes the restore.
"""

import os
import signal

import cluster as harness
from cluster import Cluster, addr
from operator_steps import REPLACE, back_up, empty, restore
from verdict import judge, require


def main() -> None:
    present, earlier = harness.BIN, os.environ.get("OLD_RUNNEL", "")
    require(earlier, "Set OLD_RUNNEL.")
    harness.BIN = earlier
    cluster = Cluster(3, shards=1)
    cluster.cli("send", "alice/chat", "SECRET", check=True)
    back_up(cluster)
    cluster.kill(1, 2, 3)
    source, flags = ["--from", f"{cluster.root}/archive"], []
    if os.environ.get("CONTROL") == "1":
        harness.BIN, flags = present, REPLACE
    plan = cluster.cli(
        "restore", "plan", *source, *flags, "--nodes", cluster.servers, check=True
    ).stdout.strip()
    for node in cluster.ids:
        empty(cluster, node)
        cluster.cli(
            "restore",
            *source,
            "--plan",
            plan,
            "--address",
            addr(node),
            "--data",
            cluster.data(node),
            check=True,
        )
    cluster.found()
    cluster.kill(1, 2, 3, sig=signal.SIGTERM)
    harness.BIN = present
    cluster.found()
    cluster.cli("channel", "purge", "alice/", "--force", check=True)
    erased = cluster.cli("cluster", "erase")
    if "has backups" in erased.stderr:
        judge(True, "The erase asked for the archive.")
    require(erased.returncode == 0, erased.stderr)
    restore(cluster)
    cluster.found()
    read = cluster.cli("read", "alice/chat").stdout
    judge("SECRET" not in read, f"The erase ended with 0 and asked for no archive. After a restore: {read}")


main()
