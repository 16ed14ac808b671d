"""A node's restore is interrupted while it waits for the bucket's last answer, and is then refused for good.

If a restore is interrupted, no node starts on that folder, and it can be run again. With CONTROL=1 it is interrupted one request earlier.
"""

import os
import re
import signal
import subprocess
import threading

from cluster import BIN, Cluster, addr
from operator_steps import REPLACE
from s3 import Bucket
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
is_armed, is_waiting, may_answer = False, threading.Event(), threading.Event()


def interfere(request):
    if is_armed and (request.key.endswith(".pack") if CONTROL else request.command == "PUT"):
        is_waiting.set()
        may_answer.wait()


bucket.interfere = interfere
ARCHIVE, cluster = "s3://bucket/chat", Cluster(3, shards=2)
cluster.cli("send", "chat-1", "hello", check=True)
cluster.cli("backup", "--to", ARCHIVE, check=True)
cluster.kill(1, 2, 3)
planned = cluster.cli("restore", "plan", *REPLACE, "--from", ARCHIVE, "--nodes", cluster.servers, check=True)
plan = re.search("[0-9a-f]{16}", planned.stdout)[0]
restore = [
    "restore",
    "--from",
    ARCHIVE,
    "--plan",
    plan,
    "--address",
    addr(1),
    "--data",
    f"{cluster.root}/restored",
]

is_armed = True
first = subprocess.Popen([BIN, *restore])
require(is_waiting.wait(30), "The restore did not get that far.")
first.send_signal(signal.SIGTERM)
first.wait()
is_armed = False
may_answer.set()
say("The folder has:", os.listdir(f"{cluster.root}/restored"))
again = cluster.cli(*restore)
judge(again.returncode == 0, f"Run again, the restore ends with {again.returncode}. {again.stderr}")
