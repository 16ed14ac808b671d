"""A channel is deleted and a running node is removed. After `cluster erase`, no data folder may have the channel's text."""
import time

from cluster import addr
from operator_steps import founded_by_init
from searching import files_with
from verdict import judge, require

SECRET = "CANARY my diagnosis"
cluster = founded_by_init(3, shards=3)


def run(*words: str) -> None:
    done = cluster.cli(*words)
    require(done.returncode == 0, f"`{' '.join(words)}` failed: {done.stderr}")


def files_with_secret() -> list[str]:
    return files_with(SECRET, *map(cluster.disk, cluster.ids))


cluster.allow_exit(3, 5, "removed")
run("send", "alice/medical", SECRET)
cluster.start(4, join=True)
time.sleep(10)
require(files_with(SECRET, cluster.data(3)), "Node 3 has never had the text.")
run("channel", "purge", "alice/", "--force")
run("node", "remove", addr(3))
run("cluster", "erase")
files = files_with_secret()
judge(not files, f"After `cluster erase`, the deleted text is in {files or 'no file'}.")
