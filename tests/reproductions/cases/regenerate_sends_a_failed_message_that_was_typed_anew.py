"""In `useRunnelChat` a message fails and the user goes on. After a regeneration it is last, so the next Regenerate sends it.

docs/build/turns-ai-sdk.md: `regenerate` begins a new branch, and only `regenerate({ messageId })` sends a failed message again.
Journal 4738: it "stays in its place". CONTROL=1 lets the first message through.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "regenerate_sends_a_failed_message_that_was_typed_anew.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require(seen["stored"][-3] == "No, order 8", "The second message was not stored.")
judge(
    seen["stored"][-1] == "No, order 8" and seen["told"] == "Re No, order 8",
    f"The page showed {seen['shown']}, `onFinish` got {seen['told']!r}, and the turns are {seen['stored']}.",
)
