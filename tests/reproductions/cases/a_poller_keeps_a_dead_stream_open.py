"""A resumable stream's writer is killed, while somebody with a `read` token GETs its channel every 5 s.

T36: a reader never hangs, and gets StreamEndedError after 10 s. H25: a `read` token changes only a TTL. CONTROL=1 leaves the GETs out.
"""

import os
import select
import time

from typescript_client import next_report, start_script
from verdict import judge, require
from wire import Http, secure_cluster, token

cluster = secure_cluster(disk_mib=900, nodes=1, shards=1)
scripts = {}
for role in ("write", "read"):
    scripts[role] = start_script(
        "a_poller_keeps_a_dead_stream_open.mjs", cluster.servers, role, env=os.environ | cluster.access
    )
    next_report(scripts[role])
scripts["write"].kill()
began = time.time()
for _ in range(12):
    if not os.environ.get("CONTROL"):
        status, _ = Http(1, token("viewer", "read", "streams", prefix=""))(
            "GET", "/v1/topics/streams/resumable-stream/42?offset=-1"
        )
        require(status == 200, f"The GET got {status}.")
    if select.select([scripts["read"].stdout], [], [], 5)[0]:
        ending = next_report(scripts["read"])
        judge(ending == "abandoned", f"The reader ended as {ending} after {time.time() - began:.0f} s.")
judge(False, f"The reader still waits {time.time() - began:.0f} s after its writer's death.")
