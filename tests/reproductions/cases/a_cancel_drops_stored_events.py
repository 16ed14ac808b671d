"""A streaming A2A task is cancelled at another replica. It must keep the artifacts that were stored and shown to a subscriber."""
import time
from concurrent.futures import ThreadPoolExecutor
from a2a_replicas import call, events, send, start_replicas
from cluster import Cluster
from verdict import judge, require, say

TASKS = 30
first, second, third = start_replicas(Cluster(3, shards=3), 3)


def shown(task):
    seen = set()
    for kind, event in events(third, task):
        artifacts = [event["artifact"]] if kind == "artifactUpdate" else event.get("artifacts", [])
        seen |= {each["artifactId"] for each in artifacts}
    return seen


def lost_by_cancel_at(canceller):
    task = send(first, "count 3000 0.002 2000", wait=False)
    with ThreadPoolExecutor() as pool:
        seen = pool.submit(shown, task)
        time.sleep(0.5)
        require(call(canceller, "CancelTask", id=task)["status"]["state"] == "TASK_STATE_CANCELED", "A cancel failed.")
    return len(seen.result() - {each["artifactId"] for each in call(third, "GetTask", id=task).get("artifacts", [])})


control = [lost_by_cancel_at(first) for _ in range(TASKS)]
say("Lost by a cancel at the replica that runs the task:", control)
require(not any(control), "The control lost artifacts too.")
lost = [lost_by_cancel_at(second) for _ in range(TASKS)]
judge(not any(lost), f"So many artifacts that a subscriber had been shown are missing from each cancelled task: {lost}.")
