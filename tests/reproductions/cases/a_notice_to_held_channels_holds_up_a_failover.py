"""One user sends a notice to each of many quiet channels that are held, and then a node dies. Its shards must serve within 10 s.

Promise 11 says that a shard with a majority accepts messages within 10 s. A leader has the held records in memory, so it rations
nothing. Both followers have let them go, and fall half a minute behind in looking them up. The next leader must first apply all of that.
The delay stands for an index that is far larger than the page cache, and the small cache spares the case two minutes of quiet.
With CONTROL=1 the user makes as many sends to a hundredth of the channels. CHANNELS and READ_MICROS change the sizes.
"""

import contextlib
import hashlib
import os
import time

from cluster import Knob, shim
from verdict import judge, require, say
from wire import TEXT, TURNED_AWAY, Http, Native, admin, crowd, disperse, processes, secure_cluster, token

from runnel.wire import runnel_pb2 as pb

CHANNELS, READ_MICROS = int(os.environ.get("CHANNELS", 450_000)), int(os.environ.get("READ_MICROS", 5_000))
AT_ONCE = 1_000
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
            names += [name for name, it in zip(batch, answers, strict=True) if not it.HasField(answer)]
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

go.set()
began = time.time()
while sum(sent) < CHANNELS and time.time() < began + 30:
    time.sleep(0.2)
disperse(users)
say(f"{sum(sent)} sends are acknowledged.")

router = Native(1, access)
path = next(f"/v1/topics/chat/by/{n}" for n in range(100) if router.shard_of(b"chat", b"by/%d" % n) == 1)
victim = router.leaders[1]
cluster.kill(victim)
killed, bystander = time.time(), Http(victim % 3 + 1, admin())
while time.time() < killed + 120 and bystander("POST", path, b"hello", TEXT)[0] != 204:
    time.sleep(0.1)
outage = time.time() - killed
judge(outage < 10, f"Shard 1 took its first message {outage:.0f} s after its leader's death.")
