"""A stream is deleted and made again while a large array, which was posted without a producer's headers, is being stored in parts.

docs/build/http.md says that a 2xx is ok, and that only a 504 leaves parts without the rest. So the new stream must have all of the
array or none of it. With CONTROL=1 the stream is deleted and made again after the answer.
"""

import json
import os
import threading
import time

from verdict import judge, require
from wire import Http, admin, https, secure_cluster, token

COUNT, JSON = 700_000, {"Content-Type": "application/json"}
secure_cluster(disk_mib=1500, shards=3)
ops = Http(1, admin())


def play(number):
    url, agent, answers = (
        f"/v1/stream/import-{number}",
        Http(1, token(f"agent{number}", "send", "streams", prefix="")),
        [],
    )
    require(ops("PUT", url, None, JSON)[0] == 201, "The stream was not made.")
    agent.connection = https(1, timeout=60)
    poster = threading.Thread(
        target=lambda: answers.append(agent("POST", url, json.dumps(list(range(COUNT))), JSON)[0])
    )
    poster.start()
    # By then the array is held to its subject's pace, which leaves pauses between the parts.
    while poster.is_alive() and (
        os.environ.get("CONTROL")
        or int(json.loads(ops("GET", f"/v1/topics/streams/import-{number}?call=inspect")[1])["last"][17:])
        < 600_000
    ):
        time.sleep(0.02)
    require(
        (ops("DELETE", url)[0], ops("PUT", url, None, JSON)[0]) == (204, 201),
        "The stream was not made again.",
    )
    poster.join()
    return answers[0], json.loads(ops("GET", url)[1])[:1]


rounds = [play(number) for number in range(3)]
judge(
    not any(status == 204 and first not in ([], [0]) for status, first in rounds),
    f"The statuses, and the new streams' first elements: {rounds}.",
)
