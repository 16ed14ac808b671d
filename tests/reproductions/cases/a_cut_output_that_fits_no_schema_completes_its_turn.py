"""With the AI SDK, an answer that does not fit `output` completes its turn unless the model's finish reason is "stop".

docs/build/turns-ai-sdk.md: "An answer that does not fit `output` fails its turn." CONTROL=1 has the reason "stop".
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "a_cut_output_that_fits_no_schema_completes_its_turn.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require(seen["alone"] == "AI_NoObjectGeneratedError", "The SDK alone accepts the answer.")
judge(
    seen["status"] == "failed" and not seen["isKept"],
    f"The turn is {seen['status']}. In later prompts: {seen['isKept']}.",
)
