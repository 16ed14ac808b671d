"""The disks have room only for deletes, one token begins new sessions without end, and the operator then deletes a topic."""
import os, shutil, time
from verdict import judge, require, say
from wire import TEXT, TURNED_AWAY, Http, Native, admin, crowd, disperse, pb, processes, secure_cluster, token

# This is the room that a node keeps for deletes.
LEFT_MIB, SECONDS = 32, 240
cluster = secure_cluster(disk_mib=600)
access = token("mallory", "send", "chat", prefix="m/")
clients = processes.RawValue("i", 0)


def free_mib():
    return [shutil.disk_usage(cluster.disk(node)).free >> 20 for node in cluster.ids]


def leave_free(node):
    """Acts as another program, which goes on after a write has released the node's reserve."""
    with open(cluster.disk(node) + "/other", "ab", buffering=0) as other:
        while os.path.exists(cluster.data(node) + "/reserve"):
            try:
                while other.write(bytes(1 << 20)):
                    pass
            except OSError:
                cluster.cli("channel", "delete", "--topic", "chat", "nothing", "--deadline", "1s")
        # The reserve's blocks come free a moment after its name has gone.
        time.sleep(1)
        size = os.path.getsize(other.name) + shutil.disk_usage(cluster.disk(node)).free - (LEFT_MIB << 20)
        other.truncate(size)
        os.posix_fallocate(other.fileno(), 0, size)


def flood(index):
    node = index % 3 + 1
    while True:
        try:
            client = Native(node, access, timeout=3)
            for shard in [shard for shard, leader in client.leaders.items() if leader == node]:
                client.request(open=pb.Open(shard=shard, attempt=1))
            client.until("opened")
            clients.value += 1
        except TURNED_AWAY:
            time.sleep(0.005)


cluster.cli("topic", "create", "bulk", check=True)
filler, end, n = Http(1, admin()), time.time() + 120, 0
while b"DISK_FULL" not in filler("POST", f"/v1/topics/bulk/b{n}", b"x" * (1 << 20), TEXT)[1]:
    require(time.time() < end, "DISK_FULL never came.")
    n += 1
time.sleep(3)
for node in cluster.ids:
    leave_free(node)
say("Sends are refused, and the disks have no headroom. MiB free:", free_mib())
attackers, end, empty_rounds = crowd(9, flood), time.time() + SECONDS, 0
while time.time() < end and empty_rounds < 2:
    time.sleep(5)
    empty_rounds = 0 if any(free_mib()) else empty_rounds + 1
    say(f"{clients.value} clients have begun sessions. MiB free:", free_mib())
disperse(attackers)

deletion = cluster.cli("topic", "delete", "bulk", "--yes", "--deadline", "10s")
say("The attacker has left, and the operator deletes the topic:", (deletion.stdout + deletion.stderr).strip()[:150])
end = time.time() + 20
while min(free_mib()) < 200 and time.time() < end:
    time.sleep(1)
judge(min(free_mib()) >= 200 and not cluster.down(),
      f"After the sessions of {clients.value} clients and the deletion, {free_mib()} MiB were free, and {len(cluster.down())} nodes had exited.")
