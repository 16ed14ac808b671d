"""A single node's backup is restored, and the node restarts. The two machines that had joined after the backup then return."""
import asyncio, glob, os, shutil, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, put_back
from verdict import judge, require, say

# With RESTARTS=0 the restored node runs on until the machines return.
RESTARTS = int(os.environ.get("RESTARTS", 2))


async def write(servers, names, count):
    async with runnel.Client(servers) as client:
        ledger = Ledger(client, names)
        ledger.count = count
        for _ in range(5):
            require(await ledger.round() == len(names), "The cluster did not serve.")
    return ledger


async def main():
    cluster, names = founded_by_init(1, shards=6), [f"order{n}" for n in range(30)]
    for node in (2, 3):
        cluster.allow_exit(node, 5)
    await write(addr(1), names, 0)
    cluster.kill(1, sig=signal.SIGTERM)
    backup = shutil.copytree(cluster.data(1), f"{cluster.root}/backup")
    for node in (1, 2, 3):
        cluster.start(node, join=True)
    await asyncio.sleep(4)
    require(cluster.comes_to_rest(), "The cluster did not grow.")
    of_three = await write(cluster.servers, names, 1_000)

    say("The backup is restored, while the other two machines are off.")
    cluster.kill(*cluster.ids)
    put_back(cluster, 1, backup)
    cluster.start(1)
    restored = await write(addr(1), names, 2_000)
    for _ in range(RESTARTS):
        cluster.kill(1, sig=signal.SIGTERM)
        cluster.start(1)
        await asyncio.sleep(2)

    say("They return.")
    for node in (2, 3):
        cluster.start(node)
    await asyncio.sleep(5)
    is_at_rest = cluster.comes_to_rest(15)
    if not is_at_rest:
        cluster.show_status()
        say("The operator restarts node 1, as status advises.")
        cluster.kill(1, sig=signal.SIGTERM)
        await asyncio.sleep(3)
        cluster.start(1)
        cluster.comes_to_rest(15)
    client = runnel.Client(cluster.servers, timeout=5)
    lacks_of_three, lacks_restored = [sum(await it.missing(client)) for it in (of_three, restored)]
    places = glob.glob(f"{cluster.root}/d*/data/set-aside/*") + glob.glob(f"{cluster.root}/d*/data/undone")
    # Either side may give way, if it does so as a whole and keeps its data.
    judge(places and 0 in (lacks_of_three, lacks_restored),
          f"The cluster came to rest unaided: {is_at_rest}. It lacks {lacks_restored} of {restored.total} messages that the restored node had "
          f"acknowledged, and {lacks_of_three} of {of_three.total} that the three had. {len(places)} folders were kept.")

asyncio.run(main())
