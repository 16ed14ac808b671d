"""A worker that was frozen answers an old offer, while the holder is away for only a second."""
# FIRST_ABSENCE=1 is the control: the channel is then never offered.
import asyncio, multiprocessing, os, signal, time

import runnel
from cluster import Cluster
from probes import connect
from runnel._connection import split_address
from verdict import judge, require, say

FIRST_ABSENCE, SECOND_ABSENCE = float(os.environ.get("FIRST_ABSENCE", 4)), 1


async def work(servers):
    async with runnel.Client(servers) as client, client.join(prefix="chat") as pool:
        async for loan in pool:
            say("The worker has been lent", loan.channel)
            await asyncio.sleep(60)


class Network:
    """Breaks a client's connections, and refuses its new ones for a while."""

    def __init__(self, client):
        self.transports, self.is_down = [], False
        client._engine.settings.dialer.dial = self.dial

    async def dial(self, address, protocol):
        if self.is_down:
            raise ConnectionRefusedError
        transport, _ = await asyncio.get_running_loop().create_connection(lambda: protocol, *split_address(address))
        self.transports.append(transport)

    async def fail(self, seconds):
        self.is_down = True
        while self.transports:
            self.transports.pop().abort()
        await asyncio.sleep(seconds)
        self.is_down = False


async def main(worker):
    operator, _ = await connect(cluster)
    client = runnel.Client(cluster.servers, name="holder")
    network = Network(client)
    hold = await client.attach("chat")
    await operator.send("chat", b"question")
    message = await hold.next()
    await asyncio.sleep(2)
    os.kill(worker.pid, signal.SIGSTOP)
    await network.fail(FIRST_ABSENCE)
    await client.inspect("chat")
    await asyncio.sleep(10)
    require((await operator.inspect("chat")).groups["default"].holder == "holder", "The holder did not get its channel back.")

    say("The holder has had its hold for 10 s. It loses its connections again, and the worker wakes.")
    began, outage = time.monotonic(), asyncio.create_task(network.fail(SECOND_ABSENCE))
    await asyncio.sleep(0.2)
    os.kill(worker.pid, signal.SIGCONT)
    await outage
    try:
        await hold.commit(message)
        outcome = "ok"
    except runnel.Error as error:
        outcome = error.code.name
    away = time.monotonic() - began
    require(away < 2.8, "The holder took too long to reconnect.")
    judge(outcome == "ok", f"After an absence of at most {away:.1f} s, the holder's commit was {outcome}.")

cluster = Cluster(3, shards=1)
worker = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(work(cluster.servers)), daemon=True)
worker.start()
asyncio.run(main(worker))
