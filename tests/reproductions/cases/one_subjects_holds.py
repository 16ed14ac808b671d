"""300 agent servers that share one subject hold 1.2 million channels, all on one node. None may be refused."""
import time
from verdict import judge, say
from wire import Native, crowd, pb, processes, secure_cluster, token

SERVERS, EACH, PROCESSES = 300, 4_000, 6
cluster = secure_cluster(nodes=1)
access, results = token("agents", "send consume", "chat", prefix=""), processes.Queue()


def attach(index):
    clients, held, refusals = [], 0, set()
    for server in range(index, SERVERS, PROCESSES):
        client = Native(1, access, timeout=60)
        for _, shard in client.ranges:
            client.open(shard)
        names = [b"conv/%d-%d" % (server, n) for n in range(EACH)]
        for answer in client.calls([pb.Call(shard=client.shard_of(b"chat", name), topic=b"chat", channel=name, attach=pb.Attach()) for name in names]):
            held += answer.HasField("held")
            refusals |= {answer.refused.message} - {""}
        clients.append(client)
        for each in clients:
            each.request(ping=pb.Empty())
    results.put((held, refusals))
    time.sleep(600)


crowd(PROCESSES, attach)
held, refusals = zip(*(results.get(timeout=300) for _ in range(PROCESSES)))
say("MiB of memory:", cluster.rss_mib())
judge(sum(held) == SERVERS * EACH, f"{sum(held)} of {SERVERS * EACH} holds were granted. {' '.join(set().union(*refusals))}")
