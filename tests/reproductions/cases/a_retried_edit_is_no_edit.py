"""A user edits a message while the page's servers are out of reach. The page tries again as docs/build/turns.md and the tutorial's page do.

docs/build/turns.md: "If it throws `UnknownOutcome` ... Send it again with `chat.send(content, error.id)`", and a failed pending message
"stays until `send(content, id)`". docs/build/turns-history.md: after an edit, a handler's `history` "has only its own branch".
"""

# CONTROL=1 ends the outage before the module has given up, so that it repeats the edit by itself.
import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge

cluster = Cluster(3, shards=1)
report = next_report(
    start_script("a_retried_edit_is_no_edit.mjs", cluster.servers, os.environ.get("CONTROL", ""))
)
judge(
    report["history"] == ["Hello"],
    f"The handler of the edit was given {report['history']}, and the page's branch is {report['branch']}.",
)
