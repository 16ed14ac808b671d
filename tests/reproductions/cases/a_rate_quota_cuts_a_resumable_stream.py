"""The topic `streams` has the quota of docs/operate/quotas.md's first example, 20 messages a second. A model gives 50 words a second.

docs/build/adapters.md: only a writer that "dies or freezes" leaves its readers with `StreamEndedError`, and the adapter "may join several chunks
into one". This one lives, and its refusal says when to try again. So both of its readers must get the whole answer.
"""

# CONTROL=1 sets a quota that the writer does not reach.
import os

from cluster import BIN, Cluster, sh
from typescript_client import next_report, start_script
from verdict import judge

cluster = Cluster(3, shards=1, secure=True)
cluster.cli(
    "topic",
    "set",
    "streams",
    "--quota-messages-per-second",
    10_000 if os.environ.get("CONTROL") else 20,
    check=True,
)
token = sh(f"cd {cluster.root} && '{BIN}' token create server --send --consume --topic streams").strip()
script = start_script(
    "a_rate_quota_cuts_a_resumable_stream.mjs",
    cluster.servers,
    env=os.environ | cluster.access | {"RUNNEL_TOKEN": token},
)
outcomes = next_report(script)
judge(outcomes == 2 * ["200 words"], f"Of 200 words, the caller and a second reader got: {outcomes}.")
