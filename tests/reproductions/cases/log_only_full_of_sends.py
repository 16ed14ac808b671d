"""A node dies during a burst of sends, beside a full one that is far behind. Commits may wait, but status says so, and nothing is lost."""
# QUIET lets the burst end, and so many seconds pass, before the death. That is the control.
import asyncio, os
from assumptions import RecordingClient, conclude
from paused_replica import fall_behind, flaws_after_healing, stuck_shards
from verdict import say

BURST_MIB, QUIET = 40, float(os.environ.get("QUIET", 0))


async def die_in_a_burst(shards):
    """Gives the shards that were stuck, and the flaws. Whether any were depends on how much of the burst was under way."""
    cluster, client, holds = await fall_behind(shards, free_mib=10, client_type=RecordingClient)
    body = os.urandom(256 << 10)
    sends = [client.send(f"backlog{n % 40}", body, timeout=5) for n in range(4 * BURST_MIB)]
    await (asyncio.gather(*sends, asyncio.sleep(QUIET)) if QUIET else asyncio.wait(sends, return_when=asyncio.FIRST_COMPLETED))
    cluster.kill(1)
    await asyncio.gather(*sends, asyncio.sleep(15), return_exceptions=True)
    stuck = await stuck_shards(holds, 15)
    say("MiB used:", cluster.used_mib())
    flaws = await flaws_after_healing(cluster, client, holds, stuck)
    client.abort()
    cluster.end()
    return stuck, flaws


async def main():
    for shards in 12, 3, 12:
        stuck, flaws = await die_in_a_burst(shards)
        if stuck or flaws:
            break
    conclude(flaws, f"{len(stuck)} of {shards} shards waited for the dead node.")

asyncio.run(main())
