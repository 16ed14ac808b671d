"""One node's syncs are very slow, and another's hang while a client reads. Calls may wait until the hang ends, but nothing is lost."""
import asyncio, os
import runnel
from assumptions import RECOVERY_SECONDS, RecordingClient, conclude, flaw_in, flaws_afterwards
from cluster import Cluster
from machine import Machine
from probes import connect
from pulses import Pulses, observe, require_quick
from verdict import say

SYNC_MS = int(os.environ.get("SYNC_MS", 1500))


async def main():
    machines = {node: Machine() for node in (1, 2, 3)}
    cluster = Cluster(3, shards=6, env=lambda node: machines[node].env)
    client, channels = await connect(cluster, RecordingClient)
    pulses = Pulses(cluster, client, channels)
    await pulses.prepare()
    load = pulses.spawn(pulses.run(600))
    await require_quick(pulses, 3, "before any fault")
    machines[2].set("sync_ms", SYNC_MS)
    await require_quick(pulses, 9, "with the slow disk alone")
    mends = [machines[1].add(knob) for knob in os.environ.get("HANG", "syncs_hang").split(",")]

    async def read(name: str) -> list[runnel.Message]:
        await asyncio.sleep(8)
        # From the start, since the last messages alone would come from memory.
        return list((await client.read(name, timeout=45 + RECOVERY_SECONDS)).messages)

    reads = {name: pulses.spawn(read(name)) for name in pulses.channels.values() if not os.environ.get("CONTROL")}
    _, summary = await observe(pulses, 45)
    flaws = [f"Status left out the stopped shards {shards}" for _, shards in pulses.untruths()[:1]]
    say(f"{sum(not it.done() for it in reads.values())} of {len(reads)} reads still wait.")

    for mend in mends:
        mend()
    machines[2].set("sync_ms", 0)
    load.cancel()
    if undelivered := await pulses.undelivered_after(RECOVERY_SECONDS):
        flaws.append(f"{undelivered} messages were not delivered after the hang")
    for name, page in reads.items():
        messages = await page
        if not messages or flaw_in(client.sends["default", name][:len(messages)], messages):
            flaws.append(f"The read of {name} gave a wrong page")
    flaws += await flaws_afterwards(client, channels)
    conclude(flaws, f"With syncs of {SYNC_MS} ms beside a hung disk, {summary}")

asyncio.run(main())
