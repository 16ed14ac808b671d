"""A TypeScript task awaits a helper that streams sends and returns their promises. It loops over them, catches the first refusal, and sends again.

The manual says that awaiting the first refused send, "as a loop over them does", frees the channel. No callback or second task is involved. CONTROL=1 inlines the helper.
"""

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require

report = next_report(
    start_script("a_helper_s_refused_sends_block_its_caller.mjs", Cluster(3, shards=3).servers)
)
require(report["first"] == "MESSAGE_TOO_LARGE", "No send was refused.")
judge(
    set(report["again"]) == {"ok"}, f"New sends at once, 1 s and 4 s after the look gave {report['again']}."
)
