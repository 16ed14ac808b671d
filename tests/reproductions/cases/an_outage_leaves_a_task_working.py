"""An outage outlasts the client's timeout while an A2A agent works. Its replica lives, so the task must end in some way."""
import os, signal, time
from a2a_replicas import call, send, start_replicas
from cluster import Cluster
from verdict import judge, require, say

PATIENCE = 20
cluster = Cluster(3, shards=3)
first, second = start_replicas(cluster, 2)


def states_after(seconds):
    tasks = [send(first, "last", wait=False) for _ in range(9)]
    time.sleep(1)
    for node in (1, 2):
        cluster.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    for node in (1, 2):
        cluster.processes[node].send_signal(signal.SIGCONT)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
    deadline = time.time() + PATIENCE
    while True:
        states = sorted(call(second, "GetTask", id=task)["status"]["state"].removeprefix("TASK_STATE_") for task in tasks)
        if "WORKING" not in states or time.time() > deadline:
            say(f"After an outage of {seconds} s:", states)
            return states
        time.sleep(0.5)


require(set(states_after(5)) == {"COMPLETED"}, "A short outage kept tasks from completing too.")
stuck = {seconds: states_after(seconds).count("WORKING") for seconds in (13, 25)}
judge(not any(stuck.values()), f"Of 9 tasks, so many still work {PATIENCE} s after an outage of so many seconds: {stuck}.")
