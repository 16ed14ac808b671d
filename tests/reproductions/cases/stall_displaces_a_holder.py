"""A holder reconnects at once while its shard waits for two slow disks, and a pool takes its channel all the same."""
# The second kind of round is the failure of journal 732: the attach itself waits for the log, and is retried.
import asyncio, time

from cluster import Knob, shim
from probes import connect
from proxies import Links
from verdict import judge, require, say

STALL = 5
sync_ms = {node: Knob() for node in (1, 2, 3)}


async def keeps_its_channel(links, cluster, name, *, stalls, reconnects, attaches_late=False):
    await links.break_clients(0)
    holder, _ = await connect(cluster)
    holder_s_ends = list(links._client_ends)
    worker, _ = await connect(cluster)
    leader = holder.locate(name).leader
    followers = [sync_ms[node] for node in cluster.ids if node != leader] * stalls
    if not attaches_late:
        hold = await holder.attach(name)
        await holder.send(name, b"a long job")
        await hold.next()
    async with worker.join(prefix=name, deadline=120) as pool:
        borrowing = asyncio.ensure_future(anext(pool))
        await asyncio.sleep(1)
        for follower in followers:
            follower.set(STALL * 1000)
        if attaches_late:
            attaching = asyncio.ensure_future(holder.attach(name, timeout=30))
            await asyncio.sleep(0.05)
        began, sending = time.time(), worker.send(name, b"more", timeout=30)
        await asyncio.sleep(0.2)
        if reconnects:
            known, broke = len(links._client_ends), time.time()
            for end in holder_s_ends:
                end.close()
            while len(links._client_ends) < known + len(cluster.ids):
                require(time.time() < broke + 1, "The holder did not reconnect within 1 s. The machine may be too busy.")
                await asyncio.sleep(0.005)
            say(f"{name}: the holder had new connections after {time.time() - broke:.2f} s.")
        await asyncio.sleep(2)
        for follower in followers:
            follower.set(0)
        await sending
        say(f"{name}: a send took {time.time() - began:.1f} s, and the shard has", "the same leader." if worker.locate(name).leader == leader else "another leader.")
        if attaches_late:
            hold = await attaching
        await asyncio.sleep(4)
        is_kept = not hold.lost and not borrowing.done()
        say(f"{name}: the hold was", f"lost with {hold.lost.code.name}," if hold.lost else "kept,",
            "and the channel was", "lent." if borrowing.done() else "not lent.")
        borrowing.cancel()
    await asyncio.gather(holder.close(), worker.close())
    require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not come to rest.")
    return is_kept


async def main():
    links = Links()
    cluster = await links.found_cluster(3, shards=1, env=lambda node: shim(SHIM_SYNC=sync_ms[node]))
    controls = [await keeps_its_channel(links, cluster, "only-a-reconnect", stalls=False, reconnects=True),
                await keeps_its_channel(links, cluster, "only-a-stall", stalls=True, reconnects=False),
                await keeps_its_channel(links, cluster, "only-a-late-attach", stalls=True, reconnects=False, attaches_late=True)]
    require(all(controls), "A holder lost its channel in a control.")
    kept = [await keeps_its_channel(links, cluster, f"{kind}-{n}", stalls=True, reconnects=True, attaches_late=kind == "attaching")
            for kind in ("holding", "attaching") for n in range(2)]
    judge(all(kept), f"In {kept.count(False)} of {len(kept)} tries, a pool took the channel of a holder that had reconnected within 1 s.")

asyncio.run(main())
