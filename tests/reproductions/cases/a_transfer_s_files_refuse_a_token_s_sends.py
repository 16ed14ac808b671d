"""While a node is rebuilt, a backlog is deleted. Its files are kept for the transfer, and a token's sends get DISK_FULL for their room.

The promise (journal 5260, docs/operate/failures.md): those files go when the disk is short, "since no send may be refused for them", and
sends resume once data is deleted. But they give way to a subject's share of the disk only after it has been refused.
The trigger: a transfer that began before the deletion. With CONTROL=1 the third node stays down.
"""

import asyncio
import os
import time

from cluster import BIN, Cluster, sh
from links import Links, host, one_way
from operator_steps import empty
from verdict import judge, require, say

import runnel

MIB, DELETED, WANTED = 1 << 20, 500, 2700


async def counter(cluster: Cluster, node: int, name: str) -> int:
    return dict((await runnel.node_status(cluster.advertise(node))).counters)[name]


async def fill(client: runnel.Client, name: str, mib: int) -> tuple[int, str]:
    for sent in range(0, mib, 5):
        sends = [client.send(f"{name}{n}", os.urandom(MIB // 2), timeout=30) for n in range(10)]
        if errors := [
            it for it in await asyncio.gather(*sends, return_exceptions=True) if isinstance(it, Exception)
        ]:
            return sent, repr(errors[0])
        # A subject's bytes take some seconds to be counted.
        await asyncio.sleep(0.6 if sent > 2250 else 0)
    return mib, ""


async def main() -> None:
    links = Links()
    cluster = Cluster(3, shards=1, secure=True, disk_mib=3720)
    token = sh(f"cd {cluster.root} && '{BIN}' token create app --send --consume --topic default").strip()
    os.environ.update(cluster.access)
    client = runnel.Client(cluster.servers, token=token)
    cluster.cli("topic", "set", "default", "--history", "1s", check=True)
    cluster.kill(3)
    empty(cluster, 3)
    require(await fill(client, "old", DELETED) == (DELETED, ""), "The backlog was refused.")
    await asyncio.sleep(15)
    if not os.environ.get("CONTROL"):
        links.harm(one_way([host(1), host(2)], [host(3)]), bytes_per_s=1_000_000)
        cluster.start(3)
        end = time.time() + 60
        await asyncio.sleep(3)
        while await counter(cluster, 3, "imported_bytes") < 2 * MIB:
            require(time.time() < end, "No transfer began.")
            await asyncio.sleep(0.5)
    for n in range(10):
        await asyncio.to_thread(cluster.cli, "channel", "delete", f"old{n}", "--force", check=True)
    await asyncio.sleep(25)
    say("After the deletion:", cluster.used_mib())
    sent, error = await fill(client, "new", WANTED)
    used, began = cluster.used_mib(), time.time()
    while error and (await fill(client, "new", 5))[1] and time.time() < began + 60:
        await asyncio.sleep(0.3)
    lasted = (
        f"{error} It lasted {time.time() - began:.1f} s, and they then used {cluster.used_mib()}."
        if error
        else ""
    )
    judge(not error, f"The token stored {sent} of {WANTED} MiB on disks of 3720, which used {used}. {lasted}")


asyncio.run(main())
