"""The host of one of six busy nodes takes 60% of its cores throughout, and the others lose nothing.

The promise: it gives up all of its shards while that lasts, and takes them back 13 s after the trouble.
"""

import os
import time

from stolen import Hosts
from verdict import judge, require, say

hosts = Hosts()
load = hosts.load(int(os.environ.get("RATE", "240000")))
time.sleep(12)
led = []
hosts.steal[1] = 0.6
for _ in range(45):
    time.sleep(1)
    led.append(hosts.leaders()[1])
say("The shards that it led, each second:", led, "Short of CPU:", hosts.handovers())
require(load.poll() is None, "The load has ended.")
require(0 in led, "It never gave up its shards.")
later = led[led.index(0) :]
judge(not any(later), f"It led again in {sum(map(bool, later))} of the next {len(later)} seconds.")
