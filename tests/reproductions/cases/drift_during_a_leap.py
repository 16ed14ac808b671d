"""One wall clock of three gains 8%, and all three then leap back by a minute for 25 s."""
import asyncio, time
from cluster import Cluster
from machine import Machine
from probes import connect
from verdict import judge, say

# docs/guarantees.md allows resume times an error of 400 ms.
ALLOWED, SPAN = 0.4, 20


async def drift(machine):
    while True:
        machine.add("clock_ms", 8)
        await asyncio.sleep(0.1)


async def main():
    machines = {node: Machine() for node in (1, 2, 3)}
    cluster = Cluster(3, shards=12, env=lambda node: machines[node].env)
    client, channels = await connect(cluster)
    drifting = asyncio.create_task(drift(machines[1]))
    await asyncio.sleep(10)

    async def suspension(name):
        """Gives how much too early the message came."""
        hold, asked = await client.attach(name), time.time()
        await hold.suspend(SPAN)
        await client.send(name, "held back")
        while (await hold.next()).text != "held back":
            pass
        return asked + SPAN - time.time()

    suspensions = asyncio.gather(*map(suspension, channels.values()))
    await asyncio.sleep(1)
    for machine in machines.values():
        machine.add("clock_ms", -60_000)
    await asyncio.wait([suspensions], timeout=25)
    for machine in machines.values():
        machine.add("clock_ms", 60_000)
    early = await asyncio.wait_for(suspensions, 30)
    say("Seconds too early:", [round(it, 2) for it in early])
    judge(max(early) < ALLOWED, f"{sum(it >= ALLOWED for it in early)} of {len(early)} suspensions of {SPAN} s ended too early, by up to {max(early):.1f} s.")

asyncio.run(main())
