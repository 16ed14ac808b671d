"""A token that can only send to one stream posts 1 MiB bodies over HTTPS, in a topic that has its default settings."""
import time
from verdict import judge, require, say
from wire import TEXT, Bystander, Http, admin, secure_cluster, token

URL = "/v1/stream/answers/42"
cluster = secure_cluster(disk_mib=900)
require(Http(1, admin())("PUT", URL, b"", TEXT)[0] == 201, "The stream could not be made.")
attacker, end, taken, refusal = Http(1, token("mallory", "send", "streams", channel="answers/42")), time.time() + 100, 0, b""
while time.time() < end and b"DISK_FULL" not in refusal:
    status, refusal = attacker("POST", URL, b"x" * (1 << 20), TEXT)
    taken += status == 204
    if status in (403, 409, 413, 429):
        break
require(taken, "Not even one POST was taken.")
say(f"{taken} MiB were taken, and then: {status} {refusal[:200]}. MiB used of 900:", cluster.used_mib())
time.sleep(10)
bystander = Bystander()
time.sleep(5)
bystander.end("After the attacker had left")
judge(not bystander.failed, f"One stream took {taken} MiB. 10 s after its writer had left, {bystander.summary}")
