"""A frozen machine wakes while its name still leads to it. Its successor is marked as replaced, and never starts again."""
import os, signal, subprocess, time
from cluster import PORT, ip, sh
from operator_steps import founded_by_init
from verdict import judge, require, say

NODE = int(os.environ.get("NODE", 1))
host = "runnel-{}.cluster.test".format
real = {node: ip(node) for node in (1, 2, 3)}


def refresh_dns():
    with open("hosts", "w") as file:
        file.write("127.0.0.1 localhost\n" + "".join(f"{address} {host(node)}\n" for node, address in real.items()))


def supervise(seconds):
    """Starts both machines' nodes again as deploy/runnel.service does."""
    for _ in range(seconds):
        time.sleep(1)
        if cluster.processes[NODE].poll() not in (None, 0, 5):
            cluster.start(NODE)
        if old[-1].poll() not in (None, 0, 5):
            with open(f"{cluster.root}/log-of-old", "a") as log:
                old.append(subprocess.Popen(old[0].args, stdout=log, stderr=log))


refresh_dns()
sh("mount --bind hosts /etc/hosts")
cluster = founded_by_init(3, shards=6, listen=lambda node: f"{real[node]}:{PORT}", advertise=lambda node: f"{host(node)}:{PORT}")
cluster.cli("send", "chat", "first", check=True)
cluster.allow_exit(NODE, 1)
cluster.allow_exit(NODE, 5)

old = [cluster.processes[NODE]]
old[0].send_signal(signal.SIGSTOP)
time.sleep(5)
# The name has been moved, but resolvers keep the old address until its time to live is over.
real[NODE] = ip(NODE + 20)
if os.environ.get("CONTROL"):
    refresh_dns()
usual_folder = cluster.data
cluster.data = lambda node: usual_folder(node) + ("-new" if node == NODE else "")
os.rename(f"{cluster.root}/log{NODE}", f"{cluster.root}/log-of-old")
cluster.start(NODE)
time.sleep(12)
say("The old machine wakes up. The new one has logged:", cluster.log(NODE, 2))
old[0].send_signal(signal.SIGCONT)
supervise(12)
say("The name now leads to the new machine.")
refresh_dns()
supervise(20)
say(f"The old machine's node {'runs' if old[-1].poll() is None else 'has stopped'}. That machine is switched off for good.")
old[-1].kill()
if cluster.processes[NODE].poll() is not None:
    cluster.start(NODE)
is_at_rest = cluster.comes_to_rest(20)
cluster.show_status()
say(cluster.log(NODE))
is_marked = os.path.exists(f"{cluster.data(NODE)}/replaced")
judge(is_at_rest and not is_marked, f"The new machine {'has' if is_marked else 'lacks'} the file `replaced`. "
                                    f"The cluster {'came' if is_at_rest else 'did not come'} to rest.")
