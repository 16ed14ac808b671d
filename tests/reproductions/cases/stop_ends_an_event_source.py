"""An EventSource comes back to a stopping node over a connection that is still open, as it does with HTTP/2 or a proxy."""
import http.client, os, signal, socket, time
from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require, say

ORIGIN = "https://app.example"
cluster = Cluster(3, shards=6, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}", "RUNNEL_HTTP_ORIGINS": ORIGIN})


def ask(connection, method, path, body=None, **headers):
    connection.request(method, path, body, {"Origin": ORIGIN} | {name.replace("_", "-"): value for name, value in headers.items()})
    answer = connection.getresponse()
    return answer, answer.read()


connections = [http.client.HTTPConnection(ip(1), HTTP_PORT, timeout=10) for _ in range(400)]
made, _ = ask(connections[0], "PUT", "/v1/stream/answer", "a", Content_Type="text/plain")
require(made.status == 201, f"The stream was not made: {made.status}.")
for connection in connections:
    ask(connection, "GET", "/v1/stream/answer")
# A caller whose body is slow to come keeps the process for 3 s. Without it, the window is 20 ms.
if not os.environ.get("NO_SLOW_CALLER"):
    slow = socket.create_connection((ip(1), HTTP_PORT))
    slow.sendall(f"POST /v1/stream/answer HTTP/1.1\r\nHost: {ip(1)}\r\nContent-Type: text/plain\r\nContent-Length: 2\r\n\r\nb".encode())
cluster.processes[1].send_signal(signal.SIGTERM)
time.sleep(0.05)
seen = {}
for connection in connections:
    try:
        answer, _ = ask(connection, "GET", "/v1/stream/answer?offset=-1&live=sse", Last_Event_ID=made.headers["Stream-Next-Offset"])
    except (OSError, http.client.HTTPException):
        break
    key = answer.status, answer.headers["Access-Control-Allow-Origin"]
    seen[key] = seen.get(key, 0) + 1
    time.sleep(0.005)
require(seen, "No request was answered.")
judge(all(status == 200 and origin for status, origin in seen), f"Answers by status and allowed origin: {seen}.")
