"""One end user adds producers to 3,600 of their own conversations, which an agent holds, on a node of 1 GiB. The agent must go on.

Promise 13 says that other subjects' calls succeed whatever one subject sends. A hold is charged to its holder for the channel's record,
but it is the sender who makes that grow. So a user who may only send uses up the allowance of the agent that serves all users.
With CONTROL=1 all of a channel's appends have one producer. MEMORY_MIB and CHANNELS change the sizes, such as to 2048 and 7200.
"""

import collections
import os

from cluster import sh
from verdict import judge, require
from wire import Native, secure_cluster, token

from runnel.wire import runnel_pb2 as pb

MEMORY_MIB, CHANNELS = int(os.environ.get("MEMORY_MIB", 1024)), int(os.environ.get("CHANNELS", 3_600))
PRODUCERS = 1_024

# The node finds this limit in the case's own view of the control groups, and chooses its defaults by it.
sh(f"mount -t tmpfs none /sys/fs/cgroup && echo {MEMORY_MIB << 20} > /sys/fs/cgroup/memory.max")
cluster = secure_cluster(disk_mib=100_000, nodes=1, shards=1)
user, agent = (
    Native(1, token("alice", "send", "chat", prefix="alice/")),
    Native(1, token("agent", "consume", "chat", prefix="")),
)
shard = user.shard_of(b"chat", b"any")
user.open(shard)
agent.open(shard)


def attach(names: list[bytes]) -> collections.Counter:
    answers = agent.calls(
        [pb.Call(shard=shard, topic=b"chat", channel=name, attach=pb.Attach(window=1)) for name in names]
    )
    return collections.Counter(
        "held" if it.HasField("held") else pb.Code.Name(it.refused.code) for it in answers
    )


names = [b"alice/%d" % number for number in range(CHANNELS)]
require(attach(names)["held"] == CHANNELS, "The agent could not hold the user's conversations.")
producers = [
    pb.Producer(id=b"w", seq=n) if os.environ.get("CONTROL") else pb.Producer(id=b"w%d" % n)
    for n in range(PRODUCERS)
]
appends = [
    pb.Call(shard=shard, topic=b"chat", awaited=n, append=pb.Append(producer=it))
    for n, it in enumerate(producers)
]
frame = pb.ClientFrame(requests=[pb.Request(call=it) for it in appends])
calls = [it.call for it in frame.requests]
for name in names:
    for number, call in enumerate(calls, user.number + 1):
        call.channel, call.number = name, number
    user.number += PRODUCERS
    body, answers = frame.SerializeToString(), 0
    user.socket.sendall(len(body).to_bytes(4, "big") + body)
    while answers < PRODUCERS:
        answers += len(user.next_frame().events)
    agent.request(ping=pb.Empty())

outcomes = attach([b"bob/%d" % number for number in range(100)])
judge(
    outcomes["held"] == 100,
    f"The agent's attaches for another user ended as {dict(outcomes)}. The node uses {cluster.rss_mib()[1]} MiB.",
)
