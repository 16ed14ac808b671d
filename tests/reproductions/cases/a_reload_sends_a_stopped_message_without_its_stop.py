"""In an outage a user of `useRunnelChat` sends a message, stops it and reloads. The message is sent, and the stop is dropped.

A4: "`stop` works on any server". The option `storage` "keeps messages, replies and stops through a reload".
CONTROL=1 ends the outage without a reload.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "a_reload_sends_a_stopped_message_without_its_stop.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require("status" in seen, "The message has no turn.")
judge(
    seen["refunds"] == 0, f"The stopped message's turn is {seen['status']}, with {seen['refunds']} refunds."
)
