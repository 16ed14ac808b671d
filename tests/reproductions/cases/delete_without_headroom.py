"""Another program leaves the disks room only for deletes, a token floods every shard, and the operator makes room."""
import os, shutil, time
import runnel
from runnel import blocking
from verdict import judge, require, say
from wire import TEXT, TURNED_AWAY, Http, Native, admin, crowd, disperse, pb, processes, secure_cluster, token

LEFT_MIB, SECONDS = int(os.environ.get("LEFT_MIB", 20)), int(os.environ.get("FLOOD_SECONDS", 40))
KINDS = os.environ.get("KINDS", "sessions deletes reads").split()
cluster = secure_cluster(disk_mib=600)
access = token("mallory", "admin", "chat", prefix="m/")
logged = processes.RawValue("i", 0)


def free_mib():
    return [round(shutil.disk_usage(cluster.disk(node)).free / 2**20, 1) for node in cluster.ids]


def leave_free(node):
    """Takes the node's reserve too, by waiting until a write has released it."""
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
    node, kind = index % 3 + 1, KINDS[index // 3 % len(KINDS)]
    while True:
        try:
            client = Native(node, access, timeout=3)
            led = [shard for shard, leader in client.leaders.items() if leader == node]
            if kind == "sessions":
                for shard in led:
                    client.request(open=pb.Open(shard=shard, attempt=1))
                client.until("opened")
                logged.value += 1
                continue
            for shard in led:
                while True:
                    try:
                        client.open(shard)
                        break
                    except EOFError as error:
                        if "closed" not in str(error):
                            raise
            while True:
                names = [b"m/" + os.urandom(100).hex().encode() for _ in range(200)]
                what = dict(delete=pb.Delete(force=True)) if kind == "deletes" else dict(inspect=pb.Empty())
                calls = [pb.Call(shard=client.shard_of(b"chat", name), topic=b"chat", channel=name, **what) for name in names]
                answers = client.calls([call for call in calls if call.shard in led])
                logged.value += sum(answer.refused.code != pb.OVERLOADED for answer in answers)
                time.sleep(0.01)
        except TURNED_AWAY:
            time.sleep(0.005)


def try_once(delete):
    """Uses the library, because the command repeats a refused delete and so would hide the refusal."""
    try:
        with blocking.Client(cluster.servers, tls=cluster.access["RUNNEL_TLS_CA"], token=cluster.access["RUNNEL_TOKEN"]) as client:
            delete(client)
    except runnel.Error as error:
        return error


cluster.cli("topic", "create", "bulk", check=True)
filler, end, n = Http(1, admin()), time.time() + 120, 0
while b"DISK_FULL" not in filler("POST", ["/v1/topics/chat/big", f"/v1/topics/bulk/b{n}"][n % 2], b"x" * (1 << 20), TEXT)[1]:
    require(time.time() < end, "DISK_FULL never came.")
    n += 1
time.sleep(3)
for node in cluster.ids:
    leave_free(node)
say("Sends are refused, and another program has taken the reserves. MiB free:", free_mib())
attackers, began = crowd(3 * len(KINDS), flood), time.time()
while time.time() < began + SECONDS:
    time.sleep(10)
    say(f"{logged.value} calls and sessions were taken. MiB free:", free_mib())
cluster.show_status()
if "RESTART" in os.environ:
    cluster.kill(*cluster.ids)
    for node in cluster.ids:
        cluster.start(node)
    time.sleep(5)

tries = {}
for what, delete in (("topic", lambda client: client.admin.delete_topic("bulk", timeout=10)),
                     ("channel", lambda client: client.delete("big", topic="chat", force=True, timeout=10))):
    for tries[what] in range(1, 7):
        error = try_once(delete)
        say(f"The operator deletes a {what}:", str(error or "done")[:150], free_mib())
        if not error:
            break
end = time.time() + 60
while min(free_mib()) < 200 and time.time() < end:
    time.sleep(1)
disperse(attackers)
judge(min(free_mib()) >= 200 and not cluster.down() and max(tries.values()) == 1,
      f"The deletes took {tries} tries. Then {free_mib()} MiB were free, and {len(cluster.down())} nodes had exited.")
