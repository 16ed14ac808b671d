"""One user opens 3,600 live reads over HTTP, on a node of 1 GiB. Other users must still be able to read over HTTP.

Promise 13 says that other subjects' calls succeed whatever one subject sends. A follow is charged, with the record that it pins, to the
subject of its connection. The HTTP server makes all its callers' follows on its own connection, so all of them share one allowance.
Each of the user's channels has had 1,024 producers, so that its record has 57 KB.
With CONTROL=1 the user's live reads are all of one channel. MEMORY_MIB and CHANNELS change the sizes, such as to 2048 and 7200.
"""

import os
import time

from cluster import sh
from verdict import judge, require, say
from wire import H2, URL, Bystander, Http, Native, admin, metrics, secure_cluster, token

from runnel.wire import runnel_pb2 as pb

MEMORY_MIB, CHANNELS = int(os.environ.get("MEMORY_MIB", 1024)), int(os.environ.get("CHANNELS", 3_600))
PRODUCERS, PER_CONNECTION = 1_024, 200

# The node finds this limit in the case's own view of the control groups, and chooses its defaults by it.
sh(f"mount -t tmpfs none /sys/fs/cgroup && echo {MEMORY_MIB << 20} > /sys/fs/cgroup/memory.max")
cluster = secure_cluster(disk_mib=100_000, nodes=1, shards=1)
access = token("alice", "send consume", "chat", prefix="alice/")
names = [f"alice/{0 if os.environ.get('CONTROL') else number}" for number in range(CHANNELS)]

client = Native(1, access)
shard = client.shard_of(b"chat", b"any")
client.open(shard)
appends = [pb.Append(producer=pb.Producer(id=b"w%d" % n)) for n in range(PRODUCERS)]
frame = pb.ClientFrame(
    requests=[
        pb.Request(call=pb.Call(shard=shard, topic=b"chat", awaited=n, append=it))
        for n, it in enumerate(appends)
    ]
)
calls = [it.call for it in frame.requests]
for name in set(names):
    for number, call in enumerate(calls, client.number + 1):
        call.channel, call.number = name.encode(), number
    client.number += PRODUCERS
    body, answers = frame.SerializeToString(), 0
    client.socket.sendall(len(body).to_bytes(4, "big") + body)
    while answers < PRODUCERS:
        answers += len(client.next_frame().events)

bystander = Bystander(nodes=1, live=True)
time.sleep(3)
require(
    not bystander.end("Before the live reads").failed, "The bystander suffered even before the live reads."
)

readers = []
for first in range(0, CHANNELS, PER_CONNECTION):
    readers.append(reader := H2(1, access))
    paths = [f"/v1/topics/chat/{name}?offset=now&live=sse" for name in names[first : first + PER_CONNECTION]]
    reader.socket.sendall(b"".join(reader.request(reader.headers("GET", path)) for path in paths))
    time.sleep(0.1)
time.sleep(3)
live_reads = int(metrics(1)["runnel_http_live_reads"])
require(live_reads > CHANNELS // 4, f"Only {live_reads} live reads have begun.")

bystander = Bystander(nodes=1, live=True)
time.sleep(8)
say("An administrator's plain GET gets", Http(1, admin())("GET", URL))
bystander.end("Beside the live reads")
judge(
    not bystander.failed,
    f"Beside one user's {live_reads} live reads, on a node that uses {cluster.rss_mib()[1]} MiB, {bystander.summary}",
)
