"""With the AI SDK, a response's text ends with a full stop. Later turns' prompts lack the next response's reasoning.

docs/build/turns-ai-sdk.md: `messages` is "the turn's branch as the SDK's own messages, with reasoning and providers' metadata".
CONTROL=1 puts a space after the full stop.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "a_full_stop_drops_the_next_response_s_reasoning.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require(len(seen["alone"]) == 3, "The SDK alone does not send all reasoning.")
judge(
    seen["thoughts"] == seen["alone"],
    f"The next prompt has {seen['thoughts']}, and the SDK's {seen['alone']}.",
)
