"""An archive in a folder is pruned past an erasure's backup, takes another backup, and then loses what has not been synced.

docs/operate/backups.md: after `cluster erase --archive`, not even --undelete brings a channel back, and a prune may be interrupted.
With CONTROL=1 the archive's folders are synced after the prune.
"""

import os
import subprocess
from pathlib import Path

from cluster import BIN, Cluster, addr
from operator_steps import empty
from verdict import judge, require, say
from volatile_disk import VolatileDisk


def main() -> None:
    cluster = Cluster(1, shards=1)
    disk = VolatileDisk(cluster.disk(9))
    disk.data.mkdir()
    archive = str(disk.data)
    env = os.environ | disk.env({"LD_PRELOAD": ""}) | {"RUNNEL_SERVERS": cluster.servers}

    def run(*words: str) -> str:
        result = subprocess.run([BIN, *words], env=env, capture_output=True, text=True, check=False)
        require(result.returncode == 0, result.stderr)
        return result.stdout

    cluster.cli("send", "alice/chat", "SECRET", check=True)
    # Later backups share the first one's pack for the sake of this, so its folder stays.
    cluster.cli("send", "bob/chat", os.urandom(2_000).hex(), check=True)
    first = run("backup", "--to", archive).split()[1]
    run("channel", "purge", "alice/", "--force")
    run("cluster", "erase", "--prefix", "alice/", "--archive", archive)
    run("backup", "--to", archive)
    say(run("backup", "prune", archive, "--keep-last", "1"))
    if os.environ.get("CONTROL") == "1":
        subprocess.run(["sync", *Path(archive, "backups").iterdir()], env=env, check=True)
    run("backup", "--to", archive)
    disk.lose_unsynced(False)
    say(run("backup", "list", archive))
    run("backup", "verify", archive)

    cluster.kill(1)
    empty(cluster, 1)
    place = ["--data", cluster.data(1), "--address", addr(1)]
    restored = cluster.cli("restore", "--as-copy", "--from", archive, "--backup", first, "--undelete", *place)
    if restored.returncode:
        judge(True, restored.stderr)
    cluster.start(1)
    read = cluster.cli("read", "alice/chat").stdout
    judge("SECRET" not in read, f"The pruned backup is back without the erasure's, and gives: {read}")


main()
