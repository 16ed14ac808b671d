"""All three nodes are told to stop at once, five times, while writers append over HTTP. Each stored append must be answered."""
import http.client, itertools, signal, threading, time
from cluster import HTTP_PORT, ip
from operator_steps import founded_by_init
from verdict import judge, require, say

WRITERS = 15
cluster = founded_by_init(3, shards=6, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
unanswered, answered, done = [], [], threading.Event()


def write(writer):
    for n in itertools.count():
        if done.is_set():
            return
        connection = http.client.HTTPConnection(ip(writer % 3 + 1), HTTP_PORT, timeout=15)
        try:
            connection.connect()
        except OSError:
            time.sleep(0.05)
            continue
        try:
            connection.request("POST", f"/v1/topics/default/chat{writer}", f"{writer}:{n}", {"Content-Type": "text/plain"})
            status = connection.getresponse().status
        except (OSError, http.client.HTTPException):
            status = None
        (answered if status == 204 else unanswered).append(f"{writer}:{n}")
        connection.close()
        time.sleep(0.005)


for writer in range(WRITERS):
    cluster.cli("send", f"chat{writer}", "first", check=True)
threads = [threading.Thread(target=write, args=(writer,), daemon=True) for writer in range(WRITERS)]
for thread in threads:
    thread.start()
for _ in range(5):
    time.sleep(2)
    began = time.time()
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    say(f"The stop took {time.time() - began:.1f} s.")
    for node in cluster.ids:
        cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not come to rest after a restart.")
done.set()
for thread in threads:
    thread.join()
require(answered, "No append was answered.")
held = {line for writer in range(WRITERS) for line in cluster.cli("read", f"chat{writer}", "--raw", check=True).stdout.split()}
stored, lost = held.intersection(unanswered), set(answered) - held
judge(not stored and not lost, f"{len(answered)} appends were acknowledged, of which {len(lost)} are lost. Of the others, {len(stored)} were stored.")
