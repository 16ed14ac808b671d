"""The topic `streams` has a quota of 4 KiB a second. A model gives 420 kB in 4 s, in chunks of 20 kB at most.

docs/build/adapters.md: the writer "waits out a quota or any other transient refusal, until the stream expires". So both of its readers
must get the whole answer.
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
    "--quota-bytes-per-second",
    "1MiB" if os.environ.get("CONTROL") else "4KiB",
    check=True,
)
token = sh(f"cd {cluster.root} && '{BIN}' token create server --send --consume --topic streams").strip()
script = start_script(
    "a_byte_quota_cuts_a_resumable_stream.mjs",
    cluster.servers,
    env=os.environ | cluster.access | {"RUNNEL_TOKEN": token},
)
outcomes = next_report(script)
judge(outcomes == 2 * ["83800 words"], f"Of 83800 words, the caller and a second reader got: {outcomes}.")
