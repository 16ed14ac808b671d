"""A service holds 4,000 channels for each of a topic's 32 groups, on a node of 2 GiB. The holds fit easily, and must be granted.

That is an eighth of `--max-attachments`. The holds of one channel share its record, but each is charged for all of it. So the node
refuses holds for lack of memory while it uses a small part of what it has charged. Each channel has had 100 producers.
With CONTROL=1 all of a channel's appends have one producer. MEMORY_MIB, TOPIC_GROUPS and CHANNELS change the sizes.
"""

import collections
import os

from cluster import sh
from verdict import judge, say
from wire import Native, secure_cluster, token

from runnel.wire import runnel_pb2 as pb

MEMORY_MIB, CHANNELS = int(os.environ.get("MEMORY_MIB", 2048)), int(os.environ.get("CHANNELS", 4_000))
GROUPS = [f"reader{n}" for n in range(int(os.environ.get("TOPIC_GROUPS", 32)))]
HOLDS, PRODUCERS, AT_ONCE = CHANNELS * len(GROUPS), 100, 2_048

# The node finds this limit in the case's own view of the control groups, and chooses its defaults by it.
sh(f"mount -t tmpfs none /sys/fs/cgroup && echo {MEMORY_MIB << 20} > /sys/fs/cgroup/memory.max")
cluster = secure_cluster(disk_mib=100_000, nodes=1, shards=1)
cluster.cli("topic", "create", "events", *[f"--group={group}" for group in GROUPS], check=True)
client, outcomes, why = (
    Native(1, token("service", "send consume", "events", prefix="")),
    collections.Counter(),
    "",
)
shard = client.shard_of(b"events", b"any")
client.open(shard)

producers = [
    pb.Producer(id=b"w", seq=n) if os.environ.get("CONTROL") else pb.Producer(id=b"w%d" % n)
    for n in range(PRODUCERS)
]
appends = [pb.Append(producer=it, messages=[pb.Send(body=b"hi")]) for it in producers]
for channel in range(CHANNELS):
    client.calls(
        [pb.Call(shard=shard, topic=b"events", channel=b"conv/%036d" % channel, append=it) for it in appends]
    )

for first in range(0, HOLDS, AT_ONCE):
    holds = [divmod(number, len(GROUPS)) for number in range(first, min(first + AT_ONCE, HOLDS))]
    places = [
        {"channel": b"conv/%036d" % channel, "group": GROUPS[group].encode()} for channel, group in holds
    ]
    for answer in client.calls(
        [pb.Call(shard=shard, topic=b"events", attach=pb.Attach(window=1), **it) for it in places]
    ):
        outcomes["held" if answer.HasField("held") else pb.Code.Name(answer.refused.code)] += 1
        why = why or answer.refused.message
say(why or "Nothing was refused.")
judge(
    outcomes["held"] == HOLDS,
    f"The attaches ended as {dict(outcomes)}. The node uses {cluster.rss_mib()[1]} of its {MEMORY_MIB} MiB.",
)
