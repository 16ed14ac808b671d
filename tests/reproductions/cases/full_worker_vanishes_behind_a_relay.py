"""A worker behind a relay blocks until its socket is full, and then its machine vanishes. That must count as an attempt."""
import asyncio, os, threading, time
from callers import client_at
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from verdict import judge, require

# The case passes with RELAYED=0, and with BACKLOG=0.
WORKER, DEADLINE, RELAYED, BACKLOG = 2, 30, int(os.environ.get("RELAYED", 1)), int(os.environ.get("BACKLOG", 120))


async def block(servers, has_loan):
    worker = client_at(WORKER, servers)
    pool = worker.join(prefix="jobs/", deadline=DEADLINE)
    loan = await anext(pool)
    await loan.next()
    _holds = [await worker.attach(f"other{n}") for n in range(12)]
    has_loan.set()
    time.sleep(300)


async def main():
    links, cluster = Links(), Cluster(3, shards=1)
    client, _ = await connect(cluster)
    await client.send("jobs/1", "takes the machine down")
    if RELAYED:
        links.cut(both_ways([WORKER], [host(client.locate("jobs/1").leader)]))
    has_loan = threading.Event()
    threading.Thread(target=lambda: asyncio.run(block(cluster.servers, has_loan)), daemon=True).start()
    require(await asyncio.to_thread(has_loan.wait, 20), "The worker got no loan.")
    await asyncio.gather(*[client.send(f"other{n % 12}", bytes(200_000)) for n in range(BACKLOG)])
    await asyncio.sleep(3)
    links.cut(both_ways([WORKER], [host(node) for node in cluster.ids]))
    pool = client.join(prefix="jobs/")
    second = await asyncio.wait_for(anext(pool), DEADLINE + 60)
    judge(second.attempt == 2, f"After its first worker had vanished, the job was lent as attempt {second.attempt}.")

asyncio.run(main())
