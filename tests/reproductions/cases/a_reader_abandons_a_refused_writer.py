"""A quota delays a resumable stream's writer for 24 s. A server whose token has another subject reads the stream.

docs/build/adapters.md: the writer "waits out a quota or any other transient refusal, until the stream expires".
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
    "8MiB" if os.environ.get("CONTROL") else "8KiB",
    check=True,
)
writer, reader = (
    sh(f"cd {cluster.root} && '{BIN}' token create {name} --send --consume --topic streams").strip()
    for name in ("web-1", "web-2")
)
env = os.environ | cluster.access | {"RUNNEL_TOKEN": writer, "READER": reader}
outcomes = next_report(start_script("a_reader_abandons_a_refused_writer.mjs", cluster.servers, env=env))
judge(outcomes == 2 * ["200 words"], f"Of 200 words, the caller and a second reader got: {outcomes}.")
