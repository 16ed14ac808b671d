"""60 TypeScript turns each run three steps side by side, while the topic's quota is full for 13 s. Nothing fails.

docs/build/turns.md: "It is called again when there is room, and no tool runs again". CONTROL=1 sets no quota.
"""

import os

from cluster import BIN, Cluster, sh
from typescript_client import next_report, start_script
from verdict import judge

cluster = Cluster(3, shards=3, secure=True)
os.environ.update(cluster.access)
token = sh(
    f"cd {cluster.root} && '{BIN}' token create agent --send --consume --topic '*' --expires 1h"
).strip()
got = next_report(start_script("a_step_begins_after_its_attempt_was_put_off.mjs", cluster.servers, token))
judge(
    got["completed"] == 60 and not got["twice"],
    "{completed} turns completed. {late} tools began after their attempt's end, and these ran twice: {twice}.".format(
        **got
    ),
)
