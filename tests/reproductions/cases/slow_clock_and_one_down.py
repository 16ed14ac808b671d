"""One node of three is down while another's wall clock loses 8%. Streams are written, and then the node returns."""
import asyncio, time
from cluster import Cluster
from machine import Machine
from probes import connect, require_service
from verdict import judge, say

DOWN_FOR, IDLE = 40, 20
# docs/guarantees.md allows `idle` an error of 400 ms.
ALLOWED = 0.4


async def drift(machine):
    while True:
        machine.add("clock_ms", -8)
        await asyncio.sleep(0.1)


async def main():
    machine = Machine()
    cluster = Cluster(3, shards=12, env=lambda node: machine.env if node == 1 else {})
    client, channels = await connect(cluster)
    await client.admin.create_topic("brief", groups=[], idle=IDLE)
    cluster.kill(3)
    await require_service(client, channels, "with node 3 down")
    drifting = asyncio.create_task(drift(machine))
    await asyncio.sleep(DOWN_FOR)

    async def expiry(name):
        """Gives how much too early the stream was seen to be gone. This process has the true time, as nodes 2 and 3 do."""
        sent = time.time()
        await client.send(name, "only", topic="brief")
        await asyncio.sleep(IDLE - 7)
        while (await client.inspect(name, topic="brief", timeout=30)).exists:
            await asyncio.sleep(0.1)
        return sent + IDLE - time.time()

    expiries = asyncio.gather(*[expiry(f"e{n}") for n in range(24)])
    await asyncio.sleep(2)
    cluster.start(3)
    say(f"Node 3 is back, and node 1's clock is out by {machine.get('clock_ms')} ms.")
    too_early = [early for early in await asyncio.wait_for(expiries, 60) if early > ALLOWED]
    drifting.cancel()
    judge(not too_early, f"{len(too_early)} of 24 streams expired too early, by up to {max(too_early, default=0):.1f} s.")

asyncio.run(main())
