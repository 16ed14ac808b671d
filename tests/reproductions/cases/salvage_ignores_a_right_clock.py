"""A snapshot is restored again, on a node whose clock is right at the salvage. Lives go back by an hour, as other clocks are or were behind."""
import asyncio, os, uuid
import runnel
from cluster import Knob, sh, shim
from operator_steps import empty, founded_by_init, put_back, salvage_from_copy, salvage, snapshot
from verdict import SCRATCH, judge, require, say

# The machines that boot with their clocks an hour behind. That of node 1 is set right before the salvage. With BEHIND= none does.
BEHIND = [int(node) for node in os.environ.get("BEHIND", "2,3").split(",") if node]
BOOT_ID = f"{SCRATCH}/boot_id"


def reboot():
    with open(BOOT_ID, "w") as file:
        print(uuid.uuid4(), file=file)


async def first_position(cluster):
    async with runnel.Client(cluster.servers) as client:
        return await client.send("born-later", "after the snapshot")


async def main():
    sh(f"cc -shared -fPIC -o {SCRATCH}/reboot.so {os.path.dirname(__file__)}/../harness/reboot.c -ldl")
    reboot()
    clocks = {node: Knob() for node in (1, 2, 3)}
    rebooting = {"LD_PRELOAD": f"{SCRATCH}/shim.so {SCRATCH}/reboot.so", "BOOT_ID": BOOT_ID}
    cluster = founded_by_init(3, shards=2, env=lambda node: shim(SHIM_CLOCK=clocks[node]) | rebooting)
    await asyncio.sleep(1)
    copy = snapshot(cluster, 1, "snapshot")
    require(salvage_from_copy(cluster, 1, copy).returncode == 0 and cluster.comes_to_rest(), "The first restore failed.")
    first = await first_position(cluster)

    say("The machines reboot, and the snapshot is restored again.")
    cluster.kill(*cluster.ids)
    reboot()
    for node in cluster.ids:
        clocks[node].set(-3600 if node in BEHIND else 0)
        empty(cluster, node)
    put_back(cluster, 1, copy)
    for node in cluster.ids:
        cluster.start(node)
    await asyncio.sleep(5)
    for node in BEHIND if 1 in BEHIND else []:
        clocks[node].set(0)
    await asyncio.sleep(3)
    result = salvage(cluster)
    if result.returncode == 3 and "clock" in result.stderr:
        say("The salvage was refused because of the clocks, which are now set right.")
        for clock in clocks.values():
            clock.set(0)
        await asyncio.sleep(3)
        result = salvage(cluster)
    require(result.returncode == 0, f"The salvage failed: {result.stderr}")
    second = await first_position(cluster)
    judge(second.life > first.life, f"The channel was born at {first} after the first restore, and at {second} after the second.")

asyncio.run(main())
