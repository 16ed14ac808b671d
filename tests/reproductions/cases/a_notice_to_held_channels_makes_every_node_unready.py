"""One user sends a notice to each of many quiet channels that are held. A balancer must keep a node to send clients to.

Leaders have the held records in memory, so they refuse nothing and serve everybody at once. Followers have let them go, and fall
seconds behind in looking them up. Every node follows some shard, so all answer /readyz with 503 together, and a balancer that goes by it
has no node left. The case probes as the chart does: every 5 s, and a node is out from its second failure until its next success.
The delay stands for an index that is far larger than the page cache, and the small cache spares the case two minutes of quiet.
With CONTROL=1 the user makes as many sends to a hundredth of the channels. CHANNELS and READ_MICROS change the sizes.
"""

import collections
import contextlib
import hashlib
import os
import threading
import time

from cluster import Knob, shim
from verdict import judge, require, say
from wire import (
    TURNED_AWAY,
    Bystander,
    Http,
    Native,
    admin,
    crowd,
    disperse,
    processes,
    secure_cluster,
    terms,
    token,
)

from runnel.wire import runnel_pb2 as pb

CHANNELS, READ_MICROS = int(os.environ.get("CHANNELS", 450_000)), int(os.environ.get("READ_MICROS", 5_000))
AT_ONCE, PERIOD, SECONDS = 1_000, 5, 45
reads = Knob()
cluster = secure_cluster(
    disk_mib=20_000, shards=3, env=lambda node: shim(SHIM_READ=reads) | {"RUNNEL_CACHE_BYTES": "32MiB"}
)
access, go = token("alice", "send consume", "chat", prefix="alice/"), processes.Event()
held, sent = processes.RawArray("q", 3), processes.RawArray("q", 3)


def hold_and_notify(index: int) -> None:
    """Holds the channels of one shard. Long names make the index outgrow its cache with few of them."""
    router, shard = Native(1, access), index + 1
    client = Native(router.leaders[shard], access).open(shard)
    names = (
        b"alice/" + hashlib.shake_128(b"%d" % number).hexdigest(120).encode() for number in range(CHANNELS)
    )
    names = [name for name in names if router.shard_of(b"chat", name) == shard]

    def call_all(names: list[bytes], done, answer: str, **kind) -> None:
        while names:
            batch, names = names[:AT_ONCE], names[AT_ONCE:]
            answers = client.calls(
                [pb.Call(shard=shard, topic=b"chat", channel=name, **kind) for name in batch]
            )
            names += [name for name, it in zip(batch, answers, strict=False) if not it.HasField(answer)]
            done[index] += sum(it.HasField(answer) for it in answers)

    call_all(names, held, "held", attach=pb.Attach(window=1))
    while not go.wait(1):
        client.request(ping=pb.Empty())
    # The user gives up if the shard's leader changes.
    with contextlib.suppress(*TURNED_AWAY):
        call_all(
            names[: len(names) // 100] * 100 if os.environ.get("CONTROL") else names,
            sent,
            "sent",
            send=pb.Send(body=b"notice"),
        )
        while True:
            client.request(ping=pb.Empty())
            time.sleep(1)


users, began = crowd(3, hold_and_notify), time.time()
while sum(held) < CHANNELS:
    require(
        time.time() < began + 200 and all(it.is_alive() for it in users),
        f"Only {sum(held)} channels are held.",
    )
    time.sleep(0.5)
say("The channels are held.")
time.sleep(15)
require(cluster.comes_to_rest(), "The cluster did not come to rest.")
reads.set(READ_MICROS)

failures, without_node = collections.Counter(), 0


def probe(node: int) -> None:
    failures[node] = 0 if Http(node, admin())("GET", "/readyz")[0] == 200 else failures[node] + 1


elections, bystander = terms(), Bystander(live=True)
go.set()
for _ in range(SECONDS // PERIOD):
    for node in cluster.ids:
        threading.Thread(target=probe, args=(node,)).start()
    time.sleep(PERIOD)
    say(f"{sum(sent)} sends are acknowledged. Probes that have failed in a row: {dict(failures)}")
    if min(failures.values()) >= 2:
        if not without_node:
            cluster.show_status()
        without_node += PERIOD
bystander.end("Straight at the nodes")
disperse(users)
judge(
    not without_node,
    f"The chart's probes left no node ready for {without_node} s, with {terms() - elections} elections. At the nodes, {bystander.summary}",
)
