"""A subject's finished conversations, whose messages have left `history`, fill its quota of stored bytes. The nodes are restarted one by one.

docs/operate/quotas.md promises that at this quota a subject can still attach and close. CONTROL=1 leaves the restarts out.
"""

import json
import os
import signal
import time

from verdict import judge, require, say
from wire import TEXT, Http, secure_cluster, token

cluster = secure_cluster(disk_mib=900, shards=1)
cluster.cli("topic", "create", "short", "--history", "1s", "--quota-stored-bytes", "10kB", check=True)
time.sleep(1)
access = token("ada", "send consume", "short", prefix="ada/")
ada, urls, refusals = Http(1, access), [], 0
while refusals < 4:
    url = f"/v1/topics/short/ada/conversation-{len(urls):016}"
    status, _ = ada("POST", url, b"hi", TEXT)
    require(status in (204, 429) and len(urls) < 1000, f"A send got {status}.")
    if status == 429:
        refusals += 1
        time.sleep(1.5)
        continue
    hold, last = (
        json.loads(ada("POST", url + "?call=attach")[1])["hold"],
        json.loads(ada("GET", url + "?call=inspect")[1])["last"],
    )
    require(ada("POST", f"{url}?call=commit&hold={hold}&position={last}")[0] == 204, "A commit failed.")
    require(ada("POST", f"{url}?call=detach&hold={hold}")[0] == 204, "A detach failed.")
    urls.append(url)
    refusals = 0
say(f"The quota is full after {len(urls)} conversations.")
for node in [] if os.environ.get("CONTROL") else cluster.ids:
    cluster.kill(node, sig=signal.SIGTERM)
    cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
time.sleep(3)
ada = Http(1, access)
attaches = [ada("POST", url + "?call=attach") for url in urls[:5]]
closes = [ada("POST", url, None, {"Stream-Closed": "true"}) for url in urls[5:10]]
say(attaches[0], closes[0])
attaches, closes = ([status for status, _ in answers] for answers in (attaches, closes))
judge(
    (attaches, closes) == ([200] * 5, [204] * 5),
    f"On channels that exist, attaches got {attaches}, and closes {closes}.",
)
