"""A page has a conversation open. Its connection breaks, as in a deploy, and the conversation is trimmed before it has reconnected.

docs/build/turns-history.md: "Trimmed turns leave every read". docs/build/turns.md: every device sees the same. So the page must drop them too.
"""

# CONTROL=1 keeps the connection.
import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require

cluster = Cluster(3, shards=1)
report = next_report(
    start_script("a_page_keeps_trimmed_turns.mjs", cluster.servers, os.environ.get("CONTROL", ""))
)
require(
    report["stored"] == ["three", "four"] and report["shown"][-1] == "four",
    f"The trim or the reconnect did not happen: {report}",
)
judge(
    report["shown"] == report["stored"],
    f"The conversation has {report['stored']}, and the connected page shows {report['shown']}.",
)
