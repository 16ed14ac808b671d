"""A token for one channel keeps 16 reads of 1 MB waiting on each of 1,000 connections, while another user reads a small message from disk."""
import time
from verdict import judge, require
from wire import CHANNEL, TEXT, TURNED_AWAY, URL, Http, Native, admin, crowd, disperse, frame, locate, pb, processes, secure_cluster, token

CONNECTIONS, ATTACKERS = 1_000, 4
cluster = secure_cluster(nodes=1)
Http(1, admin())("POST", URL, b"x" * 1_000_000, TEXT)
Http(1, admin())("POST", "/v1/topics/chat/alice", b"hello", TEXT)
# Until both have left the node's memory.
time.sleep(11)
access, (shard, leader) = token("mallory", "read", "chat", channel=CHANNEL), locate()
where = dict(topic=b"chat", channel=CHANNEL.encode())
first = Native(leader, access).open(shard).call(shard, inspect=pb.Empty(), **where).channel.first
require(first.seq, "The token does not work.")
follows = frame([pb.Request(call=pb.Call(shard=shard, number=2, follow=pb.Follow(after=first, goes_on=True), **where))] * 16)
ready = processes.Barrier(ATTACKERS + 1)


def attack(_):
    clients = [Native(leader, access).open(shard) for _ in range(CONNECTIONS // ATTACKERS)]
    ready.wait()
    for client in clients:
        try:
            client.socket.sendall(follows)
        except TURNED_AWAY:
            pass
    time.sleep(600)


alice = Native(leader, token("alice", "read", "chat", channel="alice"))
own = alice.shard_of(b"chat", b"alice")
alice.open(own)


def slowest_read(seconds):
    slowest, end = 0, time.time() + seconds
    while time.time() < end:
        began = time.time()
        require(alice.call(own, topic=b"chat", channel=b"alice", read=pb.Read()).page.messages, "A read gave nothing.")
        slowest = max(slowest, time.time() - began)
        time.sleep(0.02)
    return slowest


require(slowest_read(2) < 0.5, "Reads were slow even before the attack. The machine may be too busy.")
attackers = crowd(ATTACKERS, attack)
ready.wait()
slowest = slowest_read(8)
disperse(attackers)
judge(slowest < 2, f"Another user's slowest read took {slowest:.2f} s.")
