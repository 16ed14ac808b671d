"""All six nodes of a busy cluster lose the same share of their cores to their hosts, from the same moment, for 3 s at a time.

The promise: trouble that all nodes share moves no leader. With CONTROL=1 nothing is stolen.
"""

import os
import time

from stolen import Hosts
from verdict import judge, require, say

SHARE = 0.0 if os.environ.get("CONTROL") else float(os.environ.get("SHARE", "0.6"))
hosts = Hosts()
load = hosts.load(int(os.environ.get("RATE", "240000")))
time.sleep(12)
before, earlier = hosts.leaders(), len(hosts.handovers())
say("Leaders:", sorted(before.items()), "Short of CPU so far:", hosts.handovers())
fewest = min(before.values())
for _ in range(4):
    for share in SHARE, 0.0:
        hosts.steal = dict.fromkeys(hosts.steal, share)
        time.sleep(3.1)
        leaders = hosts.leaders()
        fewest = min(fewest, *(leaders[node] for node in before))
        say(f"After a steal of {share}:", sorted(leaders.items()), "Short of CPU:", hosts.handovers())
require(load.poll() is None, "The load has ended.")
times = len(hosts.handovers()) - earlier
judge(not times, f"Nodes said {times} times that they hand their shards over, and one led only {fewest}.")
