"""`send --lines --json` stores two lines, and the third is refused. Its output must say so, with the code."""
import json, subprocess
from cluster import BIN
from operator_steps import founded_by_init
from verdict import judge

cluster = founded_by_init(3, shards=3)
cluster.cli("topic", "create", "small", "--max-unread-messages", 2, check=True)
command = [BIN, "send", "log", "--lines", "--json", "--topic", "small", "--servers", cluster.servers]
sent = subprocess.run(command, input=b"1\n2\n3\n", capture_output=True)
printed = [it.get("code", it["outcome"]) for it in map(json.loads, sent.stdout.splitlines())]
judge(sent.returncode == 1 and printed == ["ok", "ok", "LIMIT_REACHED"], f"It printed {printed}, and ended with status {sent.returncode}.")
