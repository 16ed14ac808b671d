"""The clocks are ten minutes fast, and most are set right while all nodes are paused. Streams and suspensions must last (B2, B6, C30).

NODES and RIGHT count the nodes and the corrected clocks. GAP is pause, stop or cut. FIRST is a false step, in seconds, of all clocks before the gap.
The nodes return APART seconds apart, the uncorrected ones first.
DURING=1 makes the calls in the gap, for five minutes, instead of before it. CONTROL=1 sets the clocks right before the gap.
"""

import asyncio
import os
import signal
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from links import Links, host, one_way
from machine import Machine
from verdict import judge, require

import runnel

NAMES, NODES = [f"c{n}" for n in range(24)], int(os.environ.get("NODES", 5))
RIGHT, GAP, FIRST = (
    int(os.environ.get("RIGHT", 3)),
    os.environ.get("GAP", "pause"),
    int(os.environ.get("FIRST", 0)),
)


async def main() -> None:
    links = Links() if GAP == "cut" else None
    machines = {node: Machine() for node in range(1, NODES + 1)}
    for machine in machines.values():
        machine.set("clock_ms", 600_000)
    cluster = Cluster(NODES, shards=10, env=lambda node: machines[node].env)
    client = await runnel.Client(cluster.servers, timeout=60)

    def correct() -> None:
        for node in cluster.ids[-RIGHT:]:
            machines[node].set("clock_ms", 0)

    async def make(seconds: int) -> None:
        end = datetime.now(UTC) + timedelta(seconds=seconds)
        appends = [client.append(name, ["precious"], topic="streams", expires=end) for name in NAMES]
        await asyncio.gather(*appends, *(client.suspend(name, end) for name in NAMES))

    for name in NAMES:
        await client.send(name, "not yet")
        await client.inspect(name, topic="streams")
    is_during = bool(os.environ.get("DURING"))
    if not is_during:
        await make(610)
    for machine in machines.values():
        machine.add("clock_ms", FIRST * 1000)
    await asyncio.sleep(1.5)
    if os.environ.get("CONTROL"):
        correct()
    await asyncio.sleep(1.5)
    if links:
        hosts = [host(node) for node in cluster.ids]
        mend = links.cut(one_way(hosts, hosts))
    elif GAP == "stop":
        cluster.kill(*cluster.ids)
    else:
        for process in cluster.processes.values():
            process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(2)
    correct()
    calls = asyncio.create_task(make(300) if is_during else asyncio.sleep(0))
    await asyncio.sleep(1 if is_during else 14)
    if links:
        mend()
    for node in cluster.ids:
        if GAP == "stop":
            cluster.start(node)
        else:
            cluster.processes[node].send_signal(signal.SIGCONT)
        await asyncio.sleep(float(os.environ.get("APART", 3)))
    await calls
    require(cluster.comes_to_rest(), "The cluster did not come back.")
    await asyncio.sleep(2)
    gone = resumed = 0
    for name in NAMES:
        gone += not (await client.inspect(name, topic="streams")).exists
        paused = (await client.inspect(name)).groups["default"].paused
        resumed += not (paused and paused.suspended_until_ms)
    judge(gone + resumed == 0, f"{gone} of 24 streams and {resumed} of 24 suspensions ended minutes early.")


asyncio.run(main())
