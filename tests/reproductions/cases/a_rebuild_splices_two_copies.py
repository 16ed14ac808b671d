"""The two nodes of one zone come back with empty disks, and one of them has a narrow link for its first six seconds.

No shard has more than one replica in that zone. Promises 1, 3 and 10: an acknowledged message is never lost and is stored once, and
a node with an empty disk catches up before it answers.

A receiver repeats its pull of chunk 0 while that chunk is on its way. A sender remembers only 64 exports, and the other node's pulls
push the first ones out. The repeated pull then begins another export under the same id, with other chunk sizes and perhaps a
later checkpoint, and the receiver joins chunk 0 of the first to the rest of the second. With CONTROL=1 the link is not narrow.
"""

import asyncio
import collections
import os

from ledger import Ledger
from links import Links, host, one_way
from operator_steps import empty, founded_by_init
from probes import connect
from verdict import judge, require, say

import runnel

CONTROL = os.environ.get("CONTROL")
SHARDS, CHANNELS, SIZE = int(os.environ.get("SHARDS", 280)), 8000, 50_000


async def compare(client, ledger):
    """Counts the channels by how they differ from what was acknowledged."""
    counts, examples = collections.Counter(), {}

    async def one(name):
        try:
            held = [(it.text, it.position) async for it in client.replay(name)]
        except runnel.Error as error:
            require(error.code.name == "NO_SUCH_CHANNEL", f"A read failed: {error}")
            held = []
        sent = list(ledger.acknowledged[name].items())
        kind = (
            "right"
            if held == sent
            else "gone"
            if not held
            else "lacks a message"
            if set(sent) - set(held)
            else "has a message twice"
        )
        counts[kind] += 1
        examples[kind] = [[f"{text.strip()} at {position}" for text, position in it] for it in (sent, held)]

    for at in range(0, CHANNELS, 200):
        await asyncio.gather(*map(one, ledger.names[at : at + 200]))
    for kind in examples.keys() - {"right"}:
        say(
            f"One that {'is ' * (kind == 'gone')}{kind}: acknowledged {examples[kind][0]}, and read {examples[kind][1]}"
        )
    return counts


async def main():
    links = Links()
    cluster = founded_by_init(4, shards=SHARDS, zone=lambda node: "abcc"[node - 1])
    client, _ = await connect(cluster)
    require(
        not any({3, 4} <= set(it.nodes) for it in (await client.admin.describe()).shards),
        "A shard has two replicas in one zone.",
    )
    ledger = Ledger(client, [f"chat{n}" for n in range(CHANNELS)], size=SIZE)
    for at in range(0, CHANNELS, 200):
        await asyncio.gather(*map(ledger.send, ledger.names[at : at + 200]))
    cluster.kill(3, 4)
    for node in 3, 4:
        empty(cluster, node)
    await asyncio.sleep(11)

    async def keep_sending():
        ledger.size = 0
        for n in range(60):
            await asyncio.gather(*map(ledger.send, ledger.names[n::200]), asyncio.sleep(0.1))

    mend = links.harm(one_way([host(1), host(2)], [host(4)]), bytes_per_s=0 if CONTROL else 1_500_000)
    cluster.start(4)
    await asyncio.sleep(1.5)
    cluster.start(3)
    await asyncio.sleep(1.5)
    sending = asyncio.create_task(keep_sending())
    await asyncio.sleep(3)
    mend()
    await sending
    require(set(ledger.outcomes) == {"ok"}, f"Some sends failed: {ledger.outcomes}")
    require(await asyncio.to_thread(cluster.comes_to_rest, 90), "The cluster did not come to rest.")
    say(cluster.cli("cluster", "status").stdout.splitlines()[0])
    counts = await compare(client, ledger)
    judge(
        set(counts) == {"right"},
        f"With all nodes up and at rest, the {CHANNELS} channels are: {dict(counts)}.",
    )


asyncio.run(main())
