"""A token that can only read one channel asks for a message of 1 MB, 16 times on each of 2,000 connections at once."""
import time
from growth import judge_growth
from verdict import require
from wire import CHANNEL, TEXT, TURNED_AWAY, URL, Http, Native, admin, crowd, frame, locate, pb, processes, secure_cluster, token

CONNECTIONS = 2_000
cluster = secure_cluster(nodes=1)
Http(1, admin())("POST", URL, b"x" * 1_000_000, TEXT)
access, (shard, leader) = token("mallory", "read", "chat", channel=CHANNEL), locate()
where = dict(topic=b"chat", channel=CHANNEL.encode())
first = Native(leader, access).open(shard).call(shard, inspect=pb.Empty(), **where).channel.first
require(first.seq, "The token does not work.")
follows = frame([pb.Request(call=pb.Call(shard=shard, number=2, follow=pb.Follow(after=first, goes_on=True), **where))] * 16)
ready, done = processes.Barrier(10), processes.Value("i", 0)


def attack(_):
    clients = [Native(leader, access).open(shard) for _ in range(CONNECTIONS // 10)]
    ready.wait()
    for client in clients:
        try:
            client.socket.sendall(follows)
        except TURNED_AWAY:
            pass
    time.sleep(12)
    with done.get_lock():
        done.value += len(clients)
    time.sleep(600)


judge_growth(cluster, crowd(10, attack), lambda: done.get_obj().value == CONNECTIONS, lambda: f"{done.get_obj().value} connections have waited 12 s")
