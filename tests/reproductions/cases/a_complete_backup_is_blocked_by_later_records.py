"""One bit changes in the newest backup's records. `list` goes on calling the earlier backups `complete`, and none of them restores.

That is so after `verify` has found the damage, and with --accept-data-loss. With CONTROL=1 the bit is in the newest backup's messages.
"""

import glob
import json
import os
from pathlib import Path

from cluster import Cluster
from operator_steps import back_up
from verdict import judge, require, say

cluster = Cluster(1, shards=1)
archive, names = f"{cluster.root}/archive", []
for number in range(3):
    cluster.cli("send", f"chat{number}", "hello", check=True)
    names.append(back_up(cluster))
file = Path(
    glob.glob(f"{archive}/backups/{names[2]}/*.{'pack' if os.environ.get('CONTROL') == '1' else 'records'}")[
        0
    ]
)
content = bytearray(file.read_bytes())
content[len(content) // 2] ^= 1
file.write_bytes(content)
require(cluster.cli("backup", "verify", archive).returncode == 1, "The damage was not found.")
states = [
    json.loads(line)["state"] for line in cluster.cli("backup", "list", archive, "--json").stdout.splitlines()
]
statuses = []
for name in names[:2]:
    result = cluster.cli(
        "restore",
        "--as-copy",
        "--accept-data-loss",
        "--from",
        archive,
        "--backup",
        name,
        "--data",
        f"{cluster.root}/{name}",
    )
    say(result.stderr)
    statuses.append(result.returncode)
judge(
    not any(state == "complete" and status for state, status in zip(states, statuses, strict=False)),
    f"`list` says {states}. Restores of the first two end with {statuses}.",
)
