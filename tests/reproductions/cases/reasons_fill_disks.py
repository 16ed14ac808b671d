"""A token for a prefix makes many small channels, and then fails each with a reason of 256 bytes, which its record keeps."""
import os, time
from verdict import judge, say
from wire import TURNED_AWAY, Bystander, Native, crowd, disperse, metrics, pb, processes, secure_cluster, token

CHANNELS, size = 1_000_000, 1000
cluster = secure_cluster(disk_mib=700)
access = token("mallory", "send consume", "chat", prefix="m/")
done = processes.Value("i", 0)


def for_own_names(index, act):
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
    return [place["channel"] for place, answer in zip(places, answers) if is_put_off(answer)]


def fail(client, places):
    leases = client.calls([pb.Call(lease=1000, **place) for place in places])
    client.calls([pb.Call(token=lease.held.token, fail=pb.Fail(reason=os.urandom(128).hex().encode()), **place)
                  for place, lease in zip(places, leases) if lease.HasField("held")])
    return []


def is_full():
    return any(metrics(node).get("runnel_disk_nearly_full") for node in cluster.ids)


for act in (create, fail):
    attackers, end, done.value = crowd(3, for_own_names, act), time.time() + 100, 0
    while time.time() < end and done.value < CHANNELS and not is_full():
        time.sleep(1)
    disperse(attackers)
    say(f"{done.value} calls of `{act.__name__}` have been answered. MiB used of 700:", cluster.used_mib())
time.sleep(15)
bystander = Bystander()
time.sleep(4)
bystander.end("After the attacker had left")
judge(not bystander.failed, f"15 s after the attacker had left, {bystander.summary}")
