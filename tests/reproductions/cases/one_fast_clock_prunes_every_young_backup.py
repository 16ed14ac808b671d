"""The machine that backs up folders and prunes has a clock that is a month ahead. `--keep-within 14d` removes backups that are seconds old.

The promise (docs/operate/backups.md): --keep-within counts back from the newest backup, and no one wrong clock deletes anything.
The trigger: the newest backup is of folders, so it is dated by the command's clock, and not by the nodes'.
With CONTROL=1 the same machine takes an online backup.
"""

import os
import signal

from cluster import Knob, shim
from operator_steps import back_up, founded_by_init
from verdict import judge, say

cluster = founded_by_init(3, shards=3)
archive = f"{cluster.root}/archive"
young = []
for n in range(3):
    cluster.cli("send", "chat", f"message {n}", check=True)
    young.append(back_up(cluster))
cluster.cli("send", "chat", "the last message", check=True)

clock = Knob()
clock.set(30 * 86_400)
cluster.access = shim(SHIM_CLOCK=clock)
if os.environ.get("CONTROL"):
    back_up(cluster)
else:
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    back_up(cluster, *map(cluster.data, cluster.ids))
pruned = cluster.cli("backup", "prune", archive, "--keep-within", "14d")
say(pruned.stdout + pruned.stderr)
listed = cluster.cli("backup", "list", archive, check=True).stdout
kept = sum(name in listed for name in young)
judge(kept == len(young), f"{kept} of the {len(young)} backups of the last minute are left.")
