"""One disk of a cluster of two goes bad. The operator does what the node's exit says, and empties the only good copy."""
import asyncio, os, shutil, signal
import runnel
from ledger import Ledger
from operator_steps import empty, founded_by_init, put_back, salvage
from verdict import judge, require, say

# With CONTROL=1 the operator ignores the advice, and salvages from the sound node. With GROWN=1 the backup is of a single node.
CONTROL, GROWN = os.environ.get("CONTROL"), os.environ.get("GROWN")


async def last_words_of_a_start(cluster):
    cluster.start(1)
    await asyncio.sleep(7)
    require(cluster.down() == [1], "Node 1 did not stop.")
    words = open(f"{cluster.root}/log1").readlines()[-1].strip()
    say(words)
    return words


async def main():
    cluster = founded_by_init(1 if GROWN else 2, shards=4)
    cluster.allow_exit(1, 1)
    ledger = Ledger(runnel.Client(cluster.servers), [f"order{n}" for n in range(10)])
    require(await ledger.round() == 10, "The cluster did not serve.")
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    backup = shutil.copytree(cluster.data(1), f"{cluster.root}/backup")
    cluster.founders = [1, 2]
    for node in (1, 2):
        cluster.start(node, join=True)
    if GROWN:
        cluster.vouch(1)
    await asyncio.sleep(5)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
    for _ in range(5):
        require(await ledger.round() == 10, "The cluster did not serve.")
    await asyncio.sleep(2)
    await ledger.client.close()

    say("Node 1's identity is damaged. Node 2 is sound, and has every message.")
    cluster.kill(1)
    with open(f"{cluster.data(1)}/identity", "r+b") as file:
        file.seek(20)
        file.write(b"\xff" * 8)
    words = await last_words_of_a_start(cluster)
    if not CONTROL and "restore the folder from a backup" in words and "salvage" not in words:
        put_back(cluster, 1, backup)
        words = await last_words_of_a_start(cluster)
    if not CONTROL and "empty any other node" in words and "salvage" not in words:
        cluster.kill(2)
        empty(cluster, 2)
        put_back(cluster, 1, backup)
        cluster.start(1)
        cluster.start(2)
        await asyncio.sleep(8)
        cluster.show_status()
        if not cluster.comes_to_rest(10):
            say(salvage(cluster).stdout)
    else:
        say(salvage(cluster, 1).stdout)
    lost, unreadable = await ledger.missing(runnel.Client(cluster.servers))
    judge(not (lost or unreadable), f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
