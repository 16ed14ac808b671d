"""A subject writes one stream until it has its share of the disks. An operator deletes the stream, as docs/operate/failures.md says."""
import time
from verdict import judge, require, say
from wire import TEXT, URL, Http, admin, secure_cluster, token

BODY = b"x" * (1 << 20)
cluster = secure_cluster(disk_mib=900)
writer, end = Http(1, token("agents", "send", "chat", prefix="")), time.time() + 100
while b"DISK_FULL" not in writer("POST", URL, BODY, TEXT)[1]:
    require(time.time() < end, "DISK_FULL never came.")
time.sleep(1)
say("MiB used of 900:", cluster.used_mib())
status = cluster.cli("cluster", "status").stdout
say("Status says:", status[:300])
require(Http(1, admin())("DELETE", URL + "?force=true")[0] == 204, "The stream could not be deleted.")
began, taken = time.time(), 0
while taken < 200 and time.time() < began + 60:
    if writer("POST", URL, BODY, TEXT)[0] == 204:
        taken += 1
    else:
        time.sleep(0.2)
say("MiB used of 900:", cluster.used_mib())
is_told = "short of disk space" in status
judge(taken == 200 and is_told, f"{taken} of 200 MiB were taken in the {time.time() - began:.0f} s after the delete. Status had {'' if is_told else 'not '}named the disks.")
