"""Nodes are ended behind the harness's back, just before it kills or restarts them. It must note each as a crash."""
import os, signal
from cluster import Cluster
from verdict import judge

cluster, missed = Cluster(3, shards=1), []
for sig, then in (signal.SIGABRT, signal.SIGKILL), (signal.SIGKILL, signal.SIGKILL), (signal.SIGTERM, signal.SIGTERM), (None, signal.SIGKILL), (None, signal.SIGTERM):
    if sig:
        os.kill(cluster.processes[1].pid, sig)
        os.waitid(os.P_PID, cluster.processes[1].pid, os.WEXITED | os.WNOWAIT)
    cluster.kill(1, sig=then)
    cluster.start(1)
    if len(cluster.crashes) != bool(sig):
        missed.append((sig, then))
    cluster.crashes.clear()
    cluster.comes_to_rest()
judge(not missed, f"The harness misjudged {missed or 'no exit'}.")
