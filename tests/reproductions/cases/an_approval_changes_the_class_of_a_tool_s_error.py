"""With the AI SDK, `stopWhen` looks at the class of a tool's error. After an approval the turn completes without the approved call.

docs/build/turns-ai-sdk.md: `run` "takes the options of `streamText`". Issue 79: "A replay changes no earlier outcome."
CONTROL=1 has the refund need no approval.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "an_approval_changes_the_class_of_a_tool_s_error.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require(seen["isApproved"] or os.environ.get("CONTROL"), "Nobody was asked.")
judge(
    seen["refunds"] == 1,
    f"The turn is {seen['status']}, with {seen['refunds']} refunds and the parts {seen['parts']}.",
)
