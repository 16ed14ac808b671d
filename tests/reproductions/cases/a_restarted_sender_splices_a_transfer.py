"""A node is killed and restarted while the first chunks of its transfers are still in a proxy, on their way over a narrow link.

Three nodes, each behind a proxy that passes on what it has taken before it closes, as a sidecar does. Node 3 is being rebuilt. Promises 1, 3
and 10: an acknowledged message is never lost and is stored once, and a node with an empty disk catches up before it answers.

The receiver repeats its pull of chunk 0, and the restarted sender begins another export under the same id. The receiver then gets chunk 0
of the first export from the old connection, and the rest from the second. With CONTROL=1 the sender is not restarted.
"""

import asyncio
import collections
import os
import time

from cluster import PORT, Cluster, ip
from ledger import Ledger
from operator_steps import empty
from probes import connect
from verdict import judge, require, say

import runnel

CONTROL = os.environ.get("CONTROL")
CHANNELS, SIZE, RATE = 6000, 20_000, 1.5e6


class Proxies:
    """While `is_narrow`, each connection carries RATE bytes a second towards node 3. `waiting` is what the proxies hold of each sender."""

    def __init__(self):
        self.is_narrow, self.waiting = False, collections.Counter()

    async def start(self):
        self.servers = [await asyncio.start_server(self.handle, ip(node), PORT) for node in (1, 2, 3)]

    async def handle(self, reader, writer):
        caller, called = writer.get_extra_info("peername")[0], writer.get_extra_info("sockname")[0]
        try:
            node_reader, node_writer = await asyncio.open_connection(called, PORT + 1)
        except OSError:
            return writer.close()
        await asyncio.gather(
            self.copy(reader, node_writer, caller, called), self.copy(node_reader, writer, called, caller)
        )

    async def copy(self, reader, writer, source, destination):
        # At most 4 MiB.
        queue = asyncio.Queue(64)

        async def forward():
            while data := await queue.get():
                if self.is_narrow and destination == ip(3):
                    await asyncio.sleep(len(data) / RATE)
                self.waiting[source, destination] -= len(data)
                if not writer.is_closing():
                    writer.write(data)
            writer.close()

        task, data = asyncio.create_task(forward()), True
        while data:
            try:
                data = await reader.read(1 << 16)
            except OSError:
                data = b""
            self.waiting[source, destination] += len(data)
            await queue.put(data)
        await task


async def compare(client, ledger):
    """Counts the channels by how they differ from what was acknowledged."""
    counts = collections.Counter()

    async def one(name):
        try:
            held = [(it.text, it.position) async for it in client.replay(name)]
        except runnel.Error as error:
            require(error.code.name in ("NO_SUCH_CHANNEL", "NOT_HELD", "DAMAGED"), f"A read failed: {error}")
            counts[error.code.name] += 1
            return
        sent = list(ledger.acknowledged[name].items())
        counts[
            "right" if held == sent else "lacks a message" if set(sent) - set(held) else "has a message twice"
        ] += 1

    for at in range(0, CHANNELS, 200):
        await asyncio.gather(*map(one, ledger.names[at : at + 200]))
    return counts


async def main():
    proxies = Proxies()
    await proxies.start()
    cluster = Cluster(3, start=False, listen=lambda node: f"{ip(node)}:{PORT + 1}")
    await asyncio.to_thread(cluster.found)
    client, _ = await connect(cluster)
    ledger = Ledger(client, [f"chat{n}" for n in range(CHANNELS)], size=SIZE)
    for at in range(0, CHANNELS, 200):
        await asyncio.gather(*map(ledger.send, ledger.names[at : at + 200]))
    cluster.kill(3)
    empty(cluster, 3)
    await asyncio.sleep(11)
    ledger.size = 0
    await asyncio.gather(*map(ledger.send, ledger.names[::4]))

    proxies.is_narrow = True
    cluster.start(3)
    end = time.time() + 20
    while proxies.waiting[ip(1), ip(3)] < 1 << 20:
        require(time.time() < end, "Node 1 sent no chunks.")
        await asyncio.sleep(0.005)
    await asyncio.sleep(3.6)
    say("The proxies hold", {pair: count for pair, count in proxies.waiting.items() if count})
    if not CONTROL:
        cluster.kill(1)
        cluster.start(1)
    await asyncio.sleep(1.6)
    proxies.is_narrow = False
    require(set(ledger.outcomes) == {"ok"}, f"Some sends failed: {ledger.outcomes}")
    require(await asyncio.to_thread(cluster.comes_to_rest, 90), "The cluster did not come to rest.")
    say((await asyncio.to_thread(cluster.cli, "cluster", "status")).stdout.splitlines()[0])
    counts = await compare(client, ledger)
    judge(
        set(counts) == {"right"},
        f"With all nodes up and at rest, the {CHANNELS} channels are: {dict(counts)}.",
    )


asyncio.run(main())
