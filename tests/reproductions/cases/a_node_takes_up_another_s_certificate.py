"""In a renewal, a node is given another node's folder. It takes that up without a warning, and its clients can no longer connect.

With CONTROL=1 it gets its own. The promise (docs/operate/security.md): if a file is "another's", the node keeps the old ones, logs an
error and raises `RunnelFileRefused`.
"""

import os
import time

from cluster import HTTP_PORT, Cluster, addr, ip, sh
from verdict import judge, say

cluster = Cluster(3, shards=2, secure=True)
sh(f"cp -r {cluster.root}/certs renewed")
cluster.cli("certs", "renew", "--dir", "renewed", check=True)
sh(f"cp renewed/{ip(1 if os.environ.get('CONTROL') else 2)}/* {cluster.root}/certs/{ip(1)}/")
time.sleep(3)
say(cluster.log(1))
metrics = sh(
    f"curl -sk -H 'Authorization: Bearer {cluster.access['RUNNEL_TOKEN']}' https://{ip(1)}:{HTTP_PORT}/metrics"
)
say(*(line for line in metrics.splitlines() if line.startswith("runnel_file_refused")))
sent = cluster.cli("send", "chat", "hello", "--servers", addr(1), "--deadline", "3s")
judge(
    sent.returncode == 0,
    f"Status has healthy={cluster.status()['healthy']}. A send to node 1 gets: {(sent.stdout or sent.stderr)[:150]}",
)
