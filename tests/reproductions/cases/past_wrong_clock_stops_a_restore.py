"""A node once restarted with its clock an hour ahead. Its earlier snapshot is restored with right clocks, and the lost machines return."""
import asyncio, os, signal
import runnel
from cluster import Knob, addr, shim
from ledger import Ledger
from operator_steps import founded_by_init, is_superseded, restore_and_start, snapshot
from verdict import judge, require, say

# With CONTROL=1 the clock is never wrong.
CONTROL = os.environ.get("CONTROL")


async def main():
    clock = Knob()
    cluster = founded_by_init(3, shards=2, env=lambda node: shim(SHIM_CLOCK=clock) if node == 1 else {})
    for node in cluster.ids:
        cluster.allow_exit(node, 5)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)])
        require(await ledger.round() == 20, "The cluster did not serve.")
    await asyncio.sleep(1)
    copy = snapshot(cluster, 1, "snapshot")

    say("Node 1 restarts with a wrong clock, which is then corrected.")
    cluster.kill(1, sig=signal.SIGTERM)
    clock.set(0 if CONTROL else 3600)
    cluster.start(1)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
    clock.set(0)
    await asyncio.sleep(2)

    say("The snapshot is restored on node 1 alone. Machines 2 and 3 are off.")
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    restore_and_start(cluster, copy, nodes=[1])
    async with runnel.Client(addr(1)) as ledger.client:
        require(await ledger.round() == 20, "The restored cluster did not serve.")
    require(cluster.comes_to_rest(), "The restored cluster did not come to rest.")

    say("The lost machines are back.")
    for node in (2, 3):
        cluster.start(node)
    await asyncio.sleep(6)
    for node in cluster.ids:
        say(node, cluster.log(node))
    superseded = [node for node in cluster.ids if is_superseded(cluster.data(node))]
    async with runnel.Client(cluster.servers, timeout=4) as client:
        lost, unreadable = await ledger.missing(client)
    judge(cluster.down() == [2, 3] and not (lost or unreadable),
          f"Nodes that stopped: {cluster.down()}, as superseded: {superseded}. Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
