"""A real nginx before SeaweedFS answers in the bucket's place, in one way after another, while history moves and is read.

No message may be lost, and no read may be refused as damaged. It needs `nginx` and `weed` on the path.
"""

import shutil
import subprocess
import time
from pathlib import Path

import seaweed
from cluster import Cluster
from verdict import judge, require, say

PASS_ON = f"proxy_pass {seaweed.ENDPOINT}; proxy_set_header Host $http_host;"
FAILURES = [
    "return 303 /maintenance.html;",
    "error_page 502 =200 /maintenance.html; return 502;",
    "return 404;",
    "return 403;",
]
HERE = Path.cwd()
require(shutil.which("nginx"), "The program `nginx` is missing.")
(HERE / "maintenance.html").write_text(f"<html>{'We will be back soon. ' * 50}</html>")


def gateway(rule: str, earlier: subprocess.Popen[bytes] | None = None) -> subprocess.Popen[bytes]:
    if earlier:
        earlier.kill()
        earlier.wait()
    folders = "".join(f"{it}_temp_path {it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (HERE / "nginx.conf").write_text(
        f"""daemon off; master_process off; user root; pid nginx.pid; events {{}}
        http {{ access_log off; client_max_body_size 0; {folders}
          server {{ listen 127.0.0.1:9000; root {HERE};
            location = /maintenance.html {{}} location / {{ {rule} }} }} }}"""
    )
    process = subprocess.Popen(["nginx", "-p", HERE, "-c", "nginx.conf", "-e", "nginx.log"])
    time.sleep(1)
    require(process.poll() is None, "nginx has not started.")
    return process


def run(*words: str) -> None:
    cluster.cli(*words, check=True)


def converse(name: str) -> None:
    names.append(name)
    run("send", "-t", "chat", name, name)
    run("consume", "-t", "chat", name, "-n", "1")
    # An erase takes a checkpoint, from which packs are made, and removes what has moved from the disks.
    for _ in range(2):
        run("cluster", "erase")
        time.sleep(2)


def read(name: str) -> str:
    result = cluster.cli("read", "-t", "chat", name, "--raw")
    return str(result.stdout + result.stderr).strip()


seaweed.start(reached_at="http://127.0.0.1:9000")
nginx, cluster = gateway(PASS_ON), Cluster(1, shards=1)
names: list[str] = []
run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
run("cluster", "set", "--bucket", "s3://bucket/history")
run("cluster", "set", "--cold-after", "100ms")
converse("old")
# SeaweedFS can take 10 s over an early upload.
end = time.time() + 60
while "keeps 1," not in cluster.cli("cluster", "prune-bucket", "--dry-run").stdout:
    require(time.time() < end, "No pack was written.")
    time.sleep(0.5)
run("cluster", "erase")
damaged = []
for number, rule in enumerate(FAILURES):
    nginx = gateway(rule, nginx)
    converse(f"during-{number}")
    answer = read("old")
    say(rule, answer)
    require(answer != "old", "The old message has not moved.")
    damaged += [rule] * ("damaged" in answer.lower())
gateway(PASS_ON, nginx)
converse("afterwards")
lost = [name for name in names if read(name) != name]
judge(not lost and not damaged, f"These channels are lost: {lost}. These passed for damage: {damaged}")
