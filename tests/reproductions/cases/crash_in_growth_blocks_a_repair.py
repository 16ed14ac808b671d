"""A single node crashes as it admits the second. Much later its disk is damaged, and the repair never gets room."""
import asyncio, glob, os, signal, time
import runnel
from cluster import Knob, addr, shim
from operator_steps import founded_by_init
from verdict import judge, require, say

# With CONTROL=1 the node crashes only after the cluster has grown.
CONTROL = os.environ.get("CONTROL")


async def main():
    sync = Knob()
    cluster = founded_by_init(1, shards=8, disk_mib=512, env=lambda node: shim(SHIM_SYNC=sync))
    cluster.disk_mib, cluster.founders = 2048, [1, 2, 3]
    sync.set(100)
    for node in (2, 3):
        cluster.start(node, join=True)
    end = time.time() + 20
    while "admitting" not in cluster.log(1, 30):
        require(time.time() < end, "Nobody was admitted.")
        await asyncio.sleep(0.002)
    await asyncio.sleep(5 if CONTROL else float(os.environ.get("DELAY", 0.25)))
    cluster.kill(1)
    sync.set(0)
    cluster.start(1)
    await asyncio.sleep(6)
    # The crash may have come before any other node had heard of its admission.
    if "--alone" in cluster.cli("node", "status", addr(1)).stdout:
        cluster.vouch(1)
    require(cluster.comes_to_rest(), "The cluster did not grow.")
    is_marked = os.path.exists(f"{cluster.data(1)}/irreplaceable")
    async with runnel.Client(cluster.servers) as client:
        for number in range(280):
            await client.send(f"backlog-{number}", os.urandom(512 << 10))
        for _ in range(30):
            await client.send("small-talk", "hello")
            await asyncio.sleep(1)
    cluster.kill(1, sig=signal.SIGTERM)
    for path in glob.glob(cluster.data(1) + "/index/tables/*"):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 50)[0] ^ 1]), 50)
    cluster.start(1)
    end = time.time() + 60
    while "can't be trusted" not in cluster.log(1, 200):
        require(time.time() < end, "The damage was not noticed.")
        await asyncio.sleep(0.2)
    is_repaired = cluster.comes_to_rest(60)
    cluster.show_status()
    say(cluster.log(1, 4), cluster.used_mib())
    judge(is_repaired, f"The sound disk was marked irreplaceable: {is_marked}. It was repaired within a minute: {is_repaired}.")

asyncio.run(main())
