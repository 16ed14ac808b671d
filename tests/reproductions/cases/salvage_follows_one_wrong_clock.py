"""During a restore, one emptied machine's clock is an hour ahead, and is outvoted. A later restore with right clocks sends lives back."""
# AHEAD=0 is the control.
import asyncio, os, time
import runnel
from cluster import Knob, shim
from operator_steps import founded_by_init, salvage_from_copy, salvage, snapshot
from verdict import judge, require, say

AHEAD, RESTORED = int(os.environ.get("AHEAD", 2)), int(os.environ.get("RESTORED", 3))


async def restore(cluster, copy, clock):
    result = salvage_from_copy(cluster, RESTORED, copy)
    if result.returncode == 3 and "clock" in result.stderr and AHEAD:
        say("The salvage was refused because of the clock, which is now set right.")
        clock.set(0)
        await asyncio.sleep(3)
        result = salvage(cluster)
    require(result.returncode == 0 and cluster.comes_to_rest(), f"A restore failed: {result.stderr}")
    async with runnel.Client(cluster.servers) as client:
        position = await client.send("born-later", "after the snapshot")
    say(f"The channel's life is {position.life}, which as a time is {position.life / 1e6 - time.time():.0f} s from now.")
    return position


async def main():
    clocks = {node: Knob() for node in (0, 1, 2, 3)}
    cluster = founded_by_init(3, shards=2, env=lambda node: shim(SHIM_CLOCK=clocks[node]))
    await asyncio.sleep(1)
    copy = snapshot(cluster, RESTORED, "snapshot")
    clocks[AHEAD].set(3600)
    first = await restore(cluster, copy, clocks[AHEAD])
    clocks[AHEAD].set(0)
    second = await restore(cluster, copy, clocks[AHEAD])
    judge(second.life > first.life, f"The channel was born at {first} after the first restore, and at {second} after the second.")

asyncio.run(main())
