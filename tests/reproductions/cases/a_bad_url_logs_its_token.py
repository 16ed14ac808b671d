"""A client of HTTP/2 reads a channel whose name has a space, forgets to encode that, and gives `?access_token=`. The node has RUNNEL_LOG=debug.

docs/operate/security.md promises that tokens never reach the logs, at any level. With CONTROL=1 the space is encoded.
"""

import os
import time

from verdict import judge, require, say
from wire import H2, secure_cluster, token

cluster = secure_cluster(disk_mib=900, shards=2, env=lambda node: {"RUNNEL_LOG": "debug"})
access, name = (
    token("ada", "read", "chat", prefix=""),
    "my%20chat" if os.environ.get("CONTROL") else "my chat",
)
client = H2(1, access)
require(client.is_let_in, "The token was refused.")
client.socket.sendall(client.request(client.headers("GET", f"/v1/topics/chat/{name}?access_token={access}")))
time.sleep(2)
lines = [line for line in open(f"{cluster.root}/log1") if access in line]
for line in lines:
    say(line.replace(access, "THE WHOLE TOKEN").strip())
judge(not lines, f"{len(lines)} lines of the log have the token.")
