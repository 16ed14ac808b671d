"""The machines that a restore has replaced come back, and their timer backs them up to the same archive. The next restore takes that backup.

The restored cluster has other addresses and is down meanwhile, so the two never meet. The archive's plan says that the old cluster was replaced, yet its backup ends
with 0. A prune then removes the restored cluster's only backup. With CONTROL=1 the old machines take no backup.
The promises: an earlier machine "is refused or told what has happened", and "never displaces the restored data" (docs/guarantees.md, 15).
"""

import os

from cluster import Cluster, addr
from operator_steps import back_up, restore
from verdict import judge, say

old = Cluster(3, shards=4)
archive = f"{old.root}/archive"
old.cli("send", "order", "placed", check=True)
back_up(old)
old.kill(*old.ids)

say("The cluster is restored on other machines, takes a message, and is backed up.")
new = Cluster(3, listen=lambda node: addr(node + 20), advertise=lambda node: addr(node + 20), start=False)
os.symlink(archive, f"{new.root}/archive")
restore(new)
new.found()
new.cli("send", "order", "paid", check=True)
back_up(new)
# A restored cluster that runs calls the old machines, which then stop.
new.kill(*new.ids)

say("The old machines have power again.")
old.found()
if not os.environ.get("CONTROL"):
    taken = old.cli("backup", "--to", archive)
    say(f"Their backup ends with {taken.returncode}.", taken.stderr)
say(old.cli("backup", "list", archive).stdout, old.cli("backup", "prune", archive, "--keep-last", "1").stdout)
old.kill(*old.ids)

restore(new)
new.found()
messages = [line.split()[-1] for line in new.cli("read", "order", check=True).stdout.splitlines()]
judge(
    messages == ["placed", "paid"],
    f"The restored cluster was backed up with 'placed' and 'paid'. A restore from its archive gives {messages}.",
)
