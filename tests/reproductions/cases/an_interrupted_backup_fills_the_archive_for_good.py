"""A backup is interrupted late. Its files keep the room that the next needs, no prune removes them, and every later backup fails.

The promises (docs/operate/backups.md): `prune` keeps the archive small, and "Don't delete a backup's folder yourself".
The trigger: Ctrl-C ends a backup to a disk that has room for one and a half. With CONTROL=1 nothing is interrupted.
"""

import asyncio
import os
import shutil
import signal
import subprocess
import time

from cluster import BIN, Knob, sh, shim
from operator_steps import back_up, founded_by_init
from verdict import judge, require, say

import runnel

cluster = founded_by_init(3, shards=12)
archive = f"{cluster.root}/archive"
os.mkdir(archive)
sh(f"mount -t tmpfs -o size=90m none {archive}")
back_up(cluster)


async def write() -> None:
    async with runnel.Client(cluster.servers) as client:
        for n in range(300):
            await client.send(f"chat-{n}", os.urandom(200_000))


asyncio.run(write())
if not os.environ.get("CONTROL"):
    slowness = Knob()
    slowness.set(200)
    words = [BIN, "backup", "--to", archive, "--streams", "1", "--servers", cluster.servers]
    backup = subprocess.Popen(words, env=os.environ | shim(SHIM_SYNC=slowness))
    while shutil.disk_usage(archive).used < 40 << 20:
        require(backup.poll() is None, "The backup ended too soon.")
        time.sleep(0.01)
    backup.send_signal(signal.SIGINT)
    require(backup.wait(), "The backup was not interrupted.")

ends = []
for _ in range(3):
    pruned = cluster.cli("backup", "prune", archive, "--keep-last", 1, check=True)
    taken = cluster.cli("backup", "--to", archive)
    say(pruned.stdout.splitlines()[-1], taken.stderr)
    ends.append(taken.returncode)
judge(ends[-1] == 0, f"Three backups, each after a prune, ended with {ends}.")
