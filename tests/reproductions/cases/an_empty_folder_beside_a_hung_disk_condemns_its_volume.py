"""A node boots without its volume just as a second node's disk hangs. No shard has had a leader, yet its volume is condemned.

C68: a node started on an empty folder can return to its former disk without loss until each of its shards has had a leader.
FAULT=cut cuts the link between the other two instead. CONTROL=1 leaves node 2 down until it has its volume.
"""

import asyncio
import os
import signal

from cluster import Knob, shim
from ledger import Ledger
from links import Links, both_ways, host
from operator_steps import founded_by_init, put_back, salvage
from probes import connect, failing, probe_until_served, tally
from verdict import judge, require, say

import runnel

CONTROL, FAULT = os.environ.get("CONTROL"), os.environ.get("FAULT", "hang")


async def main() -> None:
    links, sync = Links(), Knob()
    cluster = founded_by_init(3, shards=3, env=lambda node: shim(SHIM_SYNC=sync) if node == 1 else {})
    client, channels = await connect(cluster)
    ledger = Ledger(client, channels.values())
    say("Node 3 is cut off for a while. Nodes 1 and 2 take sends.")
    mend = links.cut(both_ways([host(3)], [host(1), host(2)]))
    require(not failing(await probe_until_served(client, channels, 20)), "Two nodes did not serve.")
    for _ in range(5):
        require(await ledger.round() == len(channels), "Two nodes did not serve.")
    await client.close()

    say(f"Node 2 reboots without its volume. Node 1's fault: {FAULT}.")
    cluster.kill(2)
    if FAULT == "hang":
        sync.set(3_600_000)
    else:
        links.cut(both_ways([host(1)], [host(3)]))
    await asyncio.sleep(2)
    mend()
    volume = f"{cluster.root}/volume"
    os.rename(cluster.data(2), volume)
    if not CONTROL:
        cluster.start(2)
    await asyncio.sleep(12)
    cluster.show_status()

    say("Node 2 is started on its volume.")
    cluster.kill(2, sig=signal.SIGTERM)
    put_back(cluster, 2, volume)
    cluster.start(2)
    client = runnel.Client(cluster.servers)
    outcomes = await probe_until_served(client, channels, 20)
    say("Sends:", tally(outcomes))
    cluster.show_status()
    say(cluster.log(2, 14))
    is_condemned = os.path.exists(cluster.data(2) + "/set-aside")

    say("Node 1's disk is given up. It is the only one that has failed.")
    await asyncio.sleep(3)
    cluster.kill(1)
    await asyncio.sleep(5)
    if failing(outcomes):
        done = salvage(cluster, 1)
        say(done.returncode, done.stdout, done.stderr)
    async with runnel.Client(cluster.servers) as ledger.client:
        lost, unreadable = await ledger.missing()
    judge(
        not (is_condemned or lost or unreadable or failing(outcomes)),
        f"Volume set aside: {is_condemned}. Sends after its return: {tally(outcomes)}. "
        f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.",
    )


asyncio.run(main())
