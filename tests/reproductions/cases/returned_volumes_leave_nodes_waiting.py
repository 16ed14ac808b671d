"""Two of five nodes boot without their volumes. The operator stops the cluster, mounts the volumes, and starts it again."""
import asyncio, os, signal
from operator_steps import founded_by_init, put_back
from probes import connect, failing, probe_until_served
from verdict import judge

# With CONTROL=1 only those two nodes are stopped.
STOPPED = [4, 5] if os.environ.get("CONTROL") else [1, 2, 3, 4, 5]


async def main():
    cluster = founded_by_init(5, shards=10)
    client, channels = await connect(cluster)
    cluster.kill(4, 5)
    for node in (4, 5):
        os.rename(cluster.data(node), f"{cluster.root}/volume{node}")
        cluster.start(node)
    await probe_until_served(client, channels, 10)
    cluster.kill(*STOPPED, sig=signal.SIGTERM)
    for node in (4, 5):
        put_back(cluster, node, f"{cluster.root}/volume{node}")
    for node in STOPPED:
        cluster.start(node)
    failed = failing(await probe_until_served(client, channels, 25))
    cluster.show_status()
    judge(not failed, f"With all five nodes up on their latest disks, {len(failed)} of {len(channels)} shards took no send for 25 s.")

asyncio.run(main())
