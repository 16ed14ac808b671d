"""An A2A replica's token is renewed some seconds late. The replica lives, so its task must end in some way."""
import os, pathlib, time
from a2a_replicas import call, send, start_replicas
from cluster import BIN, Cluster, sh
from verdict import judge, require, say

PATIENCE = 20
cluster = Cluster(3, shards=3, secure=True)
file = pathlib.Path(cluster.root, "token")
os.environ.update(RUNNEL_TLS_CA=cluster.access["RUNNEL_TLS_CA"], RUNNEL_TOKEN_FILE=str(file))


def renew(lifetime):
    file.write_text(sh(f"cd {cluster.root} && '{BIN}' token create agent --admin --topic streams --expires {lifetime}"))


def state_if_renewed_after(seconds):
    renew("15s")
    renewal = time.time() + seconds
    (replica,) = start_replicas(cluster, 1)
    task = send(replica, "count 100 0.2", wait=False)
    time.sleep(max(0, renewal - time.time()))
    renew("1h")
    time.sleep(PATIENCE + 10)
    stored = call(replica, "GetTask", id=task)
    say(f"Renewed after {seconds} of 15 s:", stored["status"]["state"], "with", len(stored["artifacts"]), "artifacts")
    return stored["status"]["state"].removeprefix("TASK_STATE_")


require(state_if_renewed_after(5) == "COMPLETED", "The task did not complete although the token was renewed in time.")
state = state_if_renewed_after(21)
judge(state != "WORKING", f"Long after the late renewal, the task is {state}.")
