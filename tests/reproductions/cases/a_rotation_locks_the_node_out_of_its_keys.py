"""An operator who is not root edits the file of keys through its group. The command ends with 0, and the node can no longer read the file.

docs/operate/security.md: "A node looks at the file every second", and a removed key ends its tokens. CONTROL=1 edits it as root.
With ACL=1 root edits it, and the node reads it by an access list. This needs two users, so run it as root, and not by `run`:
RUNNEL=target/release/runnel unshare --net python3 THIS_FILE
"""

import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time

NODE, OPERATOR, ADDRESS = 61001, 61002, "127.0.0.1:16400"


def user(id: int) -> dict:
    return {"user": id, "group": id, "extra_groups": [], "umask": 0o022}


def cli(words: str, id: int = 0) -> str:
    return subprocess.check_output(["./runnel", *words.split()], text=True, **user(id)).strip()


def comes_to(token: str, is_accepted: bool) -> bool:
    env = {"RUNNEL_TOKEN": token, "RUNNEL_TLS_CA": "certs/ca.pem", "RUNNEL_SERVERS": ADDRESS}
    end = time.time() + 30
    while time.time() < end:
        sent = subprocess.run(["./runnel", "send", "c", "x"], env=env, capture_output=True, check=False)
        if (sent.returncode == 0) == is_accepted:
            return True
        time.sleep(0.5)
    return False


with tempfile.TemporaryDirectory() as folder:
    shutil.copy(os.environ["RUNNEL"], f"{folder}/runnel")
    os.chmod(folder, 0o777)
    os.chdir(folder)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cli("certs create 127.0.0.1", NODE)
    old = cli("token add-key")
    cli("token add-key --signing-key next.pem")
    token = cli("token create ada --send")
    if os.environ.get("ACL"):
        # As `chmod 600` and `setfacl -m u:NODE:r`.
        entries = [(1, 6, -1), (2, 4, NODE), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries)
        os.setxattr("token-keys.json", "system.posix_acl_access", acl)
    else:
        os.chown("token-keys.json", NODE, OPERATOR)
        os.chmod("token-keys.json", 0o660)
    serve = (
        f"./runnel serve --listen {ADDRESS} --data data --tls certs/127.0.0.1 --token-keys token-keys.json"
    )
    node = subprocess.Popen(serve.split(), **user(NODE))
    try:
        init = f"./runnel cluster init --servers {ADDRESS} --tls certs/127.0.0.1 --deadline 30s"
        subprocess.run(init.split(), check=False)
        if not comes_to(token, True):
            sys.exit(2)
        cli(
            f"token remove-key -- {old}",
            0 if os.environ.get("CONTROL") or os.environ.get("ACL") else OPERATOR,
        )
        is_refused, file = comes_to(token, False), os.stat("token-keys.json")
    finally:
        node.kill()
        node.wait()
    print(
        f"The file has owner {file.st_uid} and mode {file.st_mode:o}. The removed key's token is refused: {is_refused}."
    )
    sys.exit(not is_refused)
