"""A channel is suspended for ever in two backups, and was resumed in between. A salvage loses the second suspension, so it expires.

docs/operate/backups.md: no restore leaves out a channel that was lost by a salvage. In the second backup it is suspended, and can't expire.
With CONTROL=1 it is not suspended in the first backup.
"""

import os
import time

from cluster import Cluster
from operator_steps import back_up, restore, salvage
from verdict import judge, require


def main() -> None:
    cluster = Cluster(3, shards=1)

    def run(*words: str) -> None:
        cluster.cli(*words, "--topic", "kept", check=True)

    cluster.cli("topic", "create", "kept", "--idle", "12s", "--history", "never", check=True)
    run("send", "case", "EVIDENCE")
    run("consume", "case", "-n", "1")
    if os.environ.get("CONTROL") != "1":
        run("channel", "suspend", "case", "--for", "forever")
    back_up(cluster)
    run("channel", "resume", "case")
    cluster.cli("send", "other", "hello", check=True)
    time.sleep(1.5)
    cluster.kill(1)
    run("channel", "suspend", "case", "--for", "forever")
    second = back_up(cluster)
    cluster.kill(2, 3)
    cluster.start(1)
    time.sleep(4)
    require(salvage(cluster, 2, 3).returncode == 0, "The salvage failed.")
    time.sleep(20)
    require("EVIDENCE" not in cluster.cli("read", "case", "--topic", "kept").stdout, "It has not expired.")
    back_up(cluster)
    restore(cluster, "--backup", second)
    cluster.found()
    read = cluster.cli("read", "case", "--topic", "kept")
    judge("EVIDENCE" in read.stdout, f"After a restore of the second backup: {read.stdout}{read.stderr}")


main()
