"""300 servers of one subject each ask for 40 messages of 256 KiB at once, and begin to read 6 s late. None may be closed."""
import time
from verdict import judge, require, say
from wire import CHANNEL, TEXT, TURNED_AWAY, URL, Http, Native, admin, frame, locate, pb, secure_cluster, token

SERVERS, EACH, BYTES = 300, 40, 256 << 10
cluster = secure_cluster(nodes=1)
Http(1, admin())("POST", URL, b"x" * BYTES, TEXT)
access, (shard, leader) = token("agents", "read", "chat", channel=CHANNEL), locate()
where = dict(topic=b"chat", channel=CHANNEL.encode())
clients = [Native(leader, access, timeout=60).open(shard) for _ in range(SERVERS)]
first = clients[0].call(shard, inspect=pb.Empty(), **where).channel.first
require(first.seq, "The token does not work.")
follows = frame([pb.Request(call=pb.Call(shard=shard, number=2 + n, follow=pb.Follow(after=first, goes_on=True), **where)) for n in range(EACH)])
for client in clients:
    client.socket.sendall(follows)
time.sleep(6)
say("MiB of memory:", cluster.rss_mib())
served, pinged_at = 0, 0
for at, client in enumerate(clients):
    for other in clients[at:] if time.time() > pinged_at + 3 else []:
        try:
            pinged_at = time.time()
            other.request(ping=pb.Empty())
        except TURNED_AWAY:
            pass
    try:
        served += all(client.until("answer").answer.HasField("followed") for _ in range(EACH))
    except TURNED_AWAY:
        pass
judge(served == SERVERS, f"{served} of {SERVERS} servers got all of their answers.")
