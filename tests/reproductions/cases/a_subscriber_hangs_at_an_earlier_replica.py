"""An A2A task begins on one replica and goes on at another. A subscriber at the first must see it complete."""
import json, time
from a2a_replicas import call, post, send, start_replicas
from cluster import Cluster
from verdict import judge, require, say

PATIENCE = 15
first, second, third = start_replicas(Cluster(3, shards=3), 3)


def states_seen_at(replica):
    task, states = send(first, "1"), []
    send(second, "last", task, wait=False)
    time.sleep(0.5)
    require(call(replica, "GetTask", id=task)["status"]["state"] == "TASK_STATE_WORKING", "The task is not running.")
    deadline = time.time() + PATIENCE
    try:
        for line in post(replica, "SubscribeToTask", timeout=PATIENCE, id=task):
            if line.startswith(b"data:"):
                (event,) = json.loads(line[5:])["result"].values()
                states += [event["status"]["state"]] if "status" in event else []
            if time.time() > deadline:
                raise TimeoutError
    except TimeoutError:
        states.append(f"no end in {PATIENCE} s")
    require(call(replica, "GetTask", id=task)["status"]["state"] == "TASK_STATE_COMPLETED", "The task did not complete.")
    return states


control = states_seen_at(third)
say("At a replica that never ran the task:", control)
require(control[-1] == "TASK_STATE_COMPLETED", "The control did not see the end either.")
states = states_seen_at(first)
judge(states == control, f"The task was working, and completed 2 s later. A subscriber at its first replica saw {states}.")
