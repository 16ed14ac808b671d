"""A single node with default settings starts while its volume is not mounted. It serves as an empty cluster, and what it takes is lost.

It denies that an acknowledged message exists, and gives that message's position to another, which is gone once the volume is back. With CONTROL=1
the node has --cluster. The promise (docs/guarantees.md): an acknowledged message is never lost.
"""

import os
import subprocess

from cluster import BIN, sh
from verdict import judge, say


def cli(*words):
    return subprocess.run(
        [BIN, *words, "--servers", "127.0.0.1:7400", "--deadline", "8s"], capture_output=True, text=True
    )


def serve(*flags):
    return subprocess.Popen([BIN, "serve", "--data", "mnt/data", *flags], stderr=subprocess.DEVNULL)


def stop(node):
    node.terminate()
    node.wait()


sh("mkdir volume mnt && mount --bind volume mnt")
node = serve()
cli("cluster", "init")
first = cli("send", "order", "placed").stdout.strip()
flags = ["--cluster", cli("cluster", "status").stdout.split()[1]] if os.environ.get("CONTROL") else []
stop(node)

sh("umount mnt")
node = serve(*flags)
read, sent = cli("read", "order"), cli("send", "order", "paid")
say(
    f"'placed' has {first}. Without the volume a read says {read.stdout + read.stderr!r}, and a send {sent.stdout + sent.stderr!r}"
)
stop(node)

sh("mount --bind volume mnt")
node = serve(*flags)
messages = [line.split()[-1] for line in cli("read", "order").stdout.splitlines()]
judge(
    messages == ["placed"] + ["paid"] * (sent.returncode == 0),
    f"The second send ended with {sent.returncode}. With its volume back, the node has {messages}.",
)
