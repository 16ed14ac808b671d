"""A suspend from the console takes effect after its browser has gone, and no node logs it.

docs/operate/monitoring.md: each suspend and resume in the console is logged with its channel and subject. With CONTROL=1 the browser waits.
"""

import http.client
import json
import os
import signal
import ssl
import time

from cluster import HTTP_PORT, Cluster, ip, sh
from verdict import judge, require

cluster = Cluster(3, shards=1, secure=True)
cluster.cli("send", "chat", "hello", check=True)
leader = cluster.status()["shards"][1]["leader"]
context = ssl.create_default_context(cafile=cluster.access["RUNNEL_TLS_CA"])
browser = http.client.HTTPSConnection(ip(leader), HTTP_PORT, context=context)
headers = {
    "Authorization": f"Bearer {cluster.access['RUNNEL_TOKEN']}",
    "Runnel-Console": "1",
    "Content-Type": "application/json",
}
browser.request("GET", "/api/channel?topic=default&name=chat", headers=headers)
browser.getresponse().read()


def signal_followers(sig):
    for node in set(cluster.ids) - {leader}:
        cluster.processes[node].send_signal(sig)


signal_followers(signal.SIGSTOP)
browser.request("POST", "/api/suspend", json.dumps({"topic": "default", "name": "chat"}), headers)
time.sleep(0.2)
if os.environ.get("CONTROL") != "1":
    browser.close()
time.sleep(0.2)
signal_followers(signal.SIGCONT)
time.sleep(3)
require("suspended" in cluster.cli("channel", "inspect", "chat").stdout, "The suspend had no effect.")
lines = sh(f"grep -h console {cluster.root}/log* | grep chat | grep ops", check=False).splitlines()
judge(lines, f"The channel is suspended until it is resumed, and {len(lines)} lines of the logs say by whom.")
