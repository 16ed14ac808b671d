"""In an outage a user of `useRunnelChat` answers a request for approval with a message, and reloads. The message waits behind it.

A5: "A new message ends a waiting turn." CONTROL=1 ends the outage without a reload.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "a_reload_queues_a_message_behind_the_approval_that_it_ends.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require(len(seen["statuses"]) == 2, "The message has no turn.")
judge(seen["statuses"] == ["stopped", "completed"], f"After 10 s the turns are {seen['statuses']}.")
