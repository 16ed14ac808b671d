"""A living pool worker is cut off for 4 s, and meanwhile the leader that has taken it for dead restarts."""
import asyncio
from proxies import Links
from probes import connect
from verdict import judge


async def main():
    links = Links()
    cluster = await links.found_cluster(3, shards=1)
    worker, _ = await connect(cluster)
    await worker.send("healthy", b"a long job")
    leader = worker.locate("healthy").leader
    async with worker.join(prefix="healthy", deadline=120) as pool, await anext(pool) as loan:
        await loan.next()
        outage = asyncio.create_task(links.break_clients(4))
        await asyncio.sleep(2)
        cluster.kill(leader)
        cluster.start(leader)
        await outage
        await asyncio.sleep(5)
        attempts = (await worker.inspect("healthy", timeout=20)).groups["default"].paused.attempts
    judge(not attempts, f"No worker died and none called fail, and {attempts} attempts stayed counted.")

asyncio.run(main())
