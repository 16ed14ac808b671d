"""One of three nodes has long been down. The other two reboot, and one comes back with a wall clock that is 5 s out."""
import asyncio, signal, uuid
from cluster import Cluster, Knob, sh, shim
from probes import connect, failing, probe_until_served, require_service, tally
from verdict import judge, say


async def reboot(cluster, name):
    await asyncio.to_thread(cluster.kill, 1, 2, sig=signal.SIGTERM)
    with open(name, "w") as file:
        print(uuid.uuid4(), file=file)
    sh(f"mount --bind {name} /proc/sys/kernel/random/boot_id")
    for node in 1, 2:
        cluster.start(node)


async def main():
    clock = Knob()
    cluster = Cluster(3, shards=6, env=lambda node: shim(SHIM_CLOCK=clock) if node == 1 else {})
    client, channels = await connect(cluster)
    cluster.kill(3)
    await asyncio.sleep(15)
    # This shows that the two have enough witnesses.
    await reboot(cluster, "first-boot")
    await require_service(client, channels, "after a reboot with right clocks")
    await asyncio.sleep(12)
    clock.set(5)
    await reboot(cluster, "second-boot")
    outcomes = await probe_until_served(client, channels, 25)
    say("Sends after a reboot with one wrong clock:", tally(outcomes))
    cluster.show_status()
    judge(not failing(outcomes), f"With two of three nodes up, {len(failing(outcomes))} of {len(channels)} shards took no send for 25 s.")

asyncio.run(main())
