"""A real S3-compatible server on loopback, with one bucket that is named `bucket`."""

import fcntl
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from verdict import require

ENDPOINT = "http://127.0.0.1:8333"
FLAGS = """server -s3 -dir=. -s3.config=s3.json -master.telemetry=false -master.peers=none -s3.port.iceberg=0
-volume.max=32 -volume.minFreeSpace=1MiB -filer.localSocket=filer.sock -s3.localSocket=s3.sock -ip=127.0.0.1"""
# The server calls itself through Unix sockets in /tmp that are named after these ports, and all network
# namespaces share those. So it waits until no other server has them.
GRPC_PORTS = (18080, 18333, 18888, 19333)


def start(reached_at: str = ENDPOINT) -> None:
    """Starts SeaweedFS, which is on the path or named in WEED, and leads later child processes to it."""
    program = os.environ.get("WEED") or shutil.which("weed") or ""
    require(program, "Set WEED.")
    folder = Path("weed").absolute()
    folder.mkdir()
    keys = [{"accessKey": "key", "secretKey": "secret"}]
    identity = {"name": "test", "credentials": keys, "actions": ["Admin"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        del os.environ[name]
    locks = [os.open(f"/tmp/seaweedfs-port-{port}.lock", os.O_CREAT | os.O_RDONLY) for port in GRPC_PORTS]
    for lock in locks:
        fcntl.flock(lock, fcntl.LOCK_EX)
    subprocess.Popen(
        [program, *FLAGS.split()],
        cwd=folder,
        env=os.environ | {"TMPDIR": str(folder)},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret", AWS_ENDPOINT_URL=reached_at)
    put = ["curl", "-sf", "--noproxy", "*", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    put += ["-u", "key:secret", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    for path in ("/bucket", "/bucket/other"):
        end = time.time() + 60
        while subprocess.run([*put, ENDPOINT + path], capture_output=True, check=False).returncode:
            require(time.time() < end, f"SeaweedFS has not taken {path}.")
            time.sleep(0.5)
