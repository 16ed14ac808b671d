"""`cluster erase --timeout` ends between its backup and the record of its names. All earlier backups are blocked, also after it is run again.

The promises: O37 and O39 (only an erasure without names blocks backups), and the command's own advice, "Run this again".
The trigger: the timeout runs out while a slow archive is written. The case tries longer and longer ones. With CONTROL=1 they are ample.
"""

import json
import os
import subprocess

from cluster import BIN, Knob, shim
from operator_steps import back_up, founded_by_init
from verdict import judge, say

cluster = founded_by_init(3, shards=1)
archive = f"{cluster.root}/archive"
cluster.cli("send", "bob/1", "hello", check=True)
first = back_up(cluster)
slowness = Knob()
slowness.set(100)
words = ["cluster", "erase", "--archive", archive, "--prefix", "alice/"]
for millis in [60_000] if os.environ.get("CONTROL") else range(100, 3_000, 70):
    command = [BIN, *words, "--servers", cluster.servers, "--timeout", f"{millis}ms"]
    erased = subprocess.run(
        command, env=os.environ | shim(SHIM_SYNC=slowness), capture_output=True, text=True, timeout=100
    )
    listed = cluster.cli("backup", "list", archive, "--json", check=True).stdout
    if "has not been told" not in erased.stderr or "blocked" in listed:
        break
say(f"With a timeout of {millis} ms: {erased.stderr}")
cluster.cli(*words, check=True)
states = {
    it["backup"]: it["state"]
    for it in map(
        json.loads, cluster.cli("backup", "list", archive, "--json", check=True).stdout.splitlines()
    )
}
judge(
    states[first] == "complete",
    f"After the erasure has been run again and has succeeded, the first backup is {states[first]}.",
)
