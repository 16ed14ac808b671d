"""Over a sound link of 25 Mbit/s to the bucket, a backup of three nodes sends its first files again and again, and then fails.

Twelve files of 16 MiB share the link, and each is given up after 30 s although it is making progress. The link needs 80 s for the whole
backup. A failure takes just over three minutes. With CONTROL=1 the backup has the same link and `--streams 1`.
"""

import asyncio
import os
import subprocess
import time

from cluster import BIN, Cluster, sh
from s3 import Bucket
from verdict import judge, require

import runnel

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
uploads = []


def interfere(request):
    if request.command == "PUT":
        uploads.append(len(request.body))
        return len(request.body) < int(request.headers["Content-Length"])


bucket.interfere = interfere
cluster = Cluster(3, shards=12)


async def fill():
    async with runnel.Client(cluster.servers) as client:
        for _ in range(2):
            for first in range(0, 1200, 100):
                await asyncio.gather(
                    *(
                        client.send(f"chat-{n}", os.urandom(96 << 10), timeout=60)
                        for n in range(first, first + 100)
                    )
                )


asyncio.run(fill())
sh(
    "ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 25mbit"
)
sh(
    "tc qdisc add dev lo parent 1:1 pfifo limit 200 && tc filter add dev lo parent 1: protocol ip u32 match ip dport 9000 0xffff flowid 1:1"
)
began = time.time()
command = [BIN, "backup", "-s", cluster.servers, "--to", "s3://bucket/chat", *["--streams", "1"] * CONTROL]
status = subprocess.run(command, timeout=420).returncode
sent, stored = sum(uploads) >> 20, sum(map(len, list(bucket.objects.values()))) >> 20
require(sent > 100, f"The link has carried only {sent} MiB.")
judge(
    status == 0,
    f"After {time.time() - began:.0f} s the backup ends with {status}. It has sent at least {sent} MiB, and the bucket has {stored} MiB.",
)
