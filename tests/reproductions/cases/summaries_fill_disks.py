"""Sends fill three disks, with many shards and large topics. Consumers then commit in every shard, and channels are deleted."""
import asyncio, collections, os, time
from concurrent.futures import ThreadPoolExecutor
import runnel
from cluster import Cluster, sh
from probes import connect, failing, fill, probe_until_served
from verdict import judge, say

# The case passes with TOPICS=0. The disks are in memory.
SHARDS, TOPICS, DISK = (int(os.environ.get(*it)) for it in [("SHARDS", 240), ("TOPICS", 200), ("DISK_MIB", 2048)])
cluster = Cluster(3, shards=SHARDS, disk_mib=DISK)


def create(number):
    groups = [word for group in range(32) for word in ["-g", f"{group:060}"]]
    while "exists" not in (result := cluster.cli("topic", "create", f"t{number}", *groups)).stderr and result.returncode:
        time.sleep(1)


def out_of_space():
    return [node for node in cluster.ids if "writes wait" in cluster.log(node, 10_000)]


async def outcomes_of(calls):
    outcomes = await asyncio.gather(*calls, return_exceptions=True)
    return collections.Counter(it.code.name if isinstance(it, runnel.Error) else "ok" for it in outcomes)


def show(what):
    index = sh(f"du -sm {cluster.root}/d*/data/index", check=False).split()[::2]
    say(what, "MiB used:", cluster.used_mib(), "of which in the index:", index, "Out of space:", out_of_space())


async def main():
    client, channels = await connect(cluster)
    with ThreadPoolExecutor(50) as pool:
        await asyncio.to_thread(lambda: list(pool.map(create, range(TOPICS))))
    await asyncio.sleep(10)
    show("The topics exist.")
    holds = [(await client.attach(name), await client.send(name, "x")) for name in channels.values()]
    for _ in range(3):
        await fill(cluster, client, 1, 64 << 10)
        await asyncio.sleep(3)
    show("Sends are refused.")
    commits, end = collections.Counter(), time.time() + 30
    while time.time() < end:
        commits += await outcomes_of(hold.commit(at, timeout=10) for hold, at in holds)
        await asyncio.sleep(0.1)
    show(f"Commits ended with {dict(commits)}.")

    # Deleting nearly all that was sent must bring the room back.
    deletes, end = collections.Counter(), time.time() + 60
    for first in range(0, DISK * 16, 200):
        if time.time() < end:
            deletes += await outcomes_of(client.delete(f"conv{first + n}", force=True, timeout=10) for n in range(200))
    failed = failing(await probe_until_served(client, channels, 30))
    show(f"Deletes ended with {dict(deletes)}.")
    cluster.show_status()
    judge(not out_of_space() and not failed, f"{len(out_of_space())} nodes ran out of space. Deletes ended with {dict(deletes)}, "
                                             f"and 30 s later {len(failed)} of {SHARDS} shards took no send.")

asyncio.run(main())
