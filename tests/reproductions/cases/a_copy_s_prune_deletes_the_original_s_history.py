"""A hand-made copy of a data folder is tried out, and its `prune-bucket` deletes the only copy of the original's old messages.

docs/internals/versions.md advises such a copy before an upgrade. WEED names SeaweedFS, unless that is on the path. With CONTROL=1 the copy prunes nothing.
The promise (docs/operate/cold-history.md): no two clusters share a pack, so no prune can harm another. The same page has this as a caveat.
"""

import os
import shutil
import subprocess
import time

import seaweed
from cluster import BIN
from verdict import judge, require


def cli(*words):
    return subprocess.run([BIN, *words, "--servers", "127.0.0.1:7400"], capture_output=True, text=True)


def until(what, is_so):
    end = time.time() + 60
    while not is_so():
        require(time.time() < end, what)
        time.sleep(0.5)


def serve(folder):
    return subprocess.Popen([BIN, "serve", "--data", folder, "--shards", "1"], stderr=subprocess.DEVNULL)


def stop(node):
    node.terminate()
    node.wait()


seaweed.start()
node = serve("original")
subprocess.run([BIN, "cluster", "init"], capture_output=True)
for words in (
    "cluster set --bucket s3://bucket/history",
    "cluster set --cold-after 1s",
    "topic create chat --history 90d --idle 90d",
    "send alice hello -t chat",
    "consume alice -t chat -n 1",
):
    require(not cli(*words.split()).returncode, f"`runnel {words}` failed.")
until(
    "Nothing has moved to the bucket.",
    lambda: "keeps 1," in cli("cluster", "prune-bucket", "--dry-run").stdout,
)
time.sleep(3)
stop(node)

node = serve(shutil.copytree("original", "copy"))
require(not cli("channel", "delete", "alice", "-t", "chat").returncode, "The copy did not serve.")
if not os.environ.get("CONTROL"):
    # This bucket's dates can't be put forward, so it must not even list the pack.
    pruned = cli("cluster", "prune-bucket")
    if not pruned.returncode:
        judge(False, f"The copy's prune has listed the original's pack: {pruned.stdout}")
stop(node)

serve("original")
read = cli("read", "alice", "-t", "chat")
judge("hello" in read.stdout, f"The original answers: {read.stdout} {read.stderr}")
