"""A turn waits 15 s for an approval. The page's next message gets 429 with Retry-After: 20, and the user stops that one and presses Approve.

docs/build/turns-agents.md: `wait` "gives the reply, or `None` after the timeout". The servers are up, and the reply's route has no limit.
"""

# CONTROL=1 leaves the stop out.
import os

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge

cluster = Cluster(3, shards=1)
seen = next_report(
    start_script(
        "a_reply_waits_behind_the_stop_of_a_held_up_message.mjs",
        cluster.servers,
        os.environ.get("CONTROL", ""),
    )
)
judge(
    seen["text"] == "refunded",
    f"The reply ended with {seen['outcome']!r} {seen['seconds']:.1f} s after the click, and the turn says {seen['text']!r}.",
)
