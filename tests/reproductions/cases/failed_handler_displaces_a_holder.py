"""A pool's handler gives its loan back, a named `attach` takes the channel, and the handler then raises. The holder must keep it."""
import asyncio, logging

import runnel
from cluster import Cluster
from probes import connect
from verdict import judge, require, say

cluster = Cluster(3, shards=6)
logging.disable(logging.CRITICAL)


async def holder_s_fate(worker, server, name, raises):
    has_let_go, has_holder = asyncio.Event(), asyncio.Event()
    pool = worker.join(prefix=name, concurrency=1)

    async def handle(loan):
        pool.close()
        await loan.next()
        await loan.detach()
        has_let_go.set()
        await has_holder.wait()
        if raises:
            raise RuntimeError("the handler's clean-up failed")

    await server.send(name, "hello")
    running = asyncio.create_task(pool.run(handle))
    await asyncio.wait_for(has_let_go.wait(), 20)
    hold = await server.attach(name)
    message = await asyncio.wait_for(hold.next(), 20)
    has_holder.set()
    await running
    attempts = (await server.inspect(name)).groups["default"].paused.attempts
    try:
        await hold.commit(message)
        fate = "ok"
    except runnel.Refused as error:
        fate = error.code.name
    say(f"{name}: the named holder's commit was {fate}, and the channel had {attempts} failed attempts.")
    return fate


async def main():
    (worker, _), (server, _) = await connect(cluster), await connect(cluster)
    require(await holder_s_fate(worker, server, "control", False) == "ok", "The holder lost the channel without the exception too.")
    fates = [await holder_s_fate(worker, server, f"raises-{number}", True) for number in range(3)]
    judge(set(fates) == {"ok"}, f"The commits of connected named holders, whom no application had replaced, ended as {fates}.")


asyncio.run(main())
