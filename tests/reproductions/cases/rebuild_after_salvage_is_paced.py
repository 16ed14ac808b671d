"""After a salvage, shards that have one copy are rebuilt no faster than `--move-rate`."""
import asyncio, os, time
from cluster import addr
from operator_steps import empty, founded_by_init, salvage
from probes import connect
from verdict import judge, require


async def main():
    cluster = founded_by_init(3, shards=2, env=lambda node: {"RUNNEL_MOVE_RATE": "1MiB"})
    client, channels = await connect(cluster)
    for _ in range(100):
        await asyncio.gather(*[client.send(name, os.urandom(1 << 19)) for name in channels.values()])
    await asyncio.sleep(12)
    if os.environ.get("CONTROL"):
        cluster.kill(3)
        empty(cluster, 3)
        cluster.start(3)
    else:
        cluster.kill(2, 3)
        await asyncio.sleep(5)
        require(salvage(cluster, addr(2), addr(3)).returncode == 0, "The salvage failed.")
        for node in (4, 5):
            cluster.start(node, join=True)
    began = time.time()
    await asyncio.sleep(2)
    is_whole = cluster.comes_to_rest(40)
    cluster.show_status()
    judge(is_whole, f"100 MiB {'were' if is_whole else 'were not'} rebuilt in {time.time() - began:.0f} s, with a --move-rate of 1 MiB.")

asyncio.run(main())
