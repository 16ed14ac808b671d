"""Unread messages have filled the disks, so sends are refused. From then on no online backup succeeds, and no erasure can be recorded.

The promises (docs/operate/backups.md): the cluster is backed up while it serves, and a backup saves what can be read. No page excepts
full disks, on which reads, commits and deletes go on.
The trigger: the disks are nearly full. With CONTROL=1 the same messages lie on disks that are then made larger.
"""

import asyncio
import itertools
import json
import os
import time

from cluster import sh
from operator_steps import back_up, founded_by_init
from verdict import judge, require, say

import runnel

cluster = founded_by_init(3, shards=3, disk_mib=600)
archive = f"{cluster.root}/archive"
back_up(cluster)


async def fill() -> None:
    async def send(client: runnel.Client, user: int) -> None:
        for n in itertools.count():
            try:
                await client.send(f"user-{user}/{n // 50}", os.urandom(100_000))
            except runnel.Refused as refusal:
                if refusal.code == runnel.Code.DISK_FULL:
                    return

    async with runnel.Client(cluster.servers) as client:
        await asyncio.gather(*(send(client, user) for user in range(20)))


for _ in range(2):
    asyncio.run(fill())
    time.sleep(5)
if os.environ.get("CONTROL"):
    for node in cluster.ids:
        sh(f"mount -o remount,size=1200m {cluster.disk(node)}")
    require(cluster.comes_to_rest(), "The cluster has not noticed the room.")
cluster.cli("read", "user-0/0", "--json", check=True)

ends = []
for words in (
    ["backup", "--to", archive],
    ["cluster", "erase", "--archive", archive, "--prefix", "gone/", "--timeout", "30s"],
):
    result = cluster.cli(*words)
    say(result.stderr.splitlines()[-1:])
    ends.append(result.returncode)
listed = cluster.cli("backup", "list", archive, "--json", check=True).stdout.splitlines()
backups = [json.loads(line)["state"] for line in listed].count("complete") - 1
judge(backups == 2, f"The backup and the erase ended with {ends}, and have added {backups} of 2 backups.")
