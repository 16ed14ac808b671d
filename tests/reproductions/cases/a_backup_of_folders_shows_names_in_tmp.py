"""A backup of stopped folders writes channels' names to files in $TMPDIR that every user can read, and Ctrl-C leaves them there.

The data folders and the archive are closed to other users, and the archive is encrypted. With CONTROL=1 the command has the umask 077 in place of
the usual 022. The promises: only its owner can read a data folder (docs/internals/storage.md) or an archive (docs/operate/backups.md).
"""

import glob
import os
import signal
import stat
import subprocess

from cluster import BIN, Cluster
from verdict import judge, require, say

cluster = Cluster(3, shards=24)
for n in range(60):
    cluster.cli("send", f"alice@example.com/diagnosis{n}", "hello", check=True)
cluster.kill(*cluster.ids)
tmp, archive = f"{cluster.root}/tmp", f"{cluster.root}/archive"
os.mkdir(tmp)
with open(f"{cluster.root}/key", "w") as key:
    key.write(os.urandom(32).hex())

backup = subprocess.Popen(
    [BIN, "backup", "--to", archive, "--key-file", key.name, *map(cluster.data, cluster.ids)],
    env=os.environ | {"TMPDIR": tmp},
    umask=0o077 if os.environ.get("CONTROL") else 0o022,
)
while backup.poll() is None and not glob.glob(f"{archive}/backups/*"):
    pass
backup.send_signal(signal.SIGINT)
require(backup.wait() != 0, "The backup ended too soon.")


def is_public(path):
    return path == tmp or (os.stat(path).st_mode & stat.S_IROTH and is_public(os.path.dirname(path)))


files = [it for it in glob.glob(f"{tmp}/**", recursive=True) if os.path.isfile(it) and not os.path.islink(it)]
named = [it for it in files if b"alice@example.com" in open(it, "rb").read()]
say("A data folder has the mode", oct(os.stat(cluster.data(1)).st_mode & 0o777))
public = list(filter(is_public, named))
judge(
    not public,
    f"{len(named)} files with channels' names are left in $TMPDIR, and every user can read {len(public)} of them.",
)
