"""With the AI SDK and `smoothStream`, a tool gives an instance of a class. A kill soon after it has ended fails the turn.

A1: "Answers outlast a reload and their server's death." The tool's `toModelOutput` calls a method of the instance.
CONTROL=1 kills no server.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "a_kill_fails_a_smoothed_turn_whose_tool_gives_an_object.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require(seen["attempt"] == 2 or os.environ.get("CONTROL"), "No server has taken over.")
judge(seen["end"] == "receipt-4711", f"The turn is {seen['status']}, with the errors {seen['errors']}.")
