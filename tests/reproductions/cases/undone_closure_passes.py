"""After a restore has undone a stream's closure, a reconnect with the id of that closure gets 204 instead of 410."""
import urllib.error, urllib.request

from cluster import HTTP_PORT, Cluster, ip
from operator_steps import back_up, restore
from verdict import judge, require


def http(method: str, query: str, body: bytes | None, headers: dict[str, str]) -> tuple[int, bytes]:
    url = f"http://{ip(1)}:{HTTP_PORT}/v1/stream/answer{query}"
    try:
        answer = urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "text/plain"} | headers, method=method), timeout=20)
    except urllib.error.HTTPError as error:
        answer = error
    return answer.status, answer.read()


cluster = Cluster(3, shards=2, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
require(http("PUT", "", b"saved", {})[0] == 201, "The stream was not made.")
cluster.kill(1, 2, 3)
back_up(cluster, *map(cluster.data, cluster.ids))
cluster.found()
require(http("POST", "", b"lost", {"Stream-Closed": "true"})[0] == 204, "The stream was not closed.")
events = http("GET", "?offset=-1&live=sse", None, {})[1].decode()
last_id = [line.removeprefix("id:") for line in events.splitlines() if line.startswith("id:")][-1]
require(last_id.endswith(";closed"), f"The last event has the id {last_id}.")

restore(cluster)
cluster.found()
require(http("POST", "", b"new", {"Stream-Closed": "true"})[0] == 204, "The restored stream took no append.")
status, _ = http("GET", "?live=sse", None, {"Last-Event-ID": last_id})
judge(status == 410, f"The reconnect got {status}.")
