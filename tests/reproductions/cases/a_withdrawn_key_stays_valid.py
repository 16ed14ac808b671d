"""A key is removed through a symbolic link to the file that the node reads.

docs/operate/security.md: a node takes no token of a key that has gone. CONTROL=1 names the file itself.
MODE=refused withdraws the key by hand, with a mistake in the file, and takes over five minutes.
"""

import os
import time
from pathlib import Path

from cluster import BIN, Cluster, sh
from verdict import judge

cluster = Cluster(1, shards=1, secure=True)
cluster.cli("send", "chat", "before", check=True)
keys = Path(cluster.root, "token-keys.json")
if os.environ.get("MODE") == "refused":
    keys.write_text('{"keys": [],}')
    time.sleep(310)
else:
    link = keys.with_name("link.json")
    link.symlink_to(keys)
    token, named = f"'{BIN}' token", keys if os.environ.get("CONTROL") else link
    sh(f"{token} remove-key --token-keys {named} -- $({token} keys --token-keys {named})")
    time.sleep(5)
sent = cluster.cli("send", "chat", "after")
judge(sent.returncode != 0, f"A send with the old token ends with {sent.returncode}. {sent.stderr}")
