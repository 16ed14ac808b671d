"""An A2A task outgrows its topic's `max_unread_bytes`. Its replica lives, so a subscription to it must end in some way."""
import json, threading, time
from a2a_replicas import call, events, post, send, start_replicas
from cluster import Cluster
from verdict import judge, require, say

PATIENCE = 20
cluster = Cluster(3, shards=3)
first, second = start_replicas(cluster, 2)


def outcome(limit):
    cluster.cli("topic", "set", "streams", "--max-unread-bytes", limit, check=True)
    task, seen = send(first, "count 40 0.1 10000", wait=False), {first: [], second: []}
    subscribers = [threading.Thread(target=kinds.extend, args=[(kind for kind, _ in events(url, task, 60))], daemon=True) for url, kinds in seen.items()]
    for subscriber in subscribers:
        subscriber.start()
    deadline = time.time() + PATIENCE
    for subscriber in subscribers:
        subscriber.join(max(0, deadline - time.time()))
    state = call(second, "GetTask", id=task)["status"]["state"].removeprefix("TASK_STATE_")
    say(f"With a limit of {limit}: {state}. The last events at its replica and at another:", [kinds[-1] for kinds in seen.values()])
    hanging = [subscriber.is_alive() for subscriber in subscribers]
    say("A cancel gives:", json.load(post(second, "CancelTask", id=task)).get("error", "no error"))
    return state, hanging


require(outcome("10MiB") == ("COMPLETED", [False, False]), "The task did not complete although it had room.")
state, hanging = outcome("200KiB")
judge(state != "WORKING" and not any(hanging), f"After {PATIENCE} s the task is {state}. Subscribers hang at its replica and at another: {hanging}.")
