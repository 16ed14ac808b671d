"""A token for one channel keeps 16 reads of 1 MB waiting on each of 2,500 connections, so that its own reads queue for seconds."""
import time
from verdict import judge, require
from wire import CHANNEL, TEXT, TURNED_AWAY, URL, Http, Native, admin, crowd, disperse, frame, locate, pb, processes, secure_cluster, terms, token

CONNECTIONS, ATTACKERS = 2_500, 4
cluster = secure_cluster()
Http(1, admin())("POST", URL, b"x" * 1_000_000, TEXT)
time.sleep(10)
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


def shards_led():
    return sum(node == leader for node in Native(leader % 3 + 1, admin()).leaders.values())


attackers = crowd(ATTACKERS, attack)
ready.wait(120)
before, led = terms(), [shards_led()]
for _ in range(15):
    time.sleep(1)
    led.append(shards_led())
elections = terms() - before
disperse(attackers)
judge(min(led) > 0, f"The node led {led[0]} shards before the reads, and {min(led)} at the least. There were {elections} elections.")
