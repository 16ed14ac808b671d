"""A node's disk is rolled back to when the node was alone. It serves from that disk, and does not rebuild it."""
import os, time
from operator_steps import founded_by_init, put_back, snapshot
from verdict import judge, require, say

cluster = founded_by_init(1, shards=6)
acknowledged, stale = {}, 0


def send(body, *flags):
    sent = cluster.cli("send", "chat", body, "--deadline", "2s", *flags)
    if sent.returncode == 0:
        acknowledged[body] = sent.stdout.strip()
    return sent.stdout.strip() or f"status {sent.returncode}"


send("first")
copy = snapshot(cluster, 1, "alone")
for node in (2, 3):
    cluster.start(node, join=True)
time.sleep(2)
require(cluster.comes_to_rest(), "The cluster did not grow.")
if os.environ.get("CONTROL"):
    copy = snapshot(cluster, 1, "grown")
for n in range(20):
    send(f"more{n}")
    time.sleep(0.1)
require(len(acknowledged) == 21, "Sends failed before the rollback.")

cluster.kill(1)
put_back(cluster, 1, copy)
cluster.allow_exit(1, 1)
starts, own = 0, ("--servers", cluster.advertise(1))
# It is started again when it fails, as systemd would do.
while cluster.down() and starts < 5:
    cluster.start(1)
    starts += 1
    seen = cluster.cli("read", "chat", "--deadline", "2s", "--raw", *own)
    stale += seen.returncode == 0 and "more19" not in seen.stdout
    say(f"Through node 1, a read has {len(seen.stdout.split())} messages and status {seen.returncode}. A send gives {send(f'late{starts}', *own)}.")
    time.sleep(2)
    say(cluster.log(1))
is_at_rest = cluster.comes_to_rest(15)
cluster.show_status()
read = cluster.cli("read", "chat", "--servers", cluster.advertise(2))
held = {line.split()[-1]: line.split()[0] for line in read.stdout.splitlines()}
lost = [body for body, position in acknowledged.items() if held.get(body) != position]
judge(not stale and not lost and is_at_rest and starts == 1,
      f"Node 1 was started {starts} times, and gave {stale} stale reads. Of {len(acknowledged)} acknowledged messages, {len(lost)} cannot be read back "
      f"({lost[:4]}; the read had status {read.returncode}). The cluster {'came' if is_at_rest else 'did not come'} to rest.")
