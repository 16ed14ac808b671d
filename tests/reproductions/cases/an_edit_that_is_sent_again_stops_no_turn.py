"""In `useRunnelChat` an edit fails, and the user goes on. "Try again" hides the running answer, which goes on and refunds.

A5: "`regenerate` or an edit begins a branch and stops the turns that it replaces." CONTROL=1 makes the edit only then.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "an_edit_that_is_sent_again_stops_no_turn.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require("Refund" not in seen["shown"], "The edit has replaced nothing.")
judge(seen["refunds"] == 0, f"The replaced turn is {seen['status']}, with {seen['refunds']} refunds.")
