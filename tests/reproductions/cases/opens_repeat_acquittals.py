"""A worker hangs up with 800 loans, comes back, and sends 2,000 `Open`s in one frame."""
import os, time
from runnel.wire import runnel_pb2 as pb
from verdict import judge, require, say
from wire import TURNED_AWAY, Native, frame, locate, secure_cluster, token

LOANS, OPENS, MOST_MIB = 800, 2_000, 100

cluster = secure_cluster(nodes=1, shards=1)
shard, _ = locate()
access, identity = token("worker", "send consume read", "chat", prefix="job/"), os.urandom(16)
names = [f"job/{number}/".ljust(200, "x").encode() for number in range(LOANS)]


def for_all(client, **kind):
    return [answer for at in range(0, LOANS, 50) for answer in
            client.calls([pb.Call(shard=shard, topic=b"chat", channel=name, **kind) for name in names[at:at + 50]])]


def attempts():
    answers = for_all(Native(1, access).open(shard), inspect=pb.Empty())
    return sum(answer.channel.groups[0].paused.attempts for answer in answers)


worker = Native(1, access, identity).open(shard)
for_all(worker, send=pb.Send(body=b"job"))
for_all(worker, attach=pb.Attach(loan=pb.Loan()))
worker.socket.close()
time.sleep(2)
require(attempts() == LOANS, "The worker's death was not counted.")

before, began = cluster.rss_mib()[1], time.time()
worker, most = Native(1, access, identity), 0
worker.socket.sendall(frame([pb.Request(open=pb.Open(shard=shard, attempt=attempt)) for attempt in range(2, OPENS + 2)]))
while time.time() < began + 10:
    most = max(most, cluster.rss_mib().get(1, 0))
    time.sleep(0.05)
try:
    left = attempts()
except TURNED_AWAY:
    left = "an unknown number of"
judge(most - before < MOST_MIB and left == 0, f"The node grew by {most - before} MiB, and {left} attempts are still counted.")
