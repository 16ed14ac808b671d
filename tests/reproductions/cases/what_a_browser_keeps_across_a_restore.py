"""What a browser keeps of a stream must not pass for current after a restore: an ETag, or a lost life's offset."""
import json, shutil, urllib.error, urllib.request

from cluster import HTTP_PORT, Cluster, ip
from operator_steps import back_up, restore
from verdict import judge, require, say


def http(method: str, path: str, body: object = None, **headers: str) -> tuple[int, dict[str, str], str]:
    headers = {"Content-Type": "application/json"} | {key.replace("_", "-"): value for key, value in headers.items()}
    data = None if body is None else json.dumps(body).encode()
    try:
        answer = urllib.request.urlopen(urllib.request.Request(f"http://{ip(1)}:{HTTP_PORT}/v1/{path}", data, headers, method=method), timeout=20)
    except urllib.error.HTTPError as error:
        answer = error
    is_endless = answer.status == 200 and "live=sse" in path
    return answer.status, answer.headers, answer.read1().decode() if is_endless else answer.read().decode()


def write(method: str, name: str, body: object = None, **headers: str) -> str:
    status, answered, _ = http(method, f"stream/{name}", body, **headers)
    require(status < 300, f"{method} {name} got {status}.")
    return answered["Stream-Next-Offset"]


cluster = Cluster(3, shards=2, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
for name in ("cached", "reborn"):
    write("PUT", name, ["saved"])
write("PUT", "empty")
cluster.kill(1, 2, 3)
back_up(cluster, *(shutil.copytree(cluster.data(node), f"{cluster.root}/copy{node}") for node in cluster.ids))
cluster.found()

write("POST", "cached", ["lost"])
etag = http("GET", "stream/cached?offset=-1")[1]["ETag"]
write("DELETE", "reborn")
later_life = write("PUT", "reborn", ["lost"])
of_empty = write("POST", "empty", ["lost"])
restore(cluster)
cluster.found()
for name in ("cached", "reborn", "empty"):
    write("POST", name, ["new"])

answers = {
    "a read with the lost content's ETag": (200, http("GET", "stream/cached?offset=-1", If_None_Match=etag)),
    "an append with that ETag": (412, http("POST", "stream/cached", ["late"], If_Match=etag)),
    "a lost life's offset": (410, http("GET", f"stream/reborn?offset={later_life}")),
    "a lost life's Last-Event-ID": (410, http("GET", "stream/reborn?live=sse", Last_Event_ID=later_life)),
    "the offset of a stream that was saved empty": (410, http("GET", f"stream/empty?offset={of_empty}")),
}
for what, (_, (status, _, body)) in answers.items():
    say(f"{what}: {status} {body[:200]}")
wrong = [f"{what} got {status} instead of {wanted}" for what, (wanted, (status, _, _)) in answers.items() if status != wanted]
judge(not wrong, "; ".join(wrong) or "Nothing from the lost future passed for current.")
