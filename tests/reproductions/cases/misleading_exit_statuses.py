"""`send --lines` ends as refused after it has stored lines, and `node status --check` passes a node that confirms no writes."""
import subprocess, time
from cluster import BIN, addr
from operator_steps import founded_by_init
from verdict import judge

cluster, wrong = founded_by_init(3, shards=3), []
cluster.cli("topic", "create", "small", "--max-unread-messages", 2, check=True)
sent = subprocess.run([BIN, "send", "log", "--lines", "--topic", "small", "--servers", cluster.servers], input=b"1\n2\n3\n", capture_output=True)
stored = len(cluster.cli("read", "log", "--topic", "small").stdout.splitlines())
if sent.returncode == 3 and stored:
    wrong.append(f"`send --lines` ended with status 3 after storing {stored} lines")

cluster.kill(2, 3)
time.sleep(6)
checked = cluster.cli("node", "status", addr(1), "--check")
if checked.returncode == 0 and "is serving" not in checked.stdout:
    wrong.append(f"`node status --check` ended with status 0, and said: {checked.stdout[:30]}")
judge(not wrong, "; ".join(wrong))
