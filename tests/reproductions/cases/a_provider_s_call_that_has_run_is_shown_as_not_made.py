"""With the AI SDK, a provider runs a hosted tool and streams its result. After a stop the page says "The call was not made."

docs/build/turns-ai-sdk.md: "Pages and later prompts are told of a call that was cut short and may have had its effect."
The stop comes in the text that follows the result. CONTROL=1 lets the response end.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "a_provider_s_call_that_has_run_is_shown_as_not_made.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require("state" in seen, "The page has no call.")
judge(
    seen["isKnown"] and (seen["state"] == "output-available" or seen["hasCutCall"]),
    f"The page has {seen['state']} ({seen.get('errorText')}), and the next prompt {'has' if seen['isKnown'] else 'lacks'} the call.",
)
