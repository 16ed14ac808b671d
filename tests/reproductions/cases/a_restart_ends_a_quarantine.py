"""All nodes are paused for 4 s while all clocks leap by a little more than may be followed. One node then restarts, and must not follow the leap."""
# RESTART=0 and OVER_MS=200 are the controls.
import asyncio, os, signal, time
from cluster import Cluster
from machine import Machine
from probes import connect
from verdict import judge, require

RESTART, OVER_MS = (int(os.environ.get(*it)) for it in [("RESTART", 1), ("OVER_MS", 60)])
ALLOWED = 0.4


async def main():
    machines = {node: Machine() for node in (1, 2, 3)}
    cluster = Cluster(3, shards=3, env=lambda node: machines[node].env)
    client, channels = await connect(cluster)

    async def ahead(seconds):
        """The most by which a new message's time is ahead of the true time."""
        errors, end = [], time.time() + seconds
        while time.time() < end:
            for name in channels.values():
                await client.send(name, "x")
                errors.append((await client.read(name, last=1)).messages[0].time_ms / 1000 - time.time())
            await asyncio.sleep(0.1)
        return max(errors)

    await ahead(3)
    began = time.time()
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(4)
    leap = int((time.time() - began) * 1000 / 8) + OVER_MS
    for node, process in cluster.processes.items():
        machines[node].add("clock_ms", leap)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGCONT)
    require(await ahead(4) < ALLOWED, "The leap was followed at once.")
    if RESTART:
        cluster.kill(1)
        await asyncio.sleep(2)
        cluster.start(1)
    error = await ahead(8)
    judge(error < ALLOWED, f"After a leap of {leap} ms, messages' times were up to {error:.2f} s ahead.")

asyncio.run(main())
