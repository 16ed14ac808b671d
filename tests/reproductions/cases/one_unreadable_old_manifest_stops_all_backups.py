"""The oldest backup's manifest can't be read. No backup can be taken any more, not even with --full, and the intact newest one can't be verified.

Here the file's mode refuses it, as after one backup under another user. With CONTROL=1 it stays readable.
"""

import os
import subprocess

from cluster import BIN, Cluster
from operator_steps import back_up
from verdict import judge, say

cluster = Cluster(1, shards=1)
archive, names = f"{cluster.root}/archive", []
for number in range(3):
    cluster.cli("send", f"chat{number}", "hello", check=True)
    names.append(back_up(cluster))
if os.environ.get("CONTROL") != "1":
    os.chmod(f"{archive}/backups/{names[0]}/manifest", 0)


def status(*words: str) -> int:
    without_privileges = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    result = subprocess.run(
        [*without_privileges, BIN, *words],
        capture_output=True,
        text=True,
        env=os.environ | {"RUNNEL_SERVERS": cluster.servers},
    )
    say(words[:2], result.stderr.strip()[-200:])
    return result.returncode


statuses = {
    "backup": status("backup", "--to", archive),
    "--full": status("backup", "--to", archive, "--full"),
    "verify": status("backup", "verify", archive),
}
restored = status(
    "restore", "--as-copy", "--accept-data-loss", "--from", archive, "--data", f"{cluster.root}/copy"
)
judge(
    not any(statuses.values()), f"The statuses are {statuses}. A restore of the newest ends with {restored}."
)
