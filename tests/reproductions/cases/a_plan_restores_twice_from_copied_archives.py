"""Where the archive is copied to each machine, as docs/operate/disasters.md allows, one plan restores every node a second time.

The second cluster has the first one's identity and generation, so an HTTP offset of the first silently skips its messages. With CONTROL=1 the
second restore has a new plan. The promises: a plan restores each node once (docs/operate/disasters.md), and an earlier offset never silently skips messages
(docs/guarantees.md, 15).
"""

import os
import shutil
import tempfile
import urllib.error
import urllib.request

from cluster import HTTP_PORT, Cluster, ip
from operator_steps import REPLACE, back_up, empty
from verdict import judge

cluster = Cluster(3, shards=4, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
archive, url = f"{cluster.root}/archive", f"http://{ip(1)}:{HTTP_PORT}/v1/topics/default/chat"


def make_plan():
    return cluster.cli(
        "restore", "plan", *REPLACE, "--from", archive, "--nodes", cluster.servers, check=True
    ).stdout.strip()


def restore_by(plan):
    cluster.kill(*cluster.ids)
    for node in cluster.ids:
        empty(cluster, node)
        copy = shutil.copytree(archive, tempfile.mkdtemp(dir=cluster.root) + "/archive")
        result = cluster.cli(
            "restore",
            "--from",
            copy,
            "--plan",
            plan,
            "--address",
            cluster.advertise(node),
            "--data",
            cluster.data(node),
        )
        if result.returncode:
            judge("restored" in result.stderr, f"The restore is refused: {result.stderr}")
    cluster.found()


def send(*bodies):
    for body in bodies:
        cluster.cli("send", "chat", body, check=True)


send("kept ")
back_up(cluster)
plan = make_plan()
restore_by(plan)
send("lost1 ", "lost2 ")
offset = urllib.request.urlopen(url).headers["Stream-Next-Offset"]

restore_by(make_plan() if os.environ.get("CONTROL") else plan)
send("new1 ", "new2 ", "new3 ")
try:
    read = urllib.request.urlopen(f"{url}?offset={offset}").read().decode()
    judge(
        read == "new1 new2 new3 ",
        f"The plan has restored each node twice. A read from the earlier offset gets 200 and only {read!r}.",
    )
except urllib.error.HTTPError as error:
    judge(error.code == 410, f"A read from the earlier offset gets {error.code}.")
