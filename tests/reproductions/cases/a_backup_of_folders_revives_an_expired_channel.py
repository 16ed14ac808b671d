"""A channel expires in a quiet shard, and the nodes stop later. A restore of their folders serves it, although the nodes themselves do not.

The promises: guarantee 8 (a channel goes once it has been idle), and the changelog: a backup has no channels that had expired.
The trigger: nobody has used the channel's shard since. With CONTROL=1 another channel gets a message just before the stop.
With KILL=1 the nodes are killed.
"""

import os
import signal
import time

from cluster import Cluster, addr
from operator_steps import back_up, founded_by_init
from verdict import judge, require

IDLE_SECONDS = 48

cluster = founded_by_init(3, shards=1)
cluster.cli("topic", "create", "chat", "--no-groups", "--idle", f"{IDLE_SECONDS}s", check=True)
cluster.cli("send", "alice/42", "my diagnosis", "--topic", "chat", check=True)
time.sleep(IDLE_SECONDS + 12)
if os.environ.get("CONTROL"):
    cluster.cli("send", "bob/1", "hello", "--topic", "chat", check=True)
cluster.kill(*cluster.ids, sig=signal.SIGKILL if os.environ.get("KILL") else signal.SIGTERM)
back_up(cluster, *map(cluster.data, cluster.ids))

cluster.found()
live = cluster.cli("read", "alice/42", "--topic", "chat")
require("NO_SUCH_CHANNEL" in live.stderr, f"The channel has not expired: {live.stdout}")
copy = Cluster(1, start=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
copy.cli(
    "restore",
    "--from",
    f"{cluster.root}/archive",
    "--as-copy",
    "--address",
    addr(9),
    "--data",
    copy.data(1),
    check=True,
)
copy.found()
read = copy.cli("read", "alice/42", "--topic", "chat")
judge(
    "my diagnosis" not in read.stdout,
    f"The restarted nodes have no such channel. A restore of their folders answers: {read.stdout}{read.stderr}",
)
