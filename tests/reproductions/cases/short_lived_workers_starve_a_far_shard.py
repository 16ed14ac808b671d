"""Workers with room for several loans are replaced after a few, and one node is farther from them than the others."""
# ROUND_TRIP_MS=0, CONCURRENCY=1 and LOANS=100000 are the controls.
import asyncio, collections, json, os, time

from cluster import Cluster, addr
from links import Links, both_ways, host
from probes import connect
from verdict import judge, require, say

ROUND_TRIP_MS, CONCURRENCY, LOANS, WORK_MS = (int(os.environ.get(*it)) for it in [
    ("ROUND_TRIP_MS", 20), ("CONCURRENCY", 16), ("LOANS", 10), ("WORK_MS", 0)])
FAR, CLIENT_HOST, SECONDS = 3, 1, int(os.environ.get("SECONDS_", 25))
EARLY_SECONDS = 25


def leader_of(cluster, name):
    return json.loads(cluster.cli("channel", "inspect", name, "--json", check=True).stdout)["leader"]


async def main():
    links = Links()
    cluster = Cluster(3, shards=os.environ.get("SHARDS"))
    client, channels = await connect(cluster)
    for name in channels.values():
        await client.append(name, [b"job"] * 5000)
    far_id = next(it.id for it in (await client.admin.describe()).members if it.address == addr(FAR))
    far = [name for name in channels.values() if leader_of(cluster, name) == far_id]
    links.harm(both_ways([host(FAR)], [CLIENT_HOST] + ([] if os.environ.get("ONLY_THE_CLIENT") else [host(1), host(2)])), ROUND_TRIP_MS // 2)
    lent, workers, end = collections.Counter(dict.fromkeys(channels.values(), 0)), 0, time.monotonic() + SECONDS
    early_end, early_firsts = time.monotonic() + EARLY_SECONDS, []
    while time.monotonic() < end:
        workers += 1
        async with client.join(concurrency=CONCURRENCY, turn=1) as pool:
            for number in range(LOANS):
                async with await anext(pool) as loan:
                    if number == 0 and time.monotonic() < early_end:
                        early_firsts.append(loan.channel)
                    lent[loan.channel] += 1
                    message = await loan.next()
                    await asyncio.sleep(WORK_MS / 1000)
                    await loan.commit(message)
                if time.monotonic() > end:
                    break
        await asyncio.sleep(0.05)
    say("Loans of the far node's channels:", [lent[name] for name in far])
    say("Loans of the others:", [count for name, count in lent.items() if name not in far])
    require(far and lent.total() >= 5 * len(lent), "The workers were too slow, or the far node leads nothing.")
    starved = [name for name in far if not lent[name]]
    # Each worker's first shard is drawn at random, so a few may have had bad luck.
    # However long the case runs, the far node must have its share of first loans from the start.
    early, share = sum(name in far for name in early_firsts), len(early_firsts) * len(far) / len(lent)
    judge(4 * len(starved) <= len(far) and early >= share / 3,
          f"{workers} workers in a row had {lent.total()} loans, and {len(starved)} of the far node's {len(far)} channels got none. "
          f"In the first {EARLY_SECONDS} s it gave {early} of {len(early_firsts)} first loans.")

asyncio.run(main())
