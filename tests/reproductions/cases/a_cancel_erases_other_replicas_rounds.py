"""An A2A task begins on one replica, goes on at another, and is cancelled at the first. It must keep its messages and artifacts."""
import time
from a2a_replicas import call, send, start_replicas
from cluster import Cluster
from verdict import judge, require, say

first, second, third = start_replicas(Cluster(3, shards=3), 3)


def contents(task):
    stored = call(third, "GetTask", id=task)
    return [[each["parts"][0]["text"] for each in stored.get(field, [])] for field in ("history", "artifacts")]


def cancel_at(canceller):
    task = send(first, "1")
    for text in "23456":
        send(second, text, task)
    time.sleep(2)
    before = contents(task)
    require(before == [list("123456")] * 2, f"Before the cancellation the task has {before}.")
    state = call(canceller, "CancelTask", id=task)["status"]["state"]
    require(state == "TASK_STATE_CANCELED", f"The cancellation gave {state}.")
    return before, contents(task)


before, after = cancel_at(third)
say("Cancelled at a replica that never ran the task:", after)
require(after == before, "The control lost something too.")
before, after = cancel_at(first)
judge(after == before, f"The idle task had the messages and artifacts {before}. Cancelled at its first replica, it has {after}.")
