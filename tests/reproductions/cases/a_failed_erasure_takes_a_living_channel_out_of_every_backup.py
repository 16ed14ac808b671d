"""`cluster erase --archive` names a channel that lives on, and fails at its backup's manifest. No backup has that channel any more.

The promise (docs/operate/backups.md): "You can also name a channel that lives on... Only backups from the erasure on then have it."
The trigger: the bucket refuses the manifest, or the command dies just then. With CONTROL=1 it does not.
"""

import os

from cluster import Cluster, addr
from s3 import Bucket
from verdict import judge, require, say

bucket, archive = Bucket(), "s3://bucket/archive"
cluster = Cluster(3, shards=3)
cluster.cli("send", "alice/42", "still wanted", check=True)
backup = cluster.cli("backup", "--to", archive, check=True).stdout.split()[1]
if not os.environ.get("CONTROL"):
    bucket.interfere = lambda it: (
        it.command == "PUT" and it.key.endswith("/manifest") and it.answer(403, b"<Error/>")
    )
erased = cluster.cli("cluster", "erase", "--archive", archive, "--channel", "alice/42")
say(erased.returncode, erased.stderr)
require(bool(erased.returncode) != bool(os.environ.get("CONTROL")), "The erasure did not end as planned.")
bucket.interfere = lambda it: False
say(cluster.cli("backup", "list", archive).stdout, cluster.cli("backup", "verify", archive).stdout)

copy = Cluster(1, start=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
# Without --backup, the refusal advises that flag.
choice = ["--backup", backup] if erased.returncode else []
restored = copy.cli(
    "restore", "--from", archive, *choice, "--as-copy", "--address", addr(9), "--data", copy.data(1)
)
say(restored.stderr)
if restored.returncode:
    judge(True, "The restore has been refused.")
copy.found()
read = copy.cli("read", "alice/42")
judge(
    "still wanted" in read.stdout,
    f"A restore of the newest complete backup answers: {read.stdout}{read.stderr}",
)
