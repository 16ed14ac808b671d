"""A blocking handler starts a background thread, such as one that refreshes a cache. The worker no longer ends on Ctrl-C.

At a6452b6b it did, since such a thread inherited `daemon` from the handler's. CONTROL=1 starts no thread.
"""

import signal
import subprocess
import sys
import time

from cluster import Cluster
from verdict import judge

WORKER = """
import os, signal, sys, threading, runnel.blocking
signal.signal(signal.SIGINT, signal.default_int_handler)

def handle(loan):
    for message in loan:
        if not os.environ.get("CONTROL"):
            threading.Timer(3600, print).start()
        loan.commit(message)
        print("done", flush=True)

with runnel.blocking.Client(sys.argv[1]) as client:
    client.send("job", "hello")
    client.join().run(handle)
"""
command = [sys.executable, "-c", WORKER, Cluster(1, shards=1).servers]
worker = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
worker.stdout.readline()
worker.send_signal(signal.SIGINT)
time.sleep(8)
judge(worker.poll() is not None, f"8 s after Ctrl-C, the worker's exit status is {worker.poll()}.")
