"""A handler yields a `tool_call` and makes it in a step. After a stop in that step `useRunnelChat` says "The call was not made."

Issue 79: "A call that may have had its effect is never hidden from the next model or from the page."
CONTROL=1 names the step as the AI SDK's adapter would.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "a_handler_s_own_cut_call_is_shown_as_not_made.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require(seen["refunds"] == 1, "The step has not begun.")
judge("not made" not in seen["text"], f"The page says {seen['text']!r}, and the steps are {seen['steps']}.")
