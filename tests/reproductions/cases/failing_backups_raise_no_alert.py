"""After a restore the metric of the last backup's age is 0, so `RunnelBackupOld` never alerts, however long the backups then fail.

The alert's rule takes only ages above 0. The same goes for a cluster whose first backup never works. With CONTROL=1 there is no restore.
The promise (docs/operate/backups.md): `RunnelBackupOld` alerts 26 hours after the last complete backup. The same page has this as a caveat.
"""

import os
import re
import time
import urllib.request

from cluster import HTTP_PORT, Cluster, Knob, ip, shim
from operator_steps import back_up, restore
from verdict import judge, require

clock = Knob()
cluster = Cluster(
    3, shards=4, env=lambda node: shim(SHIM_CLOCK=clock) | {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"}
)
cluster.cli("send", "order", "paid", check=True)
back_up(cluster)
if os.environ.get("CONTROL"):
    cluster.kill(*cluster.ids)
else:
    restore(cluster)
clock.set(30 * 3600)
cluster.found()
time.sleep(2)
pages = [
    urllib.request.urlopen(f"http://{ip(node)}:{HTTP_PORT}/metrics").read().decode() for node in cluster.ids
]
ages = [
    float(age) for page in pages for age in re.findall(r"^runnel_backup_age_seconds\S* (\S+)", page, re.M)
]
require(ages, "No node has the metric.")
judge(
    min([age for age in ages if age > 0], default=0) > 26 * 3600,
    f"30 hours after the last backup, the nodes give its age as {ages}.",
)
