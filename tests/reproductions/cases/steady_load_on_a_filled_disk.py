"""On a well-filled disk, one subject writes 8 MiB a second and deletes as much."""
import collections, time
from verdict import judge, require, say
from wire import TEXT, Http, admin, secure_cluster, token

BODY = b"x" * (1 << 20)
cluster = secure_cluster(nodes=1, disk_mib=2500)
operator, agents = Http(1, admin()), Http(1, token("agents", "admin", "chat", prefix="work/"))
for _ in range(1850):
    require(operator("POST", "/v1/topics/chat/archive", BODY, TEXT)[0] == 204, "The disk could not be filled.")
statuses, began = collections.Counter(), time.time()
for second in range(200):
    statuses.update(agents("POST", f"/v1/topics/chat/work/{second}", BODY, TEXT)[0] for _ in range(8))
    agents("DELETE", f"/v1/topics/chat/work/{second}?force=true")
    if second % 20 == 0:
        say("MiB used of 2,500:", cluster.used_mib(), dict(statuses))
    time.sleep(max(0, began + second + 1 - time.time()))
judge(set(statuses) == {204}, f"{statuses.total() - statuses[204]} of {statuses.total()} posts were refused.")
