"""A lone old disk has heard of its removal and stopped. It serves at a later start during which the others pause."""
import os, time
from cluster import addr
from operator_steps import founded_by_init, put_back, snapshot
from verdict import judge, require, say

cluster = founded_by_init(1, shards=6)
cluster.cli("send", "chat", "first", check=True)
copy = snapshot(cluster, 1, "alone")
for node in (2, 3, 4):
    cluster.start(node, join=True)
time.sleep(2)
require(cluster.comes_to_rest(), "The cluster did not grow.")
cluster.cli("send", "chat", "second", check=True)
cluster.allow_exit(1, 5)
if not os.environ.get("CONTROL"):
    cluster.cli("node", "remove", addr(1), check=True)
cluster.kill(1)

put_back(cluster, 1, copy)
# Its --join names members that are up, so it is told of the present cluster.
cluster.founders = [1, 2, 3]
cluster.start(1)
require(cluster.processes[1].wait(20) == 5, "It did not stop.")
# A supervisor starts it again, at a moment when the others do not answer.
import signal
for node in (2, 3, 4): cluster.processes[node].send_signal(signal.SIGSTOP)
cluster.start(1)
time.sleep(5)
for node in (2, 3, 4): cluster.processes[node].send_signal(signal.SIGCONT)
time.sleep(10)
own = ("--servers", addr(1), "--deadline", "3s")
seen, sent = cluster.cli("read", "chat", "--raw", *own), cluster.cli("send", "chat", "late", *own)
say(cluster.log(1, 3))
is_stale = seen.returncode == 0 and "second" not in seen.stdout
is_lost = sent.returncode == 0 and "late" not in cluster.cli("read", "chat", "--raw", "--servers", addr(2), check=True).stdout
judge(not is_stale and not is_lost, f"Through node 1, a read gave {seen.stdout.split()} and a send gave {sent.stdout.strip() or 'an error'}. "
                                    f"The cluster {'lacks' if is_lost else 'lacks no'} acknowledged message{' from it' if is_lost else ''}.")
