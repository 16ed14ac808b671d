"""A pool's worker blocks its event loop past its deadline, with a small job and with one that fills its socket. Neither is an attempt."""
import asyncio, threading, time
import runnel
from cluster import Cluster
from probes import connect
from verdict import judge, require

DEADLINE = 5


async def block(servers, name, has_loan):
    async with runnel.Client(servers) as worker, worker.join(prefix=name, deadline=DEADLINE) as pool:
        loan = await anext(pool)
        await loan.next()
        has_loan.set()
        time.sleep(DEADLINE + 4)


async def main():
    cluster = Cluster(3, shards=3)
    client, _ = await connect(cluster)

    async def attempts_after_blocking(name, later_messages):
        await client.send(name, "blocks")
        has_loan = threading.Event()
        threading.Thread(target=lambda: asyncio.run(block(cluster.servers, name, has_loan)), daemon=True).start()
        require(await asyncio.to_thread(has_loan.wait, 20), "The worker got no loan.")
        for _ in range(later_messages):
            await client.send(name, bytes(900_000))
        await asyncio.sleep(DEADLINE + 1)
        return (await client.inspect(name)).groups["default"].paused.attempts

    counted = await asyncio.gather(attempts_after_blocking("small", 0), attempts_after_blocking("large", 8))
    judge(counted == [0, 0], f"The two overruns were counted as {counted} attempts.")

asyncio.run(main())
