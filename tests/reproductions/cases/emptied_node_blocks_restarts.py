"""Five nodes. One is down and another gets a new disk. A third, which could write, then cannot restart."""
import asyncio, os, signal
import runnel
from ledger import Ledger
from operator_steps import empty, founded_by_init
from verdict import judge, require, say

# With CONTROL=1 node 4 keeps its disk.
CONTROL = os.environ.get("CONTROL")
RESTARTED = [int(node) for node in os.environ.get("RESTARTED", "1").split(",")]


async def served(cluster):
    async with runnel.Client(cluster.servers) as client:
        return await Ledger(client, [f"order{n}" for n in range(100)]).round()


async def main():
    cluster = founded_by_init(5, shards=20)
    require(await served(cluster) == 100, "The cluster did not serve.")
    say("Node 5 goes down, and node 4 gets an empty disk.")
    cluster.kill(4, 5)
    if not CONTROL:
        empty(cluster, 4)
    cluster.start(4)
    await asyncio.sleep(5)
    before = await served(cluster)
    cluster.show_status()
    for node in RESTARTED:
        say(f"Node {node} restarts.")
        cluster.kill(node, sig=signal.SIGTERM)
        cluster.start(node)
    await asyncio.sleep(10)
    after = await served(cluster)
    cluster.show_status()
    judge(after >= before, f"Of 100 channels, {before} took a send before the restart, and {after} did 10 s after it.")

asyncio.run(main())
