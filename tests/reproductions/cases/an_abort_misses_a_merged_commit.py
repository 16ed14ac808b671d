"""A TypeScript application awaits its last commit with a signal while the cluster is frozen. The abort does not end the call.

The promise (clients/typescript/README.md, Aborting): "Every call takes a `signal`, which ends it as its timeout would". The
trigger is that the application has not awaited its earlier commits, as that page allows, so this one is merged with another.
It then lasts until its own timeout, which here is `Infinity`. With CONTROL=1 there are no earlier commits.
"""

import os
import signal
import subprocess

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge

cluster = Cluster(3, shards=3)
script = start_script(
    "an_abort_misses_a_merged_commit.mjs",
    cluster.servers,
    bool(os.environ.get("CONTROL")),
    stdin=subprocess.PIPE,
)
next_report(script)
for process in cluster.processes.values():
    process.send_signal(signal.SIGSTOP)
print(file=script.stdin, flush=True)
report = next_report(script)
judge(
    "outcome" in report,
    f"The signal was aborted after 0.5 s. After {report['seconds']:.1f} s the commit's outcome was: {report.get('outcome', 'none')}.",
)
