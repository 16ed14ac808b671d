"""A channel has expired, and an erasure names it. The erasure's own backup has it all the same, and a restore serves its messages.

The promises (docs/operate/backups.md): a backup is of one moment, and naming a channel in `cluster erase --archive` keeps it out of restores.
By guarantee 8 the channel had expired over 10 s before the command began.
The trigger: nobody has used the channel's shard since. A quiet shard logs the time after 1, 2, 4 ... 3600 s, and a backup goes by the last entry.
With CONTROL=1 another channel of that shard gets a message just before the erasure.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import back_up, founded_by_init
from verdict import judge, require, say

IDLE_SECONDS = 100

cluster = founded_by_init(3, shards=1)
archive = f"{cluster.root}/archive"
cluster.cli("topic", "create", "chat", "--idle", f"{IDLE_SECONDS}s", check=True)
back_up(cluster)
cluster.cli("send", "alice/42", "my diagnosis", "--topic", "chat", check=True)
cluster.cli("consume", "alice/42", "--topic", "chat", "-n", 1, check=True)
time.sleep(IDLE_SECONDS + 12)
if os.environ.get("CONTROL"):
    cluster.cli("send", "bob/1", "hello", "--topic", "chat", check=True)

erased = cluster.cli("cluster", "erase", "--archive", archive, "--prefix", "alice/", check=True)
say(erased.stderr + erased.stdout)
live = cluster.cli("read", "alice/42", "--topic", "chat")
require("NO_SUCH_CHANNEL" in live.stderr, f"The channel has not expired: {live.stdout}")

copy = Cluster(1, start=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
restored = copy.cli(
    "restore", "--from", archive, "--as-copy", "--address", addr(9), "--data", copy.data(1), check=True
)
say(restored.stderr)
copy.found()
read = copy.cli("read", "alice/42", "--topic", "chat")
judge(
    "my diagnosis" not in read.stdout,
    f"After the erasure, a restore of the newest backup answers: {read.stdout}{read.stderr}",
)
