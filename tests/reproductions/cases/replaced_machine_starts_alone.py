"""A replaced machine is started again, as Docker would do, while its successor is down. It takes its place back."""
import os, signal, subprocess, time
from cluster import PORT, ip, sh
from operator_steps import founded_by_init
from verdict import judge, require

host = "runnel-{}.cluster.test".format
real = {node: ip(node) for node in (1, 2, 3)}


def refresh_dns():
    with open("hosts", "w") as file:
        file.write("127.0.0.1 localhost\n" + "".join(f"{address} {host(node)}\n" for node, address in real.items()))


refresh_dns()
sh("mount --bind hosts /etc/hosts")
cluster = founded_by_init(3, shards=2, listen=lambda node: f"{real[node]}:{PORT}", advertise=lambda node: f"{host(node)}:{PORT}")
old, old_folder = cluster.processes[1], cluster.data(1)
old.explained.add(5)
old.send_signal(signal.SIGSTOP)
time.sleep(5)
real[1] = ip(21)
refresh_dns()
usual_folder = cluster.data
cluster.data = lambda node: usual_folder(node) + ("-new" if node == 1 else "")
cluster.start(1)
require(cluster.comes_to_rest(), "The new machine was not rebuilt.")
old.send_signal(signal.SIGCONT)
require(old.wait(30) == 5, "The old machine did not stop.")

cluster.kill(1)
again = subprocess.Popen(old.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
deadline = time.time() + 20
while again.poll() is None and not os.path.exists(f"{old_folder}/set-aside") and time.time() < deadline:
    time.sleep(0.1)
status = again.poll()
again.kill()
judge(status == 5, f"At its second start, the old machine {'went on running' if status is None else f'ended with status {status}'}.")
