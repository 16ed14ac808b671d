"""With the AI SDK, a provider marks its call. After a change to one that wants other ids, every later turn fails.

docs/build/turns-ai-sdk.md: a model that refuses the history is asked again "without reasoning and metadata". The call keeps
the first provider's id even then, and 38686322 gave it one that all take. CONTROL=1 leaves the mark out.
"""

import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
script = "a_change_of_provider_fails_every_later_turn.mjs"
seen = next_report(start_script(script, cluster.servers, int(bool(os.environ.get("CONTROL")))))
say(seen)
require(seen["statuses"][0] == "completed", "The first turn has failed.")
judge(set(seen["statuses"]) == {"completed"}, f"The turns are {seen['statuses']}.")
