"""After DISK_FULL, a token for a prefix makes the records of its many small channels grow, by closing each with an `order` of 255 bytes."""
# A node stops after 255 checkpoints that it could not merge, so this takes a quarter of an hour. Run it with LIMIT=1500.
import os, time
from verdict import judge, require, say
from wire import TEXT, TURNED_AWAY, Http, Native, admin, crowd, disperse, pb, processes, secure_cluster, token

CHANNELS, SECONDS = 1_500_000, 1000
require(int(os.environ.get("LIMIT", 0)) >= 1500, "This case is slow. Run it with LIMIT=1500.")
cluster = secure_cluster(disk_mib=600)
access = token("mallory", "send", "chat", prefix="m/")
done, made = processes.Value("i", 0), processes.Value("i", 0)


def for_own_names(index, act, access):
    """Has `act` called with batches of the names in every third shard, until it has taken all of them."""
    client = Native(1, access)
    names = {}
    for name in (b"m/%x" % n for n in range(CHANNELS)):
        names.setdefault(client.shard_of(b"chat", name), []).append(name)
    names = {shard: them for shard, them in names.items() if shard % 3 == index}
    while any(names.values()):
        try:
            leaders = {shard: leader for node in cluster.ids for shard, leader in Native(node, access).leaders.items()}
            clients = {node: Native(node, access, timeout=5) for node in set(leaders.values())}
            for shard in names:
                clients[leaders[shard]].open(shard)
            while any(names.values()):
                for shard, them in names.items():
                    batch = them[-size:]
                    left = act(clients[leaders[shard]], [dict(shard=shard, topic=b"chat", channel=name) for name in batch])
                    them[-size:] = left
                    with done.get_lock():
                        done.value += len(batch) - len(left)
        except (*TURNED_AWAY, KeyError):
            time.sleep(1)


def is_put_off(answer):
    return answer.refused.code == pb.OVERLOADED


def create(client, places):
    answers = client.calls([pb.Call(send=pb.Send(), **place) for place in places])
    with made.get_lock():
        made.value += sum(answer.HasField("sent") for answer in answers)
    return [place["channel"] for place, answer in zip(places, answers) if is_put_off(answer)]


def grow(client, places):
    answers = client.calls([pb.Call(append=pb.Append(form=pb.Form(closed=True), order=os.urandom(255)), **place) for place in places])
    return [place["channel"] for place, answer in zip(places, answers) if is_put_off(answer)]


size = 1000
# An operator prepares the disks, because the attacker would be stopped at its share of them.
for creator in crowd(3, for_own_names, create, admin()):
    creator.join(200)
require(made.value >= CHANNELS, f"Only {made.value} channels were made.")
say(f"{done.value} channels have one empty message each. MiB used of 600:", cluster.used_mib())
filler, end = Http(1, admin()), time.time() + 120
while b"DISK_FULL" not in filler("POST", "/v1/topics/chat/m/big", b"x" * (1 << 20), TEXT)[1]:
    require(time.time() < end, "DISK_FULL never came.")
time.sleep(3)
before, done.value, size = cluster.used_mib(), 0, 40
say("Sends are refused with DISK_FULL. MiB used of 600:", before)
attackers, began = crowd(3, for_own_names, grow, access), time.time()
while time.time() < began + SECONDS and not cluster.down() and done.value < CHANNELS:
    time.sleep(20)
    say(f"{done.value} records have grown. MiB used of 600:", cluster.used_mib())
time.sleep(20)
disperse(attackers)
seconds, exited, restarts = time.time() - began, cluster.down(), 0
for node in exited:
    say(f"Node {node} logged:", cluster.log(node))

# The attacker has left. The operator restarts whatever exits, and deletes the large channel, as docs/operate/failures.md says.
is_deleted, status, end = False, None, time.time() + 90
while status != 204 and time.time() < end:
    for node in cluster.down():
        restarts += 1
        say(f"Starting node {node}, which had logged: {cluster.log(node)}")
        cluster.start(node)
    time.sleep(5)
    is_deleted = is_deleted or cluster.cli("channel", "delete", "--topic", "chat", "m/big", "--force", "--deadline", "3s").returncode == 0
    status = Http(3, admin())("POST", "/v1/topics/chat/other", b"x", TEXT)[0]
cluster.show_status()
say("MiB used of 600:", cluster.used_mib())
judge(not exited and status == 204,
      f"{done.value} records grew in {seconds:.0f} s after DISK_FULL, and {len(exited)} nodes exited. After {restarts} restarts in up to 90 s, "
      f"the large channel was {'' if is_deleted else 'not '}deleted, and a send gave {status}.")
