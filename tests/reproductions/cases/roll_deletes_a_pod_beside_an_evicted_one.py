"""`deploy/roll` deletes a pod while another is being evicted, so two of three nodes stop and sends fail.

The promises (deploy/README.md): "While a pod is down it deletes no other", and an upgrade fails no call.
The trigger: `kubectl drain` has just evicted runnel-2. Its node serves through the hook's 5 s, so `cluster wait` passes, and
`kubectl delete` heeds no disruption budget. With CONTROL=1 the roll begins only once that node has had its SIGTERM.
It runs the real API server, controllers, `kubectl` and nodes. This file stands in for the kubelets and for `kubectl exec`.
It needs `etcd`, `kube-apiserver`, `kube-controller-manager`, `kubectl` and `openssl` on the path.
"""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from cluster import BIN, addr
from operator_steps import founded_by_init
from verdict import judge, require, say

import runnel

HOOK_SECONDS = 5
# For a new pod to get its image and its volume.
START_SECONDS = 20

for tool in ("etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "openssl"):
    require(shutil.which(tool), f"The program `{tool}` is missing.")
deploy = Path(runnel.__file__).resolve().parents[4] / "deploy"
KUBECTL = [shutil.which("kubectl"), f"--kubeconfig={Path.cwd()}/config", f"--cache-dir={Path.cwd()}/cache"]


def start(command: str) -> None:
    subprocess.Popen(command.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def kubectl(*words: str, text: str | None = None) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*KUBECTL, *words], capture_output=True, text=True, input=text)


def until(condition: Callable[[], object], otherwise: str) -> None:
    end = time.time() + 120
    while not condition():
        require(time.time() < end, otherwise)
        time.sleep(0.1)


def report(pod: str, ready: bool) -> None:
    condition = {"type": "Ready", "status": str(ready), "lastTransitionTime": "2020-01-01T00:00:00Z"}
    status = json.dumps({"status": {"phase": "Running", "conditions": [condition]}})
    kubectl("patch", "pod", pod, "--subresource=status", "--type=merge", "-p", status)


def kubelet(node: int) -> None:
    pod, machine = f"runnel-{node - 1}", f"machine-{node - 1}"
    binding = {"apiVersion": "v1", "kind": "Binding", "metadata": {"name": pod}, "target": {"name": machine}}
    bind = ["create", "--raw", f"/api/v1/namespaces/default/pods/{pod}/binding", "-f", "-"]
    while True:
        until(lambda: kubectl(*bind, text=json.dumps(binding)).returncode == 0, f"{pod} was not created.")
        if node in cluster.down():
            time.sleep(START_SECONDS)
            cluster.start(node, join=True)
        until(
            lambda: cluster.cli("node", "status", addr(node), "--check").returncode == 0,
            f"{pod} is not ready.",
        )
        report(pod, True)
        say(pod, "is ready")
        while kubectl("wait", "pod", pod, "--for=jsonpath={.metadata.deletionTimestamp}").returncode:
            pass
        say(pod, "is terminating")
        terminating.add(node)
        time.sleep(HOOK_SECONDS)
        cluster.kill(node, sig=signal.SIGTERM)
        most_down.append(len(cluster.down()))
        say(pod, "has stopped")
        kubectl("delete", "pod", pod, "--force", "--grace-period=0", "--wait=false")


async def send_during(roll: subprocess.Popen[bytes]) -> int:
    failed = 0
    async with runnel.Client(cluster.servers) as client:
        while roll.poll() is None and not failed:
            try:
                await client.send("chat", "hello")
            except runnel.Error as error:
                say("A send has failed:", error)
                failed += 1
            await asyncio.sleep(0.2)
    return failed


subprocess.run(["openssl", "genrsa", "-out", "sa.key", "2048"], capture_output=True, check=True)
Path("tokens.csv").write_text("token,admin,1,system:masters\n")
kubectl("config", "set-cluster", "local", "--server=https://127.0.0.1:6443", "--insecure-skip-tls-verify")
kubectl("config", "set-credentials", "admin", "--token=token")
kubectl("config", "set-context", "local", "--cluster=local", "--user=admin")
kubectl("config", "use-context", "local")
start(
    "etcd --data-dir etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379"
)
start(
    "kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certs --bind-address 127.0.0.1 --advertise-address 127.0.0.1 "
    "--endpoint-reconciler-type none --service-account-key-file sa.key --service-account-signing-key-file sa.key "
    "--service-account-issuer local --token-auth-file tokens.csv --service-cluster-ip-range 10.0.0.0/24 "
    "--disable-admission-plugins ServiceAccount"
)
until(lambda: kubectl("get", "--raw", "/readyz").returncode == 0, "The API server did not start.")
start(
    "kube-controller-manager --kubeconfig config --controllers statefulset-controller,disruption-controller "
    "--leader-elect=false --secure-port 0"
)
until(
    lambda: kubectl("apply", "-f", str(deploy / "kubernetes.yaml")).returncode == 0,
    "The manifest was refused.",
)
kubectl(
    "create",
    "-f",
    "-",
    text=json.dumps({"apiVersion": "v1", "kind": "Node", "metadata": {"name": "machine-2"}}),
)

cluster = founded_by_init(3, shards=3)
terminating: set[int] = set()
most_down = [0]
for node in cluster.ids:
    threading.Thread(target=kubelet, args=(node,), daemon=True).start()
allowed = ["get", "pdb", "runnel", "-o", "jsonpath={.status.disruptionsAllowed}"]
until(lambda: kubectl(*allowed).stdout == "1", "The budget allows no eviction.")

Path("bin").mkdir()
Path("bin/kubectl").write_text(
    f"""#!/bin/sh
[ "$1" = exec ] || exec {" ".join(KUBECTL)} "$@"
server=127.0.0.1$((${{2##*-}} + 1)):{addr(1).split(":")[1]}
shift 4
exec '{BIN}' "$@" --servers "$server"
"""
)
Path("bin/kubectl").chmod(0o755)
changed = kubectl("set", "image", "statefulset/runnel", "runnel=registry.example.com/runnel:next")
require(changed.returncode == 0, "The image was not changed.")

subprocess.Popen([*KUBECTL, "drain", "machine-2"])
until(
    lambda: 3 in (cluster.down() if os.environ.get("CONTROL") else terminating), "runnel-2 was not evicted."
)
roll = subprocess.Popen(
    [deploy / "roll"], env=os.environ | {"PATH": f"{Path.cwd()}/bin:{os.environ['PATH']}"}
)
failed = asyncio.run(send_during(roll))
require(failed or roll.returncode == 0, "The roll has failed.")
judge(max(most_down) < 2, f"Up to {max(most_down)} of 3 nodes were down at once, and {failed} sends failed.")
