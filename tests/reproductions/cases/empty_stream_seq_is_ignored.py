"""An append has an empty `Stream-Seq`, which does not sort above the last. It must be refused."""
import http.client
from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require

cluster = Cluster(3, shards=3, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})


def ask(method, body=None, **headers):
    connection = http.client.HTTPConnection(ip(1), HTTP_PORT, timeout=15)
    connection.request(method, "/v1/stream/guarded", body, {"Content-Type": "text/plain"} | headers)
    answer = connection.getresponse()
    return answer.status, answer.read().decode()


ask("PUT")
newer, older, empty = (ask("POST", f"[{seq}]", **{"Stream-Seq": seq})[0] for seq in ("b", "a", ""))
require((newer, older) == (204, 409), f"The appends with `b` and `a` got {newer} and {older}.")
judge(empty in (400, 409), f"The append with an empty Stream-Seq got {empty}, and the stream holds {ask('GET')[1]!r}.")
