"""One sector of an archive's disk can't be read. No flag restores any backup, `list` calls all complete, and no later backup succeeds.

The promise (docs/reference/operations.md): with --accept-data-loss "a damaged byte costs at most about 1 MiB of one channel".
The trigger: reads of one sector of one pack fail with EIO, which is also how ZFS and btrfs report a flipped bit.
With CONTROL=1 the same sector reads, and has wrong bytes.
"""

import asyncio
import glob
import json
import os

from cluster import Cluster, Knob, addr, shim
from operator_steps import back_up, founded_by_init
from verdict import judge, require, say

import runnel

NAMES = [f"chat-{n:03}" for n in range(100)]
# Where shim.c has its bad sector.
OFFSET = 200_000


async def write(cluster: Cluster) -> None:
    async with runnel.Client(cluster.servers) as client:
        await asyncio.gather(*(client.send(name, os.urandom(20_000)) for name in NAMES))


cluster = founded_by_init(3, shards=3)
archive = f"{cluster.root}/archive"
asyncio.run(write(cluster))
first = back_up(cluster)
back_up(cluster)
pack = max(glob.glob(f"{archive}/backups/{first}/*.pack"), key=os.path.getsize)
bad_file, hits = Knob(), Knob()
if os.environ.get("CONTROL"):
    with open(pack, "r+b") as file:
        file.seek(OFFSET)
        file.write(bytes(4096))
else:
    bad_file.set(os.stat(pack).st_ino)
cluster.access = shim(SHIM_EIO=bad_file, SHIM_EIO_HITS=hits)

verified = cluster.cli("backup", "verify", archive)
require(verified.returncode, "The damage has not been met.")
listed = cluster.cli("backup", "list", archive, "--json", check=True).stdout.splitlines()
states = [json.loads(line)["state"] for line in listed]
say(f"After `verify` has failed, the backups are {states}. {verified.stderr}")

copy = Cluster(1, start=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
words = ["--from", archive, "--as-copy", "--accept-data-loss", "--address", addr(9), "--data", copy.data(1)]
restored = cluster.cli("restore", *words)
say(restored.stderr)
whole = 0
if restored.returncode == 0:
    copy.found()
    whole = sum(copy.cli("read", name, "--json").returncode == 0 for name in NAMES)

later = [cluster.cli("backup", "--to", archive).returncode for _ in range(3)]
judge(
    whole >= len(NAMES) - 2 and not any(later),
    f"--accept-data-loss has restored {whole} of {len(NAMES)} channels, and the next backups ended with {later}.",
)
