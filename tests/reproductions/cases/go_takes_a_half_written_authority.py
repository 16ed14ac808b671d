"""In a change of authority, a failed copy cuts a running Go client's RUNNEL_TLS_CA off in its second certificate. The nodes are then restarted one by one.

docs/operate/security.md: "Clients read their authority's file again when they connect, and also keep the last sound one."
"""

# CONTROL=1 copies the whole file. It needs `go`, and `clients/go/build`.
import os
import pathlib
import shutil
import signal
import subprocess

from cluster import Cluster
from verdict import SCRATCH, judge, require

import runnel
import runnel.blocking

module, program = pathlib.Path(runnel.__file__).resolve().parents[3] / "go", f"{SCRATCH}/sender"
source = pathlib.Path(__file__).resolve().with_name("go_forgets_its_authority.go")
built = subprocess.run(["go", "build", "-o", program, source], cwd=module, capture_output=True, text=True)
require(built.returncode == 0, f"The Go program could not be built: {built.stderr}")
cluster = Cluster(3, shards=1, secure=True)
authority = pathlib.Path(shutil.copy(cluster.access["RUNNEL_TLS_CA"], SCRATCH))
os.environ.update(cluster.access, RUNNEL_TLS_CA=str(authority), RUNNEL_SERVERS=cluster.servers)
go, python = (
    subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True),
    runnel.blocking.Client(),
)


def send():
    python.send("c", "hello")
    print("hello", file=go.stdin, flush=True)
    return go.stdout.readline().strip()


require(send() == "<nil>", "The first send failed.")
cluster.cli("certs", "new-authority", "--dir", f"{cluster.root}/certs", check=True)
both = pathlib.Path(cluster.access["RUNNEL_TLS_CA"]).read_text()
authority.write_text(both if os.environ.get("CONTROL") else both[:-200])
for node in cluster.ids:
    cluster.kill(node, sig=signal.SIGTERM)
    cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
outcome = send()
judge(outcome == "<nil>", f"Python's send was ok, and Go's error is: {outcome}")
