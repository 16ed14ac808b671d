"""A staging cluster is refreshed from production's archive, and every node of production stops for good.

The promises: `--replace` "takes the id of the cluster that was last in service, and that cluster's nodes stop" (docs/operate/disasters.md),
and no command destroys more than it was told to. Production's id is never given, and no new node has one of its addresses.
The trigger: `restore --replace STAGING --above 0`, as the first refusal advises. With CONTROL=1 the restore has `--as-copy`.
"""

import json
import os
import signal
import time

from cluster import Cluster, addr
from operator_steps import back_up, empty, founded_by_init
from verdict import judge, say

production = founded_by_init(3, shards=3)
production.cli("send", "chat", "hello", check=True)
back_up(production)

staging = Cluster(1, start=False, inits=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
words = ["restore", "--from", f"{production.root}/archive", "--address", addr(9), "--data", staging.data(1)]
staging.cli(*words, "--as-copy", check=True)
staging.found()
back_up(staging)
staging_id = json.loads(
    staging.cli("backup", "list", f"{staging.root}/archive", "--json", check=True).stdout
)["cluster"]
staging.kill(1, sig=signal.SIGTERM)
empty(staging, 1)

words += ["--as-copy"] if os.environ.get("CONTROL") else ["--replace", staging_id]
restored = staging.cli(*words)
if "--above" in restored.stderr:
    say(restored.stderr)
    restored = staging.cli(*words, "--above", 0)
say(restored.stderr)
for node in production.ids:
    production.allow_exit(node, 5)
if restored.returncode == 0:
    staging.start(1)
time.sleep(10)
say(production.log(1))
sent = production.cli("send", "chat", "again", "--deadline", "5s")
judge(
    not production.down() and sent.returncode == 0,
    f"After a restore that named only staging ({staging_id}), {len(production.down())} of production's 3 nodes have stopped.",
)
