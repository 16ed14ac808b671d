"""An HTTP producer's one append waits for its readers. Meanwhile its subject sends a tenth of its rate to other channels.

docs/operate/quotas.md: a rate is exact in the long run, and only a call beyond it is refused. CONTROL=1 leaves the waiting append out.
"""

import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from verdict import judge, say
from wire import TEXT, Http, secure_cluster, token

cluster = secure_cluster(disk_mib=900, nodes=1, shards=1)
cluster.cli(
    "topic", "set", "chat", "--max-unread-messages", 1, "--quota-bytes-per-second", "100kB", check=True
)
access, producer = (
    token("ada", "send", "chat", prefix=""),
    {"Producer-Id": "p", "Producer-Epoch": "0", "Producer-Seq": "0"},
)
Http(1, access)("POST", "/v1/topics/chat/full", b"x", TEXT)
began = time.time()


def wait():
    if not os.environ.get("CONTROL"):
        return Http(1, access)(
            "POST", "/v1/topics/chat/full", b"x" * int(os.environ.get("SIZE", 200_000)), TEXT | producer
        ), time.time() - began


waiting, seen = ThreadPoolExecutor().submit(wait), collections.Counter()
# One charge for that append would have been paid off by now.
time.sleep(3)
for number in range(12):
    seen[Http(1, access)("POST", f"/v1/topics/chat/other{number}", b"x" * 5_000, TEXT)[0]] += 1
    time.sleep(0.5)
say(waiting.result())
judge(set(seen) == {204}, f"Sends at 10 kB/s under a quota of 100 kB/s got {dict(seen)}.")
