"""The host of one of six busy nodes takes 30% of its cores. Every node serves and has caught up, and status says "healthy".

The promise: `cluster wait`, which each step of a rolling upgrade awaits, ends once any one node could be stopped.
With CONTROL=1 nothing is stolen.
"""

import os
import time

from stolen import Hosts
from verdict import judge, require

hosts = Hosts()
load = hosts.load(int(os.environ.get("RATE", "200000")))
time.sleep(10)
require(hosts.cluster.comes_to_rest(40), "The load alone keeps the cluster from rest.")
hosts.steal[1] = 0 if os.environ.get("CONTROL") else 0.3
time.sleep(8)
result = hosts.cluster.cli("cluster", "wait", "--timeout", os.environ.get("PATIENCE", "45s"))
hosts.cluster.show_status()
require(load.poll() is None, "The load has ended.")
judge(not result.returncode, f"`cluster wait` said: {(result.stdout or result.stderr).splitlines()[-1]}")
