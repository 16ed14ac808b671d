"""One of three nodes dies during a burst of sends, beside a full one that is far behind and has to keep only the log."""
# QUIET lets the burst end, and so many seconds pass, before the death. That is the control.
import asyncio, os
from paused_replica import fall_behind, stuck_shards
from verdict import judge, say

BURST_MIB, QUIET = 40, float(os.environ.get("QUIET", 0))


async def die_in_a_burst(shards):
    """Gives the shards that are stuck. Whether any are depends on how much of the burst was under way."""
    cluster, client, holds = await fall_behind(shards, free_mib=10)
    body = os.urandom(256 << 10)
    sends = [client.send(f"backlog{n % 40}", body, timeout=5) for n in range(4 * BURST_MIB)]
    await (asyncio.gather(*sends, asyncio.sleep(QUIET)) if QUIET else asyncio.wait(sends, return_when=asyncio.FIRST_COMPLETED))
    cluster.kill(1)
    await asyncio.gather(*sends, asyncio.sleep(15), return_exceptions=True)
    stuck = await stuck_shards(holds, 15)
    say("MiB used:", cluster.used_mib())
    cluster.show_status()
    client.abort()
    cluster.end()
    return stuck


async def main():
    for shards in 12, 3, 12:
        if stuck := await die_in_a_burst(shards):
            break
    judge(not stuck, f"From 15 s after the node's death, {len(stuck)} of {shards} shards took no commit for 15 s, with no other load.")

asyncio.run(main())
