"""An online backup has a topic's deletion, and lacks the sends that were acknowledged before that deletion was asked for.

An application moves each tenant's message to another topic, waits for the acknowledgment, and then deletes the tenant's topic. A backup runs
meanwhile, and nothing fails. The restored cluster has the message in neither topic. With CONTROL=1 it deletes the channel in place of the topic.
The promise (docs/operate/backups.md): a backup is of one moment. If it has a call, it has every call that was answered before that one was made.
"""

import asyncio
import os
import shutil
import subprocess

from cluster import BIN, Cluster
from verdict import judge, say

import runnel

CONTROL, TENANTS, ROUNDS, COPY = os.environ.get("CONTROL"), 200, 5, "127.0.0.1:22500"
cluster = Cluster(3)
archive = f"{cluster.root}/archive"


async def lost_by_a_backup(client, tenants):
    for tenant in tenants:
        await client.admin.create_topic(tenant)
    await asyncio.gather(*[client.send("order", tenant, topic=tenant) for tenant in tenants])
    backup = asyncio.create_task(asyncio.to_thread(cluster.cli, "backup", "--to", archive, check=True))
    for tenant in tenants:
        if backup.done():
            break
        await client.send(tenant, tenant, topic="merged")
        await (
            client.delete("order", topic=tenant, force=True) if CONTROL else client.admin.delete_topic(tenant)
        )
    say((await backup).stdout.replace("\n", " "))

    folder = f"{cluster.root}/copy"
    cluster.cli("restore", "--from", archive, "--as-copy", "--data", folder, "--address", COPY, check=True)
    node = subprocess.Popen([BIN, "serve", "--data", folder, "--listen", COPY], stderr=subprocess.DEVNULL)
    async with runnel.Client(COPY, timeout=30) as copy:
        topics = {topic.name for topic in await copy.admin.topics()}
        old = [it for it in tenants if it in topics and (await copy.inspect("order", topic=it)).exists]
        new = [it for it in tenants if (await copy.inspect(it, topic="merged")).exists]
    node.kill(), node.wait(), shutil.rmtree(folder)
    lost = [it for it in tenants if it not in old + new]
    say(
        f"The restore has {len(old)} messages in their old topics and {len(new)} in the new one. In neither: {lost}"
    )
    return lost


async def main():
    async with runnel.Client(cluster.servers, timeout=30) as client:
        await client.admin.create_topic("merged")
        losses = [
            await lost_by_a_backup(client, [f"tenant{round}-{n}" for n in range(TENANTS)])
            for round in range(ROUNDS)
        ]
    judge(
        not any(losses),
        f"{sum(map(bool, losses))} of {ROUNDS} complete backups lack a message that the cluster had at every moment.",
    )


asyncio.run(main())
