"""A salvage is refused for clocks that are an hour ahead. They are set right, as the refusal says, and lives still go back at the next restore."""
import asyncio, os, time, uuid
import runnel
from cluster import Knob, sh, shim
from operator_steps import empty, founded_by_init, put_back, salvage, snapshot
from verdict import SCRATCH, judge, require, say

# The machines that boot with wrong clocks for the first restore, of which node 1 has the snapshot. WRONG= is the control.
WRONG, BY = [int(node) for node in os.environ.get("WRONG", "2,3").split(",") if node], int(os.environ.get("BY", 3600))
BOOT_ID, PAUSE = f"{SCRATCH}/boot_id", int(os.environ.get("PAUSE", 5))


def reboot():
    with open(BOOT_ID, "w") as file:
        print(uuid.uuid4(), file=file)


async def restore(cluster, clocks, copy, wrong):
    cluster.kill(*cluster.ids)
    reboot()
    for node in cluster.ids:
        clocks[node].set(BY if node in wrong else 0)
        empty(cluster, node)
    put_back(cluster, 1, copy)
    for node in cluster.ids:
        cluster.start(node)
        await asyncio.sleep(1)
    await asyncio.sleep(5)
    if 0 < len(wrong) < 3:
        result = salvage(cluster)
        require(result.returncode == 3 and "clock" in result.stderr, f"The salvage was not refused: {result.stderr}")
        say(result.stderr.splitlines()[-1])
    for node in wrong:
        clocks[node].set(0)
    await asyncio.sleep(PAUSE)
    result = salvage(cluster)
    if wrong and result.returncode == 3 and "clock" in result.stderr:
        say("It is refused again, so the machines are rebooted:", result.stderr.splitlines()[-1])
        return await restore(cluster, clocks, copy, [])
    require(result.returncode == 0 and cluster.comes_to_rest(), f"The salvage failed: {result.stderr}")
    async with runnel.Client(cluster.servers) as client:
        position = await client.send("born-later", "after the snapshot")
    say(f"The channel's life is {position.life}, which as a time is {position.life / 1e6 - time.time():.0f} s from now.")
    return position


async def main():
    sh(f"cc -shared -fPIC -o {SCRATCH}/reboot.so {os.path.dirname(__file__)}/../harness/reboot.c -ldl")
    reboot()
    clocks = {node: Knob() for node in (1, 2, 3)}
    rebooting = {"LD_PRELOAD": f"{SCRATCH}/shim.so {SCRATCH}/reboot.so", "BOOT_ID": BOOT_ID}
    cluster = founded_by_init(3, shards=2, env=lambda node: shim(SHIM_CLOCK=clocks[node]) | rebooting)
    await asyncio.sleep(1)
    copy = snapshot(cluster, 1, "snapshot")
    first = await restore(cluster, clocks, copy, WRONG)
    second = await restore(cluster, clocks, copy, [])
    judge(second.life > first.life, f"The channel was born at {first} after the first restore, and at {second} after the second.")

asyncio.run(main())
