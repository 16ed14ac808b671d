"""A running A2A task expires while its agent is silent. Its rest must not pass for the whole."""
import json, time
from a2a_replicas import post, send, start_replicas
from cluster import Cluster
from verdict import judge, require, say

first, second = start_replicas(Cluster(3, shards=3), 2, expires=5)


def final(pause):
    task = send(first, "begin")
    send(first, f"count 2 {pause}", task, wait=False)
    # The second artifact comes after one pause, and the end after two. Only an end within `expires` can be read.
    deadline, last = time.time() + 2 * pause + 3, None
    while time.time() < deadline:
        if stored := json.load(post(second, "GetTask", id=task)).get("result"):
            now = (stored["status"]["state"].removeprefix("TASK_STATE_"), [each["parts"][0]["text"] for each in stored.get("history", [])],
                   [each["artifactId"] for each in stored.get("artifacts", [])])
        else:
            now = None
        if now != last:
            say(last := now)
        time.sleep(0.2)
    return last


require(final(1) == ("COMPLETED", ["begin", "count 2 1"], ["begin", "1", "2"]), "A task with short pauses is not whole.")
last = final(12)
judge(last is None or last[0] != "COMPLETED" or last[2] == ["begin", "1", "2"], f"The task's state, messages and artifacts are {last}.")
