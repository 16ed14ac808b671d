"""While large messages wait for a busy log, another subject that sends only small ones is asked to slow down."""

import contextlib
import threading
import time

from machine import Machine
from verdict import judge, require
from wire import TURNED_AWAY, Native, frame, locate, pb, secure_cluster, token

SECONDS, LARGE_CONNECTIONS = 12, 12
machine = Machine()
cluster = secure_cluster(nodes=1, shards=1, env=lambda node: machine.env | {"RUNNEL_WORKERS": "1"})
shard, leader = locate()
machine.set("sync_ms", 100)
slowed, sent, end = {"small": 0, "large": 0}, {"small": 0, "large": 0}, time.time() + SECONDS


def send(subject: str, channel: bytes, size: int, count: int, pause: float) -> None:
    """Sends a frame of `count` messages after each pause, and counts how often the node says `slow_down`."""
    client = Native(leader, token(subject, "send", "chat", prefix=""), timeout=60).open(shard)

    def listen() -> None:
        with contextlib.suppress(*TURNED_AWAY):
            while True:
                slowed[subject] += sum(event.HasField("slow_down") for event in client.next_frame().events)

    threading.Thread(target=listen, daemon=True).start()
    message = pb.Send(body=bytes(size))
    while time.time() < end:
        numbers = range(client.number + 1, client.number + 1 + count)
        client.number += count
        calls = [
            pb.Call(shard=shard, number=it, awaited=it - 1, topic=b"chat", channel=channel, send=message)
            for it in numbers
        ]
        client.socket.sendall(frame([pb.Request(call=call) for call in calls]))
        sent[subject] += size * count
        time.sleep(pause)


cluster.cli(
    "topic", "set", "chat", "--max-unread-bytes", "1GiB", "--max-unread-messages", "1000000", check=True
)
loads = [("small", b"small", 2_000, 50, 0.005)] + [
    ("large", b"large%d" % it, 70_000, 1, 0.05) for it in range(LARGE_CONNECTIONS)
]
threads = [threading.Thread(target=send, args=load) for load in loads]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
require(slowed["large"] > 0, f"No large message had to wait. The bytes sent were {sent}.")
judge(
    slowed["small"] == 0,
    f"The sender of small messages was asked to slow down {slowed['small']} times, and that of large ones {slowed['large']} times.",
)
