"""The brokers are away for 9 s while a resumable stream's model is silent. Its writer lives, and none of its calls times out."""
import collections, contextlib, os, signal, subprocess, time
from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge, require, say

STREAMS, READERS, ROUNDS = 24, 4, 6
cluster = Cluster(3, shards=6)


def restart_all(seconds):
    cluster.kill(*cluster.ids)
    time.sleep(seconds)
    for node in cluster.ids:
        cluster.start(node)


def abandoned_after(name, outage):
    """All settings are the defaults, so a heartbeat is due every 2.5 s, and a call may take 10 s."""
    def start(role):
        return start_script("living_writer_abandoned.mjs", cluster.servers, role, name, STREAMS, "default", stdin=subprocess.PIPE)

    writer = start("writer")
    next_report(writer)
    began = time.time()
    readers = [start("reader") for _ in range(READERS)]
    for reader in readers:
        next_report(reader)
    # The outage begins 2.2 s after the second heartbeat, which leaves the third time to outlast it.
    time.sleep(max(0, began + 7.2 - time.time()))
    restart_all(outage)
    time.sleep(4)
    with contextlib.suppress(BrokenPipeError):
        os.write(writer.stdin.fileno(), b"\n")
    report, *_ = [next_report(script) for script in (writer, *readers)]
    tally = collections.Counter(report["outcomes"])
    say(f"After an outage of {outage} s: {dict(tally)}. {len(report['writeErrors'])} of the writer's calls failed.")
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
    return tally["abandoned"] - len(report["writeErrors"])


require(abandoned_after("control", 4) == 0, "Streams were abandoned in a short outage too.")
for number in range(ROUNDS):
    if (count := abandoned_after(f"round{number}", 8)) > 0:
        judge(False, f"Readers closed {count} of {STREAMS} streams as abandoned, although their writer lived and its heartbeats were on their way.")
judge(True, f"No living writer was abandoned in {ROUNDS} outages.")
