"""The first of two name servers is down, so each lookup takes the usual 5 s. Only the Python client ever gets in.

The promise (docs/guarantees.md, 11): a shard serves whenever the client can reach a node. The cluster is healthy, the clients
are given a name, and every lookup of it succeeds. Each client may take 30 s for one send. With CONTROL=1 both name servers
answer. The Go client is left out if `go` is missing.
"""

import os
import pathlib
import shutil
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BIN, PORT, Cluster, ip, sh
from typescript_client import next_report, start_script
from verdict import SCRATCH, judge, require, say

import runnel

NAME, FIRST, SECOND = "broker.test", "127.0.0.53", "127.0.0.54"
SERVER = f"{NAME}:{PORT}"


def name_server(address, is_up):
    """Answers every question for an IPv4 address with that of node 1."""
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind((address, 53))

    def serve():
        while True:
            query, asker = listener.recvfrom(512)
            question = query[12 : query.index(b"\0", 12) + 5]
            is_ipv4 = question[-4:-2] == b"\0\1"
            record = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4" + socket.inet_aton(ip(1))
            if is_up:
                listener.sendto(
                    query[:2] + b"\x85\x80\0\1\0" + bytes([is_ipv4]) + bytes(4) + question + record * is_ipv4,
                    asker,
                )

    threading.Thread(target=serve, daemon=True).start()


def program(*command):
    result = subprocess.run(command, capture_output=True, text=True, timeout=90)
    return result.stderr.strip().rpartition("\n")[2] if result.returncode else "stored"


clients = {
    "Python": lambda: program(
        sys.executable,
        "-c",
        f"import runnel.blocking as it; it.Client('{SERVER}').send('python', 'hello', timeout=30)",
    ),
    "the command line": lambda: program(
        BIN, "send", "command", "hello", "--servers", SERVER, "--deadline", "30s"
    ),
    "TypeScript": lambda: next_report(start_script("a_slow_resolver_keeps_clients_out.mjs", SERVER)),
}
if shutil.which("go"):
    module, source = (
        pathlib.Path(runnel.__file__).resolve().parents[3] / "go",
        pathlib.Path(__file__).resolve().with_suffix(".go"),
    )
    built = subprocess.run(
        ["go", "build", "-o", f"{SCRATCH}/sender", source], cwd=module, capture_output=True, text=True
    )
    require(built.returncode == 0, f"The Go program could not be built: {built.stderr}")
    clients["Go"] = lambda: program(f"{SCRATCH}/sender", SERVER)

Cluster(3, shards=3)
name_server(FIRST, is_up=bool(os.environ.get("CONTROL")))
name_server(SECOND, is_up=True)
pathlib.Path("resolv.conf").write_text(f"nameserver {FIRST}\nnameserver {SECOND}\n")
sh("mount --bind resolv.conf /etc/resolv.conf")
began = time.monotonic()
require(
    program(sys.executable, "-c", f"import socket; socket.getaddrinfo('{NAME}', 0)") == "stored",
    "The name cannot be looked up.",
)
say(f"A lookup takes {time.monotonic() - began:.1f} s.")

with ThreadPoolExecutor(len(clients)) as threads:
    outcomes = dict(zip(clients, threads.map(lambda send: send(), clients.values()), strict=False))
for client, outcome in outcomes.items():
    say(f"{client}: {outcome}")
failed = [client for client, outcome in outcomes.items() if outcome != "stored"]
judge(
    not failed, f"These clients reached no node of a healthy cluster in 30 s: {', '.join(failed) or 'none'}."
)
