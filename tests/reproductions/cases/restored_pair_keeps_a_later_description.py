"""A cluster of two is restored from its first node's backup, as journal 1074 describes. It goes on by the description that the restore undid."""
import asyncio, os, shutil, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, put_back, restore_and_start
from verdict import judge, require, say

# With CONTROL=1 the backup never starts beside the old second node. With DELETE=0 no topic changes after the backup.
CONTROL, DELETE = os.environ.get("CONTROL"), os.environ.get("DELETE") != "0"


async def main():
    cluster = founded_by_init(1, shards=4)
    cluster.founders = [1, 2]
    async with runnel.Client(addr(1)) as client:
        await client.admin.create_topic("orders")
        ledger = Ledger(client, [f"order{n}" for n in range(10)], topic="orders")
        require(await ledger.round() == 10, "The single node did not serve.")
    cluster.kill(1, sig=signal.SIGTERM)
    backup = shutil.copytree(cluster.data(1), f"{cluster.root}/backup")
    cluster.start(1)
    cluster.vouch(1)
    cluster.start(2, join=True)
    await asyncio.sleep(5)
    require(cluster.comes_to_rest(), "The cluster did not grow.")
    if DELETE:
        async with runnel.Client(cluster.servers) as client:
            await client.admin.delete_topic("orders")

    cluster.kill(1)
    put_back(cluster, 1, backup)
    if not CONTROL:
        cluster.allow_exit(1, 1, "from before node 2 joined")
        cluster.start(1)
        await asyncio.sleep(5)
        require(cluster.down() == [1], "The backup did not stop beside the second node.")
    cluster.kill(1, 2)
    restore_and_start(cluster, shutil.move(cluster.data(1), f"{cluster.root}/started"))
    await asyncio.sleep(10)
    if not cluster.comes_to_rest(20):
        judge(False, "The restored cluster did not serve.")
    client = runnel.Client(cluster.servers, timeout=5)
    missing = await ledger.missing(client)

    cluster.start(3, join=True)
    await asyncio.sleep(10)
    has_grown = cluster.comes_to_rest(20) and len(cluster.status()["nodes"]) == 3
    cluster.show_status()
    say(cluster.log(3, 2))
    unanswered = 0
    for number in range(12):
        try:
            await client.admin.create_topic(f"fresh{number}")
            await client.send("a", "b", topic=f"fresh{number}", timeout=2)
        except runnel.Error as error:
            say(f"fresh{number}: {error.code.name}")
            unanswered += 1
    cluster.show_status()
    later = await ledger.missing(runnel.Client(cluster.servers, timeout=5))
    judge(has_grown and not (unanswered or any(missing) or any(later)),
          f"Of the backup's 10 messages, (lost, unreadable) were {missing} at first and {later} in the end. "
          f"A third node joined: {has_grown}. {unanswered} of 12 new topics could not be used.")

asyncio.run(main())
