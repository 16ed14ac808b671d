"""A machine that is marked as replaced, but whose address leads to it, starts under 2,000 idle connections a second."""
import collections, os, socket, threading, time
from cluster import PORT, Cluster, ip
from operator_steps import put_back, snapshot
from verdict import judge

GAP = float(os.environ.get("GAP", 0.0005))
KEEP = int(os.environ.get("KEEP", 300))


def flood(end):
    held = collections.deque(maxlen=KEEP)
    while time.time() < end:
        held.append(socket.socket())
        held[-1].setblocking(False)
        held[-1].connect_ex((ip(3), PORT))
        time.sleep(GAP)


# A node calls itself only if it has --advertise, which the harness gives when the two addresses are spelt differently.
cluster = Cluster(3, shards=2, listen=lambda node: f"{ip(node)}:0{PORT}")
copy = snapshot(cluster, 3, "copy")
cluster.kill(3)
cluster.start(3)
time.sleep(3)
ended = 0
for _ in range(5):
    if cluster.processes[3].poll() is None:
        cluster.kill(3)
    put_back(cluster, 3, copy)
    open(f"{cluster.data(3)}/replaced", "w").close()
    callers = threading.Thread(target=flood, args=[time.time() + 9])
    callers.start()
    cluster.start(3)
    callers.join()
    ended += cluster.processes[3].poll() is not None
judge(not ended, f"{ended} of 5 starts ended as replaced.")
