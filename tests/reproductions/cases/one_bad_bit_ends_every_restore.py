"""One bit changes in an archive. Each later backup ends with 0 and is listed as complete, none can be restored, and a prune keeps only those.

The bit is in one message of one channel. No flag restores the other 199 channels, and the cluster had that message intact during each later backup.
With CONTROL=1 no bit changes. The promise (docs/operate/backups.md): a backup "is whole, or says that it is not".
"""

import glob
import os

from cluster import Cluster
from operator_steps import back_up
from verdict import judge, say

cluster = Cluster(3)
archive = f"{cluster.root}/archive"
for n in range(200):
    cluster.cli("send", f"chat{n}", "hello", check=True)
pack = sorted(glob.glob(f"{archive}/backups/{back_up(cluster)}/*.pack"))[0]
if not os.environ.get("CONTROL"):
    with open(pack, "r+b") as file:
        first = file.read(1)[0]
        file.seek(0)
        file.write(bytes([first ^ 1]))

statuses = []
for day in range(3):
    cluster.cli("send", f"day{day}", "hello", check=True)
    statuses.append(cluster.cli("backup", "--to", archive).returncode)
cluster.cli("backup", "prune", archive, "--keep-last", "3", check=True)
listed = [line.split()[:2] for line in cluster.cli("backup", "list", archive, check=True).stdout.splitlines()]
complete, failed = [name for name, state in listed if state == "complete"], []
for name in complete:
    result = cluster.cli(
        "restore",
        "--from",
        archive,
        "--undelete",
        "--backup",
        name,
        "--as-copy",
        "--accept-data-loss",
        "--data",
        f"{cluster.root}/{name}",
    )
    if result.returncode:
        failed.append(name)
        say(result.stderr.splitlines()[-1])
judge(
    not failed,
    f"The later backups ended with {statuses}. {len(complete)} are listed as complete, and {len(failed)} of those can't be restored.",
)
