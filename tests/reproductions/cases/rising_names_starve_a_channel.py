"""A pool has a steady backlog of jobs whose names rise, and one early job fails once."""
# NAMES=random is the control.
import asyncio, itertools, os, time, uuid

from cluster import Cluster
from probes import connect
from verdict import judge, require, say

BACKLOG, RATE, ROUNDS = 12_000, 600, int(os.environ.get("ROUNDS", 4))
numbers, lent, again = itertools.count(), [], {}


def name():
    number = next(numbers)
    return f"job/{uuid.uuid4() if os.environ.get('NAMES') == 'random' else f'{number:09}'}"


async def main():
    cluster = Cluster(3, shards=1)
    client, _ = await connect(cluster)
    await asyncio.gather(*[client.send(name(), b"job", timeout=60) for _ in range(BACKLOG)])
    # A checkpoint comes within 10 s.
    await asyncio.sleep(11)
    waiting, failed = {}, []

    async def handle(loan):
        await asyncio.sleep(50 / RATE)
        if loan.channel in waiting:
            again[loan.channel] = len(lent) - waiting[loan.channel]
        lent.append(loan.channel)
        message = await loan.next()
        if len(lent) >= 100 and not failed:
            failed.append(loan.channel)
            waiting[loan.channel] = len(lent)
            return await loan.fail("once")
        # One job comes for each that is done, so the backlog neither grows nor shrinks.
        await asyncio.gather(loan.commit(message), client.send(name(), b"job"))

    worker, began = asyncio.create_task(client.join(prefix="job/", concurrency=50).run(handle)), time.monotonic()
    while not failed:
        await asyncio.sleep(0.1)
    await client.send("job/-urgent", b"job")
    waiting["job/-urgent"] = len(lent)
    while len(again) < 2 and len(lent) < ROUNDS * BACKLOG and time.monotonic() < began + 400:
        await asyncio.sleep(0.5)
    say("The channels that were lent, and after how many other loans:", again)
    require(len(again) == 2 or len(lent) >= ROUNDS * BACKLOG, "The worker was too slow.")
    for channel in waiting.keys() - again.keys():
        say(channel, (await client.inspect(channel)).groups["default"])
    judge(len(again) == 2, f"With a steady backlog of {BACKLOG}, {2 - len(again)} of 2 channels were still not lent after {len(lent)} loans "
                           f"in {time.monotonic() - began:.0f} s.")

asyncio.run(main())
