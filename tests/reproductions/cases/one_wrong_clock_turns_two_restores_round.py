"""A cluster is restored from one archive, and then from another. One machine's clock is an hour wrong.

No clock may stop the later restore.
The first restore is of a single node on the fast machine, and the second is of three nodes.
With SLOW=1 the first is of three nodes, and the second of a single node on a slow machine. With CONTROL=1 all clocks are right.
"""

import os
import time

from cluster import Cluster, Knob, addr, shim
from operator_steps import REPLACE, back_up, empty, is_superseded, restore
from verdict import judge, require, say

IS_SLOW, IS_WRONG = os.environ.get("SLOW") == "1", os.environ.get("CONTROL") != "1"
ODD = 3


def restore_single(cluster: Cluster, clock: Knob, archive: str) -> None:
    """Runs the two commands that the page gives for one node, both on the machine with the wrong clock."""
    cluster.kill(ODD)
    empty(cluster, ODD)
    clock.set((-3600 if IS_SLOW else 3600) * IS_WRONG)
    cluster.access = shim(SHIM_CLOCK=clock)
    place = ["--data", cluster.data(ODD), "--address", addr(ODD)]
    cluster.cli("restore", *REPLACE, "--from", f"{cluster.root}/{archive}", *place, check=True)
    cluster.access, founders, cluster.founders = {}, cluster.founders, [ODD]
    cluster.start(ODD)
    cluster.founders = founders
    cluster.cli("send", "chat", "single", "--servers", addr(ODD), "--deadline", "30s", check=True)


def main() -> None:
    clock = Knob()
    cluster = Cluster(3, shards=1, inits=True, env=lambda node: shim(SHIM_CLOCK=clock) if node == ODD else {})
    for node in cluster.ids:
        cluster.allow_exit(node, 5)
        cluster.allow_exit(node, 1)
    for archive in ("local", "offsite"):
        back_up(cluster, archive=archive)
    cluster.kill(1, 2, 3)
    if IS_SLOW:
        restore(cluster, archive="local")
        cluster.found()
        cluster.kill(1, 2, 3)
        time.sleep(2)
        restore_single(cluster, clock, "offsite")
        cluster.start(1)
        later = [ODD]
    else:
        restore_single(cluster, clock, "local")
        time.sleep(15)
        cluster.kill(ODD)
        time.sleep(2)
        restore(cluster, archive="offsite", without=[ODD])
        later = [1, 2]
        for node in later:
            cluster.start(node)
        for node in later:
            cluster.vouch(node)
        cluster.cli("send", "chat", "three", "--servers", addr(1), "--deadline", "30s", check=True)
        time.sleep(20)
        require(not set(later) & set(cluster.down()), "The later restore has not run.")
        cluster.founders = [ODD]
        cluster.start(ODD)
    time.sleep(15)
    for node in cluster.down():
        say(node, cluster.log(node))
    stopped = [node for node in later if is_superseded(cluster.data(node))]
    judge(
        not stopped,
        f"A machine of the earlier restore returned. Superseded nodes of the LATER restore: {stopped}.",
    )


main()
