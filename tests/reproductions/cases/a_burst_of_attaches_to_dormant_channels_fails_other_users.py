"""One user attaches to 40,000 of their own dormant channels at once, on disks whose reads take 3 ms. Other users' calls must go on.

Promise 13 says that other subjects' calls succeed whatever one subject sends. An attach enters the log, and its shard applies nothing
behind it until its record has been looked up. No attach is refused until the backlog has lasted for a second, and by then all are in.
The delay stands for an index that is far larger than the page cache.
With CONTROL=1 the user makes as many attaches to a thousand channels. ATTACHES and READ_MICROS change the sizes.
"""

import asyncio
import collections
import hashlib
import logging
import os
import time

from cluster import Knob, shim
from verdict import judge, require, say
from wire import Bystander, Native, crowd, secure_cluster, terms, token

import runnel
from runnel.wire import runnel_pb2 as pb

CHANNELS, ATTACHES, READ_MICROS = (
    450_000,
    int(os.environ.get("ATTACHES", 40_000)),
    int(os.environ.get("READ_MICROS", 3_000)),
)
AT_ONCE = 1_000
logging.disable(logging.WARNING)
reads = Knob()
cluster = secure_cluster(disk_mib=20_000, shards=18, env=lambda node: shim(SHIM_READ=reads))
access = token("alice", "send consume", "chat", prefix="alice/")


def name(number: int) -> str:
    """Long names make the index outgrow its cache with few channels."""
    return "alice/" + hashlib.shake_128(b"%d" % number).hexdigest(120)


def make(index: int) -> None:
    router, by_shard = Native(1, access), collections.defaultdict(list)
    for channel in (name(number).encode() for number in range(index, CHANNELS, 3)):
        by_shard[router.shard_of(b"chat", channel)].append(channel)
    for shard, names in by_shard.items():
        client = Native(router.leaders[shard], access).open(shard)
        while names:
            batch, names = names[:AT_ONCE], names[AT_ONCE:]
            answers = client.calls(
                [pb.Call(shard=shard, topic=b"chat", channel=it, send=pb.Send(body=b"hi")) for it in batch]
            )
            names += [
                channel for channel, answer in zip(batch, answers, strict=True) if not answer.HasField("sent")
            ]


async def attach_to_all() -> collections.Counter:
    client = runnel.Client(cluster.servers, tls=cluster.access["RUNNEL_TLS_CA"], token=access)
    await client.ready()
    names = [name(number % (1_000 if os.environ.get("CONTROL") else CHANNELS)) for number in range(ATTACHES)]
    results = await asyncio.gather(*[client.attach(it, topic="chat") for it in names], return_exceptions=True)
    client.abort()
    return collections.Counter(it.code.name if isinstance(it, Exception) else "ok" for it in results)


for maker in crowd(3, make):
    maker.join()
    require(maker.exitcode == 0, "The channels could not be made.")
# They fall dormant. A restart spares the case the two minutes that this takes.
time.sleep(12)
cluster.kill(*cluster.ids)
for node in cluster.ids:
    cluster.start(node)
require(cluster.comes_to_rest(), "The cluster did not come back.")
reads.set(READ_MICROS)
bystander = Bystander()
time.sleep(5)
require(not bystander.end("Before the burst").failed, "The bystander suffered even before the burst.")

elections, bystander, began = terms(), Bystander(), time.time()
outcomes = asyncio.run(attach_to_all())
say(f"After {time.time() - began:.1f} s, the attaches have ended as {dict(outcomes)}.")
time.sleep(2)
bystander.end("Beside the burst")
judge(
    not bystander.failed and bystander.worst < 2,
    f"There were {terms() - elections} elections. {bystander.summary}",
)
