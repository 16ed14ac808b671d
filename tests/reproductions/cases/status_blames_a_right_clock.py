"""Three of five nodes die, and the other two are paused for 0.6 s. All clocks are right.

Promise 12: status says why a shard waits, and what an operator can do. With CONTROL=1 nothing is paused.
"""

import os
import signal
import time

from cluster import Cluster
from verdict import judge


def main() -> None:
    cluster = Cluster(5, shards=10)
    cluster.kill(3, 4, 5)
    time.sleep(4)
    if os.environ.get("CONTROL") != "1":
        for sig in signal.SIGSTOP, signal.SIGCONT:
            for node in 1, 2:
                cluster.processes[node].send_signal(sig)
            time.sleep(0.6)
    blames: set[str] = set()
    for _ in range(3):
        time.sleep(5)
        lines = cluster.cli("cluster", "status").stdout.splitlines()
        blames |= {line.strip() for line in lines if "clock" in line}
    judge(not blames, f"Status said of clocks: {sorted(blames)}")


main()
