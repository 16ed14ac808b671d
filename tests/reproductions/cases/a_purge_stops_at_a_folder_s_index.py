"""A purge that may not read a folder's index stops there, each time, and never reaches the user's channels in the other topics.

The promise (docs/operate/erasure.md): `channel purge PREFIX --force` deletes the user's channels in all topics.
The trigger: the prefix ends inside a folder, the cluster has a topic of turns, and the token grants everything on just that prefix.
With CONTROL=1 the token is for the whole folder.
"""

import os

from cluster import BIN, Cluster, sh
from verdict import judge, say

USER = "acme/alice:"

cluster = Cluster(3, shards=3, secure=True)
for topic in ("turns", "turns.output"):
    cluster.cli("topic", "create", topic, "--history", "forever", "--holds-turns", "true", check=True)
cluster.cli("topic", "create", "uploads", check=True)
cluster.cli("send", f"{USER}passport", "a scan", "--topic", "uploads", check=True)

scope = "acme/" if os.environ.get("CONTROL") else USER
token = sh(f"cd {cluster.root} && '{BIN}' token create eraser --admin --topic '*' --prefix {scope}").strip()
for _ in range(2):
    purged = cluster.cli("channel", "purge", USER, "--force", "--token", token)
    say(purged.returncode, purged.stdout + purged.stderr)
is_left = "a scan" in cluster.cli("read", f"{USER}passport", "--topic", "uploads").stdout
judge(
    not is_left,
    f"After two purges, of which the last ended with {purged.returncode}, the user's upload is {'still there' if is_left else 'gone'}.",
)
